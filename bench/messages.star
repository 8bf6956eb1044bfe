"""Half of the threads send to Zipf-distributed receivers in the other half, which check the order.

A sender sends one message on each of its streams in each round. All threads use continue_as.
"""

load("workload.star", "draw_zipf_ranks")

SENDER_COUNT = get_param("threads", 4000) // 2
STREAMS_PER_SENDER = get_param("streams", 16)
ROUND_COUNT = get_param("rounds", 64)

# 0 sends as fast as possible.
ROUND_MS = get_param("round_ms", 0)

# The number of messages after which a thread calls continue_as.
HISTORY_LENGTH = get_param("history", 1024)

def send_rounds(index, receivers, start_ms, first_round):
    next_round = min(ROUND_COUNT, first_round + max(1, HISTORY_LENGTH // STREAMS_PER_SENDER))
    for round in range(first_round, next_round):
        if ROUND_MS:
            sleep_ms(max(0, start_ms + round * ROUND_MS + index * ROUND_MS // SENDER_COUNT - get_time_ms()))
        for slot, receiver in enumerate(receivers):
            send_message(receiver, (index * STREAMS_PER_SENDER + slot, round))
    if next_round < ROUND_COUNT:
        continue_as(send_rounds, index, receivers, start_ms, next_round)

def run_sender(index, receivers, parent):
    send_message(parent, None)
    send_rounds(index, receivers, receive_message(), 0)

def receive_rounds(remaining_count, next_rounds):
    count = min(remaining_count, max(HISTORY_LENGTH, len(next_rounds)))
    for _ in range(count):
        stream, round = receive_message()
        if round != next_rounds.get(stream, 0):
            fail("stream %d has round %d, expected %d" % (stream, round, next_rounds.get(stream, 0)))
        next_rounds[stream] = round + 1
    if count < remaining_count:
        continue_as(receive_rounds, remaining_count - count, next_rounds)
    if [round for round in next_rounds.values() if round != ROUND_COUNT]:
        fail("a stream did not have %d rounds: %s" % (ROUND_COUNT, next_rounds))

def run_receiver(expected_count, parent):
    send_message(parent, None)
    receive_rounds(expected_count, {})

def main():
    ranks = [draw_zipf_ranks(index, STREAMS_PER_SENDER, SENDER_COUNT) for index in range(SENDER_COUNT)]
    expected_counts = [0] * SENDER_COUNT
    for sender_ranks in ranks:
        for rank in sender_ranks:
            expected_counts[rank] += ROUND_COUNT
    receivers = [spawn_thread(run_receiver, count, get_current_thread()) for count in expected_counts]
    senders = [spawn_thread(run_sender, index, [receivers[rank] for rank in ranks[index]], get_current_thread()) for index in range(SENDER_COUNT)]
    for _ in receivers + senders:
        receive_message()
    start_ms = get_time_ms()
    for sender in senders:
        send_message(sender, start_ms)

    # The busiest receivers end last, and have the lowest ranks.
    for thread in senders + receivers[::-1]:
        join_thread(thread)
    return {"duration_ms": get_time_ms() - start_ms, "busiest_count": max(expected_counts)}
