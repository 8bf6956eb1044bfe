"""A join cycle, a full mailbox and a frozen command, among idle threads with unusual names."""

MARKUP = "</script><img src=x onerror=document.title='injected'>"
NAMES = [MARKUP, "a+b (1).c", "café/日本語", "line\nbreak", "\u202eoverride", "key=value", "Unit"]

def serve_cache():
    peer = receive_message()
    return join_thread(peer)

def send_requests(cache, request_count):
    for index in range(request_count):
        send_message(cache, {"index": index, "path": "x" * 300, "tail": MARKUP})
    receive_message()

def run_tests():
    run_command(["sh", "-c", "sleep 1000 | cat"])

def wait_for_thread(thread):
    join_thread(thread)

def main():
    spawn_thread(run_tests)
    caches = [spawn_thread(serve_cache, name = "cache-%d" % index) for index in range(3)]
    for index, cache in enumerate(caches):
        send_message(cache, caches[index - 1])
    inbox = spawn_thread(wait_for_thread, caches[0], name = "inbox")
    for name in NAMES:
        spawn_thread(wait_for_thread, inbox, name = name, labels = {"os": "windows"})
    for name, request_count in [("rare", 3), ("frequent", 500)]:
        spawn_thread(send_requests, inbox, request_count, name = name)
    join_thread(inbox)
