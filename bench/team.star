"""A build of heavy-tailed compilations, and a link of their outputs."""

load("workload.star", "check_compiler_output", "draw_compile_ms", "draw_random", "get_compiler_argv")

# Jobs take a tenth of real compile times.
TIME_DIVISOR = 10
LINK_MS = 100

def run_job(compile_ms, inputs):
    result = run_command(get_compiler_argv(compile_ms), inputs = inputs, outputs = ["unit.o", "padding"])
    check_compiler_output(result.outputs["unit.o"], compile_ms)
    return result.outputs["padding"]

def main():
    seed, durations = draw_random(get_param("seed", 1)), []
    for _ in range(get_param("jobs", 50) - 1):
        seed = draw_random(seed)
        durations.append(draw_compile_ms(seed) // TIME_DIVISOR)
    threads = [spawn_thread(run_job, compile_ms, {}) for compile_ms in sorted(durations, reverse = True)]
    join_thread(spawn_thread(run_job, LINK_MS, {"%d.o" % index: join_thread(thread) for index, thread in enumerate(threads)}))
    work_ms = LINK_MS
    for compile_ms in durations:
        work_ms += compile_ms
    return work_ms
