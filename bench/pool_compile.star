"""A compile graph in layers. Every job of a layer reads one header and a few objects of the layer before.

The objects of the first layer are linked into one large artifact. Each reader checks the CRC of its inputs.
"""

load("workload.star", "check_compiler_output", "draw_compile_ms", "draw_from_quantiles", "draw_random", "draw_zipf_ranks", "get_compiler_argv")

JOB_COUNT = get_param("layer_jobs", 400)
LINK_SIZE = get_param("link_size", 300000000)
DEPENDENCY_COUNT = 3

# Jobs take a tenth of real compile times, so that a run of a minute has several layers.
TIME_DIVISOR = 10

# Sizes of Go package archives in bytes: median 290 KB, 99th percentile 6.4 MB, maximum 40 MB.
SIZE_QUANTILES = [(0, 2000), (500, 290000), (900, 1200000), (990, 6400000), (1000, 40000000)]
SCRIPT = 'set -e; for input in $INPUTS; do cksum <$input; done; yes "$SEED" | head -c "$SIZE" >object; cksum <object; exec "$@"'

def run_job(seed, size, dependencies, end_ms):
    """Returns an object of size bytes with its checksum, or None if its inputs are not ready before end_ms."""
    objects = [join_thread(dependency) for dependency in dependencies]
    if end_ms != None and get_time_ms() >= end_ms or None in objects:
        return None
    inputs = {"%d.o" % index: object.artifact for index, object in enumerate(objects)}
    compile_ms = max(1, draw_compile_ms(draw_random(seed)) // TIME_DIVISOR)
    env = {"INPUTS": " ".join(inputs.keys()), "SEED": str(seed), "SIZE": str(size)}
    result = run_command(["sh", "-c", SCRIPT, "sh"] + get_compiler_argv(compile_ms), inputs = inputs, outputs = ["object", "unit.o"], env = env)
    check_compiler_output(result.outputs["unit.o"], compile_ms)
    checksums, expected = result.stdout.splitlines(), [object.checksum for object in objects]
    if checksums[:-1] != expected or result.outputs["object"].size != size:
        fail("the checksums are %s, expected %s and an output of %d bytes" % (checksums, expected, size))
    return struct(artifact = result.outputs["object"], checksum = checksums[-1])

def run_link(seed, objects):
    """Links objects, and has another thread read the output."""
    link = spawn_thread(run_job, seed, LINK_SIZE, objects, None)
    sync_artifact(join_thread(link).artifact)
    return join_thread(spawn_thread(run_job, seed + 1, 1, [link], None))

def run_compile_graph(end_ms, seed):
    """Returns the number of jobs of the first layer and the link, which always run, and the number of their checked results."""
    required, previous = [], []
    while not required or get_time_ms() < end_ms:
        deadline_ms = end_ms if required else None
        seed = draw_random(seed)
        header = spawn_thread(run_job, seed, draw_from_quantiles(seed, SIZE_QUANTILES), [], deadline_ms)
        layer = []
        for _ in range(JOB_COUNT):
            seed = draw_random(seed)
            ranks = set(draw_zipf_ranks(seed, DEPENDENCY_COUNT, len(previous))) if previous else []
            layer.append(spawn_thread(run_job, seed, draw_from_quantiles(seed, SIZE_QUANTILES), [header] + [previous[rank] for rank in ranks], deadline_ms))
        if not required:
            required = layer + [spawn_thread(run_link, seed + 1, layer)]

        # At most two layers are in progress, and the slowest job of one does not leave the pool idle.
        for job in previous:
            join_thread(job)
        previous = layer
    return len(required), len([job for job in required if join_thread(job)])
