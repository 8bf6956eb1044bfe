"""Compiles and links a directory of C sources, with a thread for each file.

To build another project, copy this file into it. Parameters, each a list separated by spaces:
sources and headers (glob patterns), exclude (paths), cflags and ldflags. name is the executable.
"""

EXCLUDED = get_param("exclude", "").split()
SOURCES = [path for path in glob_sources(*get_param("sources", "src/*.c").split()) if path not in EXCLUDED]
HEADERS = {path: get_source(path) for path in glob_sources(*get_param("headers", "**/*.h").split())}
CFLAGS = get_param("cflags", "-O2").split()
LDFLAGS = get_param("ldflags", "").split()
NAME = get_param("name", "app")

def compile_unit(source_path, progress):
    inputs = HEADERS | {source_path: get_source(source_path)}
    result = run_command(["cc"] + CFLAGS + ["-c", source_path, "-o", "unit.o"], inputs = inputs, outputs = ["unit.o"])
    send_message(progress, source_path)
    return result.outputs["unit.o"]

def link(objects):
    inputs = {"%d.o" % index: artifact for index, artifact in enumerate(objects)}
    return run_command(["cc", "-o", NAME] + inputs.keys() + LDFLAGS, inputs = inputs, outputs = [NAME]).outputs[NAME]

def main():
    if not SOURCES:
        fail("no file matches the sources parameter")

    # Large files start first, so that none of them is left to run alone at the end.
    paths = sorted(SOURCES, key = lambda path: -get_source(path).size)
    threads = {path: spawn_thread(compile_unit, path, get_current_thread(), name = path) for path in paths}
    objects = [join_thread(threads[path]) for path in SOURCES]
    for _ in SOURCES:
        print("compiled", receive_message())
    return {NAME: link(objects)}
