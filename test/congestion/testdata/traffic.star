# Workers send bursts to random peers until the file "gate" exists. A burst mixes tiny messages with ones
# around and above 16 KiB, which take another path between nodes. Receivers verify order and content.
WORKER_COUNT = get_param("workers", 54)
ROUND_MS = 100
PADDING_SIZES = [0] * 26 + [900, 5000, 16300, 16384, 17000, 40000]

def format_padding(sequence, size):
    return "abcdefg"[sequence % 7] * size

def draw_number(state, limit):
    state["random"] = (state["random"] * 1103515245 + 12345) % 2147483648
    return state["random"] // 256 % limit

def send_next(state, peer, size):
    """Sends a message with size bytes of padding. Size -1 marks the last message to peer."""
    sequence = state["sent"][peer] + 1
    state["sent"][peer] += len([send_message(state["peers"][peer], (state["index"], sequence, size, format_padding(sequence, size)))])

def receive_next(state, timeout_ms):
    state["last"] = receive_message(timeout_ms = timeout_ms)
    if state["last"] == None:
        return False
    sender, sequence, size, padding = state["last"]
    if sender in ("peers", "stop"):
        state[sender] = padding
        return True
    if sequence != state["received"][sender] + 1 or padding != format_padding(sequence, size):
        fail("message %d of worker %d follows %d, with %d of %d bytes" % (sequence, sender, state["received"][sender], len(padding), size))
    state["received"][sender] = sequence
    if size < 0:
        state["ended_count"] += 1
    return True

def get_counters(state):
    """Returns the numbers of messages sent to each worker, and received from each."""
    last = state["last"] or (None,)
    return [state["sent"], [last[1] if last[0] == sender else count for sender, count in enumerate(state["received"])]]

def run_worker(index):
    state = {"index": index, "last": None, "sent": [0] * WORKER_COUNT, "received": [0] * WORKER_COUNT, "ended_count": 0}
    state["random"] = get_param("seed", 1) * 1000 + index
    while "peers" not in state:
        receive_next(state, None)
    round = 0
    while "stop" not in state:
        # The product makes low indexes far busier than high ones.
        peer = draw_number(state, WORKER_COUNT) * draw_number(state, WORKER_COUNT) // WORKER_COUNT if round % 2 else draw_number(state, WORKER_COUNT)
        for _ in range(1 + draw_number(state, 5)):
            send_next(state, peer, PADDING_SIZES[draw_number(state, len(PADDING_SIZES))])
        print(round)  # breakpoint
        round += 1
        deadline = get_time_ms() + draw_number(state, 2 * ROUND_MS)
        while receive_next(state, max(0, deadline - get_time_ms())):
            pass
    for peer in range(WORKER_COUNT):
        send_next(state, peer, -1)
    while state["ended_count"] < WORKER_COUNT:
        receive_next(state, None)
    if receive_next(state, 200):
        fail("a message follows the last ones")
    return {"counters": get_counters(state), "line_count": round}

def main():
    workers = [spawn_thread(run_worker, index, name = "worker-%d" % index) for index in range(WORKER_COUNT)]
    for worker in workers:
        send_message(worker, ("peers", 0, 0, workers))
    run_command(["sh", "-c", "until test -e %s; do sleep 0.1; done" % get_param("gate")])
    for worker in workers:
        send_message(worker, ("stop", 0, 0, None))
    return [join_thread(worker) for worker in workers]
