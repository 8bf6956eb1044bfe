"""Syncs and fetches artifacts of random content, one at a time, and times the node's hashing and disk.

Workers run the functions that main sends them, so that main chooses the node of each.
"""

SIZE = get_param("size", 4000)
COUNT = get_param("count", 200)
READER_COUNT = get_param("readers", 1)

# A larger artifact is fetched as the input of a command, which adds a process and a private copy.
MAX_READ_SIZE = 1 << 20
PATHS = ["%d.bin" % index for index in range(COUNT)]

def check_digests(artifacts, sha256sum_output):
    digests = sha256sum_output.split()[::2]
    if digests != [artifact.digest for artifact in artifacts]:
        fail("the contents have the digests %s, expected those of %s" % (digests, artifacts))

def produce_artifacts():
    script = 'for path; do head -c %d /dev/urandom > "$path"; done; sha256sum "$@"' % SIZE
    result = run_command(["sh", "-c", script, "sh"] + PATHS, outputs = PATHS)
    artifacts = [result.outputs[path] for path in PATHS]
    check_digests(artifacts, result.stdout)
    return artifacts

def measure_sync_ms(artifacts):
    start_ms = get_time_ms()
    for artifact in artifacts:
        sync_artifact(artifact)
    return (get_time_ms() - start_ms) / COUNT

def fetch_artifacts(artifacts):
    for artifact in artifacts:
        if SIZE <= MAX_READ_SIZE:
            read_artifact(artifact)
        else:
            run_command(["true"], inputs = {"input": artifact})

def check_artifacts(artifacts):
    check_digests(artifacts, run_command(["sha256sum"] + PATHS, inputs = dict(zip(PATHS, artifacts))).stdout)

def measure_hash_ms():
    block, block_count = "x" * (1 << 20), 256
    start_ms = get_time_ms()
    for _ in range(block_count):
        compute_sha256(block)
    return (get_time_ms() - start_ms) * SIZE / (len(block) * block_count)

def measure_disk_ms():
    """Writes as much as the artifacts hold, and waits for the disk after each artifact's size."""
    block_count = SIZE // MAX_READ_SIZE + 1
    script = "date +%%s%%N && dd if=/dev/zero of=output bs=%d count=%d %s && date +%%s%%N" % (
        SIZE // block_count,
        block_count * COUNT,
        "oflag=dsync" if block_count == 1 else "conv=fsync",
    )
    start_ns, end_ns = run_command(["sh", "-c", script]).stdout.split()
    return (int(end_ns) - int(start_ns)) / 1e6 / COUNT

def run_worker(parent):
    send_message(parent, (get_node().name, get_current_thread()))
    while True:
        function, arguments = receive_message()
        send_message(parent, function(*arguments))

def call_workers(workers, function, *arguments):
    for worker in workers:
        send_message(worker, (function, arguments))
    return [receive_message() for _ in workers][0]

def main():
    workers = [spawn_thread(run_worker, get_current_thread()) for _ in range(2 * READER_COUNT + 2)]
    placements = [receive_message() for _ in workers]
    producer_node, producer = placements[0]
    by_node = {}
    for node, worker in placements:
        if node != producer_node:
            by_node.setdefault(node, []).append(worker)
    if not by_node:
        fail("all threads are on %s, expected at least two nodes" % producer_node)
    readers = [queue[index] for index in range(len(workers)) for queue in by_node.values() if index < len(queue)][:READER_COUNT]

    result = {"hash_ms": call_workers([producer], measure_hash_ms), "disk_ms": call_workers([producer], measure_disk_ms)}

    # The artifacts have no replicas yet, so no reader's node has a copy.
    artifacts = call_workers([producer], produce_artifacts)
    start_ms = get_time_ms()
    call_workers(readers, fetch_artifacts, artifacts)
    result["fetch_ms"] = (get_time_ms() - start_ms) / COUNT
    call_workers(readers, check_artifacts, artifacts)

    artifacts = call_workers([producer], produce_artifacts)
    result["sync_ms"] = call_workers([producer], measure_sync_ms, artifacts)
    call_workers(readers[:1], check_artifacts, artifacts)
    for worker in workers:
        cancel_thread(worker)
    result["reader_node_count"] = min(len(readers), len(by_node))
    return result
