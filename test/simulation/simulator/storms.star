"""The builds of storms.go, which sets a breakpoint on the marked line of one of them."""

THREAD_COUNT = get_param("thread_count", 0)
TICK_MS = 150

def relay_messages(successor):
    while True:
        value = receive_message()
        if successor:
            send_message(successor, value)
        value += 1  # @pipeline

def poll_status():
    while True:
        sleep_until_ms((get_time_ms() // TICK_MS + 1) * TICK_MS)
        pass  # @storm

def send_progress(receiver, index):
    while True:
        sleep_ms(2 * TICK_MS + 7 * index)
        send_message(receiver, index)

def drain_mailbox():
    while True:
        receive_message()

def main():
    receiver, successor = spawn_thread(drain_mailbox), None
    for index in range(get_param("sleeper_count", 0)):
        spawn_thread(send_progress, receiver, index)
    for index in range(THREAD_COUNT):
        labels = {"half": str(index % 2)}
        if get_param("marker", "") == "pipeline":
            successor = spawn_thread(relay_messages, successor, labels = labels)
        else:
            spawn_thread(poll_status, labels = labels)

    # No storm is under way when the breakpoint is set.
    sleep_until_ms((get_time_ms() // TICK_MS + 7) * TICK_MS + TICK_MS // 2)
    breakpoint()
    while successor:
        send_message(successor, 0)
        sleep_ms(20)
    receive_message()
