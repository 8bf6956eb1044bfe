"""One message at a time: main sends a request to each of several threads in turn, and waits for the reply."""

THREAD_COUNT = get_param("threads", 16)
ROUND_COUNT = get_param("rounds", 100)

def echo_messages(parent):
    send_message(parent, None)
    for _ in range(ROUND_COUNT):
        send_message(parent, receive_message())

def main():
    threads = [spawn_thread(echo_messages, get_current_thread()) for _ in range(THREAD_COUNT)]
    for _ in threads:
        receive_message()
    start_ms = get_time_ms()
    for round in range(ROUND_COUNT):
        for thread in threads:
            send_message(thread, round)
            if receive_message() != round:
                fail("wrong reply in round", round)
    return get_time_ms() - start_ms
