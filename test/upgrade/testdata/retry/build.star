"""The program of 814fc310-retry.dump. Its last attempt fails before it has repeated the second send of its first."""

def count_attempts():
    return int(run_command(["sh", "-c", "cd %s; echo >> attempts; wc -l < attempts" % get_param("directory")]).stdout.strip())

def work(parent):
    save_checkpoint()
    attempt = count_attempts()
    number = receive_message()
    polled = receive_message(timeout_ms = 0, default = "timeout")
    content = read_artifact(run_command(["sh", "-c", "printf object > out"], outputs = ["out"]).outputs["out"])
    print(content, polled)  # buildifier: disable=print
    send_message(parent, (math.exp(number), get_time_ms()))
    if attempt == 1:
        send_message(parent, "second")
    fail("attempt %d has failed" % attempt)

def main():
    worker = spawn_thread(work, get_current_thread(), retries = 1)
    send_message(worker, 7)
    join_thread(worker)
