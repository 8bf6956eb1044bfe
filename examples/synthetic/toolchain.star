"""A simulated compiler and linker: commands that burn CPU and write files."""

# About a millisecond of awk on a current processor.
ITERATIONS_PER_MS = 30000

COMPILER = """BEGIN {
    for (i = 0; i < iterations; i++) checksum = (checksum * 31 + i) % 1000003
    printf "%s %s %d\\n", platform, unit, checksum > "unit.o"
}"""

def run_compiler(platform, unit, cpu_ms):
    variables = ["-v", "platform=" + platform, "-v", "unit=" + unit, "-v", "iterations=%d" % (cpu_ms * ITERATIONS_PER_MS)]
    return run_command(["awk"] + variables + [COMPILER], outputs = ["unit.o"]).outputs["unit.o"]

def run_linker(objects):
    inputs = {"%d.o" % (1000000 + index): artifact for index, artifact in enumerate(objects)}
    return run_command(["sh", "-c", "cat *.o > app"], inputs = inputs, outputs = ["app"]).outputs["app"]
