"""Fails once main has a long history, while all other threads wait with a short one."""

THREAD_COUNT = get_param("threads", 4000)
EVENT_COUNT = get_param("events", 0)

def wait_for_end(main, index):
    for round in range(10):
        send_message(main, (index, round, "src/unit_%d.c" % index))
    receive_message()

def main():
    for index in range(THREAD_COUNT):
        spawn_thread(wait_for_end, get_current_thread(), index)
    reports = [receive_message() for _ in range(10 * THREAD_COUNT)]
    squares, log = {}, []
    for index in range(EVENT_COUNT // 2):
        send_message(get_current_thread(), index * index)
        squares[index] = receive_message()
        log.append(index)
    fail("the benchmark ends after %d reports" % len(reports))
