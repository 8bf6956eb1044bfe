"""A layered graph of heavy-tailed jobs. Each needs the outputs of Zipf-distributed jobs in the layer before."""

load("workload.star", "check_compiler_output", "draw_compile_ms", "draw_random", "draw_zipf_ranks", "get_compiler_argv")

JOB_COUNT = get_param("jobs", 10000)
DEPTH = get_param("depth", 8)
TIME_PERCENT = get_param("time_percent", 100)
SEED = get_param("seed", 1)
PRINTS = get_param("prints", 0)
DEPENDENCY_COUNT = 3

def parse_cpu_ms(text):
    """Sums the output of the shell's times, whose fields look like 1m2.500s."""
    cpu_ms = 0
    for field in text.split():
        minutes, seconds = field.removesuffix("s").split("m")
        cpu_ms += int(minutes) * 60000 + int(float(seconds) * 1000)
    return cpu_ms

def run_job(compile_ms, dependencies):
    results = [join_thread(dependency) for dependency in dependencies]
    inputs = {"%d.o" % index: result.output for index, result in enumerate(results)}
    argv = ["sh", "-c", 'date +%s%N && "$@" && date +%s%N && times', "sh"] + get_compiler_argv(compile_ms)
    if PRINTS:
        print("compiling for", compile_ms, "ms")
    command = run_command(argv, inputs = inputs, outputs = ["unit.o", "padding"])  # breakpoint if compile_ms < 0
    check_compiler_output(command.outputs["unit.o"], compile_ms)
    start_ns, end_ns, times = command.stdout.split("\n", 2)
    cpu_ms = parse_cpu_ms(times)
    return struct(
        output = command.outputs["padding"],
        cpu_ms = cpu_ms,
        elapsed_ms = (int(end_ns) - int(start_ns)) / 1e6,
        path_ms = cpu_ms + max([0] + [result.path_ms for result in results]),
    )

def main():
    start_ms, seed = get_time_ms(), SEED
    jobs, layer = [], []
    for _ in range(DEPTH):
        previous, layer = layer, []
        for _ in range(JOB_COUNT // DEPTH):
            seed = draw_random(seed)
            ranks = draw_zipf_ranks(seed, DEPENDENCY_COUNT, len(previous)) if previous else []
            layer.append(spawn_thread(run_job, max(1, draw_compile_ms(seed) * TIME_PERCENT // 100), [previous[rank] for rank in set(ranks)]))
        jobs += layer
    cpu_ms, elapsed_ms, path_ms = 0, 0, 0
    for job in jobs:
        result = join_thread(job)
        cpu_ms, elapsed_ms, path_ms = cpu_ms + result.cpu_ms, elapsed_ms + result.elapsed_ms, max(path_ms, result.path_ms)
    return {"duration_ms": get_time_ms() - start_ms, "cpu_ms": cpu_ms, "elapsed_ms": elapsed_ms, "path_ms": path_ms}
