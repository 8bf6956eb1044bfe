# A typical build that checks its own messages and artifacts. In each round, every worker sends one
# message on each of its links. A link's number is the distance between the two workers' indexes.
WORKER_COUNT = get_param("workers", 4000)
ROUND_COUNT = get_param("rounds", 100)
ROUND_MS = 400
LINKS = (1, 7)
STORM_SIZE = min(200, WORKER_COUNT // 2)
ROUNDS_PER_STORM = 3
ROUNDS_PER_COMMAND = 25
COMPILER = 'BEGIN { for (i = 0; i < 20000; i++) sum += i; for (i = 0; i < 300; i++) print ENVIRON["UNIT"] > "unit.o" }'

def receive_next(state, timeout_ms):
    state["last"] = receive_message(timeout_ms = timeout_ms)
    if state["last"] == None:
        return False
    link, sequence, payload = state["last"]
    if link not in LINKS:
        state[link] = payload
        return True
    if sequence != state["received"][link] + 1:
        fail("link %d delivered message %d after %d" % (link, sequence, state["received"][link]))
    state["received"][link] = sequence
    if payload and read_artifact(payload[1]) != (payload[0] + "\n") * 300:
        fail("wrong content of", payload)
    return True

def format_counters(state):
    """Returns the numbers of sent messages on each link, followed by those of received ones."""
    last = state["last"] or (0, 0)
    return [state["sent"][link] for link in LINKS] + [last[1] if last[0] == link else state["received"][link] for link in LINKS]

def compile_unit(unit):
    output = sync_artifact(run_command(["awk", COMPILER], env = {"UNIT": unit}, outputs = ["unit.o"]).outputs["unit.o"])
    print("synced", output.digest, unit)
    return (unit, output)

def run_worker(index, parent):
    state = {"last": None, "sent": {link: 0 for link in LINKS}, "received": {link: 0 for link in LINKS}}
    send_message(parent, index)
    while "start" not in state:
        receive_next(state, None)
    start_ms, peers = state["start"]
    skipped_hit_count = 0
    for round in range(1, ROUND_COUNT + 1):
        # A worker that is late skips the storm, since its hit would be a stop of its own.
        round_ms = start_ms + round * ROUND_MS
        is_storm = round % ROUNDS_PER_STORM == 0 and (index + round * 61) % WORKER_COUNT < STORM_SIZE
        if is_storm and get_time_ms() >= round_ms:
            is_storm = False
            skipped_hit_count += 1
        sleep_until_ms(round_ms + (0 if is_storm else index * 37 % ROUND_MS))
        if is_storm:
            is_storm = False  # breakpoint
        payload = compile_unit("%d-%d" % (index, round)) if (index + round) % ROUNDS_PER_COMMAND == 0 else None
        for link, peer in zip(LINKS, peers):
            state["sent"][link] += len([send_message(peer, (link, round, payload))])
        while receive_next(state, 0):
            pass
        if (index + round) % 40 == 0:
            save_checkpoint()
    while min(state["received"].values()) < ROUND_COUNT:
        receive_next(state, None)
    send_message(parent, index)
    while "end" not in state:
        receive_next(state, None)
    return state["received"][LINKS[0]] + state["received"][LINKS[1]], skipped_hit_count

def run_straggler():
    while True:
        run_command(["sh", "-c", "for i in $(seq 40); do echo $i; sleep 1; done"])

def wait_for_workers():
    if sorted([receive_message() for _ in range(WORKER_COUNT)]) != list(range(WORKER_COUNT)):
        fail("a worker's report is missing or repeated")

def main():
    stragglers = [spawn_thread(run_straggler) for _ in range(1 + WORKER_COUNT // 1000)]
    workers = [spawn_thread(run_worker, index, get_current_thread(), name = "worker-%d" % index) for index in range(WORKER_COUNT)]
    wait_for_workers()
    start_ms = get_time_ms() + 500
    for index, worker in enumerate(workers):
        send_message(worker, ("start", 0, (start_ms, [workers[(index + link) % WORKER_COUNT] for link in LINKS])))
    wait_for_workers()
    for worker in workers:
        send_message(worker, ("end", 0, None))
    for straggler in stragglers:
        cancel_thread(straggler)
        join_thread(straggler, check = False)
    message_count, skipped_hit_count = 0, 0
    for worker in workers:
        counts = join_thread(worker)
        message_count += counts[0]
        skipped_hit_count += counts[1]
    return {"message_count": message_count, "skipped_hit_count": skipped_hit_count, "extra": receive_message(timeout_ms = 0)}
