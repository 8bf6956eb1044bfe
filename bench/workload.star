"""The distributions and the command that the benchmark programs share."""

# Compile times of a large C++ project in milliseconds: median 1.7 s, 99th percentile 12 s, maximum 59 s.
COMPILE_MS_QUANTILES = [(0, 100), (100, 580), (500, 1700), (900, 5000), (990, 12000), (1000, 59000)]
ITERATIONS_PER_MS = 30000
COMPILER = 'BEGIN { for (i = 0; i < n; i++) sum += i % 8; printf "%.0f\\n", sum > "unit.o"; for (i = 0; i < lines; i++) printf "%63d\\n", i > "padding" }'

def draw_random(seed):
    return (seed * 6364136223846793005 + 1442695040888963407) % (1 << 64)

def draw_compile_ms(seed):
    return draw_from_quantiles(seed, COMPILE_MS_QUANTILES)

def draw_from_quantiles(seed, quantiles):
    """Interpolates between quantiles, which are pairs of a rank out of 1,000 and a value."""
    rank = (seed >> 32) % 1000
    for (low_rank, low), (high_rank, high) in zip(quantiles, quantiles[1:]):
        if rank < high_rank:
            return low + (high - low) * (rank - low_rank) // (high_rank - low_rank)
    return 0

def draw_zipf_rank(seed, count):
    """Every octave of ranks is equally likely, so rank r has a probability of about 1/r."""
    octave_count = len("%o" % count) * 3
    while True:
        seed = draw_random(seed)
        low = 1 << ((seed >> 48) % octave_count)
        rank = low + (seed >> 16) % low - 1
        if rank < count:
            return rank

def draw_zipf_ranks(index, draw_count, count):
    return [draw_zipf_rank(draw_random(index * 1000003 + slot), count) for slot in range(draw_count)]

def get_compiler_argv(compile_ms):
    """The command writes unit.o, and padding of 190 bytes for each millisecond."""
    return ["awk", "-v", "n=%d" % (compile_ms * ITERATIONS_PER_MS), "-v", "lines=%d" % (compile_ms * 3), COMPILER]

def check_compiler_output(artifact, compile_ms):
    if int(read_artifact(artifact).strip()) != compile_ms * ITERATIONS_PER_MS // 8 * 28:
        fail("wrong compiler output")

def compile_forever(seed):
    while True:
        seed = draw_random(seed)
        compile_ms = draw_compile_ms(seed)
        result = run_command(get_compiler_argv(compile_ms), outputs = ["unit.o", "padding"])
        check_compiler_output(sync_artifact(result.outputs["unit.o"]), compile_ms)
