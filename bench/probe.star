"""Spawns and joins one thread at a time, and returns the histogram of the durations."""

DURATION_MS = get_param("duration_ms", 10000)

# The first thread on a node also makes the node join the build.
WARMUP_THREAD_COUNT = get_param("warmup_threads", 300)

def echo(value):
    return value

def main():
    for thread in [spawn_thread(echo, None) for _ in range(WARMUP_THREAD_COUNT)]:
        join_thread(thread)
    counts = {}
    end_ms = get_time_ms() + DURATION_MS
    while get_time_ms() < end_ms:
        sleep_ms(2)
        start_ms = get_time_ms()
        if join_thread(spawn_thread(echo, start_ms)) != start_ms:
            fail("a thread did not return its argument %d" % start_ms)
        duration_ms = get_time_ms() - start_ms
        counts[duration_ms] = counts.get(duration_ms, 0) + 1
    return counts.items()
