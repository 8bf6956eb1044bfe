# Each producer repeatedly makes artifacts that cannot be made again, and prints the digest of each
# once its sync has returned. When the file "gate" exists, other threads read all of them by their handles.
PRODUCER_COUNT = get_param("producers", 12)
SIZES = [1, 300, 300, 9000, 9000, 70000, 300000]

def create_random(size):
    return run_command(["sh", "-c", "head -c %d /dev/urandom > a" % (size + 16)], outputs = ["a"]).outputs["a"]

def sync_foreign(artifact):
    """Syncs an artifact that this thread's node did not produce."""
    return sync_artifact(artifact) if read_artifact(artifact, check = False) else None

def produce(index):
    synced, flushed = [], []
    while receive_message(timeout_ms = 500 if synced else 0) == None:
        round = len(flushed)
        if round % 4 == 1:
            artifact = sync_artifact(write_artifact("all producers write the same in round %d" % round))
        elif round % 4 == 3:
            artifact = join_thread(spawn_thread(sync_foreign, write_artifact("%d %d " % (index, round) * 500)))
        else:
            artifact = sync_artifact(create_random(SIZES[(index + round) % len(SIZES)]))
        print(artifact.digest)
        synced.append(artifact)
        flushed.append(join_thread(spawn_thread(create_random, 5000)))
    return synced, flushed

def verify_artifact(artifact):
    """Returns whether artifact is readable, and the duration of the read in ms."""
    start_ms = get_time_ms()
    content = read_artifact(artifact, check = False)
    if content != None and compute_sha256(content) != artifact.digest:
        fail("corrupt content of", artifact)
    return content != None, get_time_ms() - start_ms

def main():
    producers = [spawn_thread(produce, index) for index in range(PRODUCER_COUNT)]
    run_command(["sh", "-c", "until test -e %s; do sleep 0.1; done" % get_param("gate")])
    for producer in producers:
        send_message(producer, True)
    results = [join_thread(producer) for producer in producers]
    counts = {}
    for position, kind in enumerate(["synced", "flushed"]):
        # The search for a lost artifact can take 10 s, so each artifact has its own reader.
        readers = [spawn_thread(verify_artifact, artifact) for result in results for artifact in result[position]]
        reads = [join_thread(reader) for reader in readers]
        counts[kind] = len(reads)
        counts["readable " + kind] = len([None for is_readable, _ in reads if is_readable])
        counts["slow " + kind] = len([None for _, duration_ms in reads if duration_ms > 9000])
    return counts
