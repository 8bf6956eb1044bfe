"""Many senders and few receivers, of which the busiest gets about a tenth of all messages.

messages  steady senders
bursts    all senders send the messages of BURST_INTERVAL_MS at once
stall     one receiver in ten, and the busiest, does not read in every second STALL_MS
requests  a few dozen receivers reply, and each sender waits for its reply
sleepers  the senders wait in sleep_ms, which a late resume prolongs
pipeline  steady senders; pool.star chains the threads that hit
labels    the threads request the label os in the ratio 70:20:10
"""

load("workload.star", "draw_random", "draw_zipf_rank")

MESSAGE_RATE = get_param("rate", 20000)
RECEIVERS_PER_SENDER = 16
BURST_INTERVAL_MS = 2000
STALL_MS = 5000
REPORT_INTERVAL_MS = 2000
SYSTEMS = ["linux"] * 7 + ["windows"] * 2 + ["macos"]

def draw_receiver_rank(seed, count):
    """Rank 0 has a tenth of the draws. The others have the tail of a Zipf distribution, without its first rank."""
    if (seed >> 32) % 10 == 0:
        return 0
    rank = 0
    while rank == 0:
        seed = draw_random(seed)
        rank = draw_zipf_rank(seed, count)
    return rank

def round_delay(delay_ms):
    """Keeps two significant digits, which bounds the size of a histogram."""
    unit = 1
    while delay_ms >= 100 * unit:
        unit *= 10
    return delay_ms // unit * unit

def check_labels(labels):
    if labels and get_node().labels.get("os") != labels["os"]:
        fail("the node has the labels %s, expected %s" % (get_node().labels, labels))

def run_reporter():
    """Prints what the receivers have counted since its last line, so that a build that hangs has figures too."""
    message_count, delivery_ms, print_ms = 0, {}, 0
    while True:
        report = receive_message()
        if report:
            message_count += report.message_count
            for delay_ms, count in report.delivery_ms.items():
                delivery_ms[delay_ms] = delivery_ms.get(delay_ms, 0) + count
        now_ms = get_time_ms()
        if not report or now_ms >= print_ms:
            print("message figures:", json.encode({"message_count": message_count, "delivery_ms": delivery_ms.items()}))
            message_count, delivery_ms, print_ms = 0, {}, now_ms + REPORT_INTERVAL_MS // 2
        if not report:
            return

def run_receiver(labels, replies, stalls, end_ms, reporter):
    """Receives until it has as many messages as main says were sent to it."""
    check_labels(labels)
    received_count, reported_count, expected_count, report_ms = 0, 0, None, 0
    sequences, delivery_ms = {}, {}
    while received_count != expected_count:
        message = receive_message()
        now_ms = get_time_ms()
        if type(message) == "int":
            expected_count = message
        else:
            sender, sequence, sent_ms, _ = message
            if sequence != sequences.get(sender, 0) + 1:
                fail("message %d of thread %d follows %s" % (sequence, sender.id, sequences.get(sender)))
            sequences[sender] = sequence
            received_count += 1
            if replies:
                send_message(sender, sequence + sent_ms)
            if not stalls:
                delay_ms = round_delay(now_ms - sent_ms)
                delivery_ms[delay_ms] = delivery_ms.get(delay_ms, 0) + 1
            elif now_ms // STALL_MS % 2 == 1:
                sleep_until_ms(min(end_ms, (now_ms // STALL_MS + 1) * STALL_MS))
        if now_ms >= report_ms or received_count == expected_count:
            send_message(reporter, struct(message_count = (received_count - reported_count) * (2 if replies else 1), delivery_ms = delivery_ms))
            reported_count, delivery_ms, report_ms = received_count, {}, now_ms + REPORT_INTERVAL_MS
    return received_count

def run_sender(labels, traffic, receivers, interval_ms, phase, end_ms, seed):
    """Sends on a fixed schedule, and returns its number of messages by receiver. Every fourth has an artifact handle."""
    check_labels(labels)
    handle = write_artifact("sender %d" % seed)
    sender, start_ms = get_current_thread(), get_time_ms()
    sequences, sent_count, now_ms = {}, 0, start_ms
    while True:
        due_ms = start_ms + int((sent_count + phase) * interval_ms)
        if traffic == "bursts":
            due_ms -= due_ms % BURST_INTERVAL_MS
        if due_ms > now_ms and traffic == "sleepers":
            sleep_ms(max(0, min(due_ms, end_ms) - now_ms))
        elif due_ms > now_ms:
            sleep_until_ms(min(due_ms, end_ms))
        now_ms = get_time_ms()
        if now_ms >= end_ms:
            return sequences
        receiver = receivers[sent_count % len(receivers)]
        sequences[receiver] = sequences.get(receiver, 0) + 1
        send_message(receiver, (sender, sequences[receiver], now_ms, handle if sent_count % 4 == 0 else None))
        sent_count += 1
        if traffic == "requests" and receive_message() != sequences[receiver] + now_ms:
            fail("wrong reply to request %d" % sent_count)

def run_message_traffic(traffic, thread_count, end_ms, seed):
    """Returns the numbers of messages that were sent and that were received in order."""
    replies = traffic == "requests"
    receiver_count = max(2, thread_count // (100 if replies else 13))
    sender_count = thread_count - receiver_count
    interval_ms = 1000 * sender_count * (2 if replies else 1) / MESSAGE_RATE
    reporter = spawn_thread(run_reporter)
    receivers, senders = [], []
    for index in range(thread_count):
        labels = {"os": SYSTEMS[index % len(SYSTEMS)]} if traffic == "labels" else {}
        if index < receiver_count:
            receivers.append(spawn_thread(run_receiver, labels, replies, traffic == "stall" and index % 10 == 0, end_ms, reporter, labels = labels))
            continue
        targets = []
        for _ in range(RECEIVERS_PER_SENDER):
            seed = draw_random(seed)
            targets.append(receivers[draw_receiver_rank(seed, receiver_count)])
        senders.append(spawn_thread(run_sender, labels, traffic, targets, interval_ms, len(senders) / sender_count, end_ms, seed, labels = labels))

    expected_counts = {receiver: 0 for receiver in receivers}
    for sender in senders:
        for receiver, count in join_thread(sender).items():
            expected_counts[receiver] += count
    for receiver, count in expected_counts.items():
        send_message(receiver, count)
    sent_count, received_count = 0, 0
    for receiver, count in expected_counts.items():
        sent_count, received_count = sent_count + count, received_count + join_thread(receiver)
    send_message(reporter, None)
    join_thread(reporter)
    return sent_count, received_count
