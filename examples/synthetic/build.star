"""Builds one application for three platforms, with a thread for each unit and platform.

Parameters: units (for each platform), cpu_ms (the median compile time) and diagnostics (the number
of messages that each unit sends). units=1332 gives 4,000 threads.
"""

load("toolchain.star", "run_compiler", "run_linker")

PLATFORMS = ["linux", "windows", "macos"]
UNIT_COUNT = get_param("units", 8)
MEDIAN_CPU_MS = get_param("cpu_ms", 50)
DIAGNOSTIC_COUNT = get_param("diagnostics", 2)

def estimate_cpu_ms(unit):
    """Most units are quick, and one in a hundred takes seven times the median."""
    percentile = int(compute_sha256(unit)[:8], 16) % 100
    factor = 7 if percentile == 99 else 3 if percentile >= 90 else (50 + percentile) / 100
    return int(MEDIAN_CPU_MS * factor)

def compile_unit(platform, unit, linker):
    cpu_ms = estimate_cpu_ms(unit)
    artifact = run_compiler(platform, unit, cpu_ms)
    for index in range(DIAGNOSTIC_COUNT):
        send_message(linker, struct(kind = "diagnostic", unit = unit, index = index))
    send_message(linker, struct(kind = "object", unit = unit, artifact = artifact))

def build_platform(platform):
    units = ["unit_%d.c" % index for index in range(UNIT_COUNT)]
    for unit in units:
        spawn_thread(compile_unit, platform, unit, get_current_thread(), name = platform + "/" + unit, labels = {"os": platform})
    objects = {}
    diagnostic_count = 0
    while len(objects) < len(units):
        message = receive_message()
        if message.kind == "object":
            objects[message.unit] = message.artifact
        else:
            diagnostic_count += 1
    app = run_linker([objects[unit] for unit in units])
    print("%s: linked %d units with %d diagnostics" % (platform, len(objects), diagnostic_count))
    return app

def main():
    linkers = {platform: spawn_thread(build_platform, platform, name = platform, labels = {"os": platform}) for platform in PLATFORMS}
    return {"app-" + platform: join_thread(linker) for platform, linker in linkers.items()}
