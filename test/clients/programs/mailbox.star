"""Leaves two messages pending for main while three threads are alive, whatever the schedule."""

def send_reports(receiver):
    send_message(receiver, "compiled a.c")
    send_message(receiver, "compiled b.c")

def await_release():
    return receive_message()

def main():
    workers = [spawn_thread(await_release, name = "worker-%d" % index) for index in range(2)]
    join_thread(spawn_thread(send_reports, get_current_thread(), name = "reporter"))
    platform = "linux"
    target = "app-" + platform
    print("building", target)
    for worker in workers:
        send_message(worker, None)
    print("received", receive_message(), "and", receive_message())
