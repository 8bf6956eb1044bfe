"""Threads that are blocked, and a main thread that passes one line at intervals until it is cancelled."""

THREAD_COUNT = get_param("threads", 4000)
INTERVAL_MS = get_param("interval_ms", 1000)

def wait_for_message():
    return receive_message()

def run_waiter(index):
    return wait_for_message() if index % 2 else receive_message()

def main():
    for index in range(THREAD_COUNT - 1):
        spawn_thread(run_waiter, index, name = "waiter %d" % index)
    pass_count = 0
    while True:
        sleep_ms(INTERVAL_MS)
        pass_count += 1  # breakpoint
        pass_count += 1  # after the step
