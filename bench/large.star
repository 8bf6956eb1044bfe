"""The graph of large_project.go, with a thread for each command. Main returns what the last one writes."""

LIBRARY_COUNT = get_param("libraries", 1)
UNIT_COUNT = get_param("units", 1)

def compile_unit(source):
    headers = read_artifact(get_source(source)).split()[3:]
    inputs = {path: get_source(path) for path in ["tools/compile", source] + [header.removeprefix("../") for header in headers]}
    output = run_command(["sh", "../tools/compile", "unit.o", "../" + source], inputs = inputs, cwd = "build", outputs = ["build/unit.o"]).outputs["build/unit.o"]
    print("command-ended")  # buildifier: disable=print
    return output

def link_outputs(threads):
    inputs = {"%d.o" % index: join_thread(thread) for index, thread in enumerate(threads)}
    argv = ["sh", "link", "sum"] + inputs.keys()
    return run_command(argv, inputs = inputs | {"link": get_source("tools/link")}, outputs = ["sum"]).outputs["sum"]

def build_library(library):
    return link_outputs([spawn_thread(compile_unit, "src/library%d/unit%d.c" % (library, unit)) for unit in range(UNIT_COUNT)])

def main():
    return read_artifact(link_outputs([spawn_thread(build_library, library) for library in range(LIBRARY_COUNT)]))
