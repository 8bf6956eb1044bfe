"""Starts worker threads that block in receive_message, and runs until the build is killed."""

WORKER_COUNT = get_param("workers", 2)

def compile_unit(source_path, progress):
    send_message(progress, source_path)
    flags = receive_message()
    return run_command(["cc"] + flags + [source_path])

def main():
    paths = ["src/unit_%d.c" % index for index in range(WORKER_COUNT)]
    for path in paths:
        spawn_thread(compile_unit, path, get_current_thread(), name = path)
    started = [receive_message() for _ in paths]
    while True:
        print(len(started), "workers are waiting")
        sleep_ms(500)
