"""Uneven compilations: those of a person with a link of their outputs, or those of CI until a time."""

load("workload.star", "check_compiler_output", "draw_compile_ms", "draw_random", "get_compiler_argv")

# Jobs take a twentieth of real compile times. Those end at their 90th percentile, since one long job would hide the waits of all others.
TIME_DIVISOR = 20
MAX_COMPILE_MS = 5000
LINK_MS = 50

def draw_job_ms(seed):
    return min(draw_compile_ms(seed), MAX_COMPILE_MS) // TIME_DIVISOR

def run_job(compile_ms, inputs):
    result = run_command(get_compiler_argv(compile_ms), inputs = inputs, outputs = ["unit.o", "padding"])
    check_compiler_output(result.outputs["unit.o"], compile_ms)
    return result.outputs["padding"]

def run_worker(seed):
    """Returns the work of the jobs that end between the parameters start_ms and end_ms, which are Unix times."""
    work_ms = 0
    while True:
        seed = draw_random(seed)
        compile_ms = draw_job_ms(seed)
        result = run_command(["sh", "-c", '"$@" && date +%s%3N', "sh"] + get_compiler_argv(compile_ms), outputs = ["unit.o", "padding"])
        check_compiler_output(result.outputs["unit.o"], compile_ms)
        end_ms = int(result.stdout.strip())
        if end_ms > get_param("end_ms", 0):
            return work_ms
        if end_ms > get_param("start_ms", 0):
            work_ms += compile_ms

def add_numbers(numbers):
    total = 0
    for number in numbers:
        total += number
    return total

def main():
    worker_count = get_param("workers", 0)
    if worker_count:
        workers = [spawn_thread(run_worker, get_param("seed", 1) * 1000003 + index) for index in range(worker_count)]
        return add_numbers([join_thread(worker) for worker in workers])
    seed, durations = draw_random(get_param("seed", 1)), []
    for _ in range(get_param("jobs", 50) - 1):
        seed = draw_random(seed)
        durations.append(draw_job_ms(seed))
    threads = [spawn_thread(run_job, compile_ms, {}) for compile_ms in sorted(durations, reverse = True)]
    join_thread(spawn_thread(run_job, LINK_MS, {"%d.o" % index: join_thread(thread) for index, thread in enumerate(threads)}))
    return LINK_MS + add_numbers(durations)
