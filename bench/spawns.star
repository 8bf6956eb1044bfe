"""Blocked threads, and two series of stops, between which other threads are spawned and joined."""

THREAD_COUNT = get_param("threads", 4000)
STOP_COUNT = get_param("stops", 100)
STOP_INTERVAL_MS = get_param("stop_interval_ms", 20)
SPAWNER_COUNT = get_param("spawners", 20)
BATCH_COUNT = get_param("batches", 30)
BATCH_SIZE = get_param("batch_size", 100)

def block(index, parent):
    send_message(parent, None)
    return receive_message() + index

def square(number):
    return number * number

def check_result(thread, expected):
    result = join_thread(thread)
    if result != expected:
        fail("%s returned %s, expected %s" % (thread, result, expected))

def spawn_batches():
    for _ in range(BATCH_COUNT):
        for number, thread in enumerate([spawn_thread(square, number) for number in range(BATCH_SIZE)]):
            check_result(thread, number * number)

def hit_breakpoints():
    for _ in range(STOP_COUNT):
        sleep_ms(STOP_INTERVAL_MS)
        pass  # stop breakpoint

def main():
    start_ms = get_time_ms()
    blocked = [spawn_thread(block, index, get_current_thread()) for index in range(THREAD_COUNT - 1)]
    for _ in blocked:
        receive_message()
    spawn_ms = get_time_ms() - start_ms
    hit_breakpoints()
    for spawner in [spawn_thread(spawn_batches) for _ in range(SPAWNER_COUNT)]:
        join_thread(spawner)
    hit_breakpoints()
    for thread in blocked:
        send_message(thread, 1)
    for index, thread in enumerate(blocked):
        check_result(thread, index + 1)
    return {"spawn_ms": spawn_ms}
