"""The typical build: messengers with Zipf-distributed receivers, compilers with heavy-tailed
commands, and threads that pass two breakpoint lines together. Every thread checks what it gets.

The build clock has three phases: warm-up, a quiet phase in which delivery times are recorded, and the storms.
"""

load("workload.star", "compile_forever", "draw_zipf_ranks")

THREAD_COUNT = get_param("threads", 4000)
MESSAGE_RATE = get_param("rate", 20000)
STORM_COUNT = get_param("storms", 1000)
STORM_INTERVAL_MS = get_param("storm_interval_ms", 100)
STORM_THREAD_COUNT = get_param("storm_threads", 200)
COMPILER_COUNT = get_param("compilers", 600)
WARMUP_MS = get_param("warmup_ms", 10000)
QUIET_MS = get_param("quiet_ms", 5000)
STEP_COUNT = get_param("steps", 100)
SLEEPER_COUNT = get_param("sleepers", 0)
IS_PIPELINE = get_param("pipeline", False)

WORKER_COUNT = THREAD_COUNT - 1 - SLEEPER_COUNT
MESSENGER_COUNT = WORKER_COUNT - STORM_THREAD_COUNT - COMPILER_COUNT
RECEIVERS_PER_MESSENGER = 16

def run_storms(start_ms, _early_messages, parent, has_predecessor, successor):
    passes = 0
    for index in range(STORM_COUNT):
        if has_predecessor:
            receive_message()
        else:
            sleep_until_ms(start_ms + WARMUP_MS + QUIET_MS + index * STORM_INTERVAL_MS)
        if successor:
            send_message(successor, index)
        passes += 1  # storm breakpoint
        passes += 1  # immediate breakpoint
    for _ in range(STEP_COUNT):
        pass
    send_message(parent, passes)

    # The number of threads stays the same until every storm thread is done.
    receive_message()

def run_sleeper(index):
    while True:
        sleep_ms(20 + index % 17)

def run_compiler(_start_ms, _early_messages, seed):
    compile_forever(seed)

def run_messenger(start_ms, early_messages, index, receivers, parent):
    """Sends until main says "finish", then receives until it has as many messages as main says were sent to it."""
    handle = write_artifact("messenger %d" % index)
    sent_count, received_count, expected_count, is_sending = 0, 0, None, True
    sent_sequences, received_sequences, delivery_ms = {}, {}, {}
    now_ms = get_time_ms()
    while received_count != expected_count:
        timeout_ms = start_ms + (sent_count * MESSENGER_COUNT + index) * 1000 // MESSAGE_RATE - now_ms if is_sending else None
        if is_sending and timeout_ms <= 0:
            receiver = receivers[sent_count % len(receivers)]
            sent_sequences[receiver] = sent_sequences.get(receiver, 0) + 1
            send_message(receiver, (index, sent_sequences[receiver], now_ms, handle if sent_count % 4 == 0 else None))
            sent_count += 1
            continue
        message = early_messages.pop(0) if early_messages else receive_message(timeout_ms = timeout_ms)
        now_ms = get_time_ms()
        if type(message) == "tuple":
            sender, sequence, sent_ms, _ = message
            if sequence != received_sequences.get(sender, 0) + 1:
                fail("message %d of messenger %d follows %s" % (sequence, sender, received_sequences.get(sender)))
            received_sequences[sender] = sequence
            received_count += 1
            if WARMUP_MS <= sent_ms - start_ms and sent_ms - start_ms < WARMUP_MS + QUIET_MS:
                delivery_ms[now_ms - sent_ms] = delivery_ms.get(now_ms - sent_ms, 0) + 1
        elif message == "finish":
            is_sending = False
            send_message(parent, sent_sequences)
        elif message != None:
            expected_count = message
    return struct(sent_count = sent_count, received_count = received_count, delivery_ms = delivery_ms)

def run_worker(index, parent):
    send_message(parent, (index, get_node().name))
    function, arguments = receive_message()
    send_message(parent, None)

    # A messenger that has started may overtake the start time from main.
    early_messages = []
    message = receive_message()
    while type(message) != "int":
        early_messages.append(message)
        message = receive_message()
    return function(message, early_messages, *arguments)

def take_workers(queues, count):
    """Removes count workers from queues, which are lists by node, one from each in turn."""
    taken = []
    while len(taken) < count:
        available = [queue for queue in queues if queue]
        if not available:
            fail("too few threads for the storm and the compilers")
        taken += [queue.pop() for queue in available[:count - len(taken)]]
    return taken

def finish_messengers(messengers):
    expected_counts = {messenger: 0 for messenger in messengers}
    for messenger in messengers:
        send_message(messenger, "finish")
    for _ in messengers:
        for receiver, count in receive_message().items():
            expected_counts[receiver] += count
    for messenger, count in expected_counts.items():
        send_message(messenger, count)
    return [join_thread(messenger) for messenger in messengers]

def main():
    spawn_ms = get_time_ms()
    workers = [spawn_thread(run_worker, index, get_current_thread(), name = "worker %d" % index) for index in range(WORKER_COUNT)]
    sleepers = [spawn_thread(run_sleeper, index) for index in range(SLEEPER_COUNT)]
    by_node = {}
    for _ in workers:
        index, node = receive_message()
        by_node.setdefault(node, []).append(workers[index])
    spawn_ms = get_time_ms() - spawn_ms

    queues = by_node.values()
    storm_queues = queues[:max(1, min(STORM_THREAD_COUNT * 3 // 4, len(queues)))]
    storm_workers = take_workers(storm_queues, STORM_THREAD_COUNT)
    compilers = take_workers(queues[::-1], COMPILER_COUNT)
    messengers = take_workers(queues, MESSENGER_COUNT)
    for index, worker in enumerate(storm_workers):
        successor = storm_workers[index + 1] if IS_PIPELINE and index + 1 < len(storm_workers) else None
        send_message(worker, (run_storms, (get_current_thread(), IS_PIPELINE and index > 0, successor)))
    for index, worker in enumerate(compilers):
        send_message(worker, (run_compiler, (index,)))
    for index, worker in enumerate(messengers):
        ranks = draw_zipf_ranks(index, RECEIVERS_PER_MESSENGER, MESSENGER_COUNT)
        send_message(worker, (run_messenger, (index, [messengers[rank] for rank in ranks], get_current_thread())))
    for _ in workers:
        receive_message()
    start_ms = get_time_ms() + 200
    for worker in workers:
        send_message(worker, start_ms)
    print("started %d threads on %d nodes" % (THREAD_COUNT, len(by_node)))

    passes = 0
    for _ in storm_workers:
        passes += receive_message()
    duration_ms = get_time_ms() - start_ms  # final breakpoint
    sent_count, received_count, delivery_ms = 0, 0, {}
    for result in finish_messengers(messengers):
        sent_count += result.sent_count
        received_count += result.received_count
        for delay_ms, count in result.delivery_ms.items():
            delivery_ms[delay_ms] = delivery_ms.get(delay_ms, 0) + count
    for worker in compilers + storm_workers + sleepers:
        cancel_thread(worker)
    return {
        "node_count": len(by_node),
        "storm_node_count": len(storm_queues),
        "spawn_ms": spawn_ms,
        "passes": passes,
        "sent_count": sent_count,
        "received_count": received_count,
        "duration_ms": duration_ms,
        "delivery_ms": sorted(delivery_ms.items()),
    }
