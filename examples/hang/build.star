"""Compiles 50 libraries of 79 units each, in 4,001 threads. It hangs: docs/tutorial.md finds out why."""

LIBRARIES = ["base", "log", "net", "auth", "http"] + ["feature_%d" % index for index in range(45)]
UNIT_COUNT = 79

# A library that is not listed depends on http.
DEPENDENCIES = {
    "base": [],
    "log": ["base"],
    "net": ["log", "auth"],
    "auth": ["base", "http"],
    "http": ["log", "net"],
}

def compile_unit(path):
    headers = receive_message()
    return compute_sha256(path + "".join([header.digest for header in headers]))

def build_library(name):
    """Returns the library's header, once all its units are compiled."""
    libraries = receive_message()
    paths = ["%s/%d.c" % (name, index) for index in range(UNIT_COUNT)]
    units = [spawn_thread(compile_unit, path, name = path) for path in paths]
    headers = []
    for dependency in DEPENDENCIES.get(name, ["http"]):
        headers.append(join_thread(libraries[dependency]))
    for unit in units:
        send_message(unit, headers)
    return write_artifact("\n".join([join_thread(unit) for unit in units]))

def main():
    libraries = {name: spawn_thread(build_library, name, name = name) for name in LIBRARIES}
    for library in libraries.values():
        send_message(library, libraries)
    return {name + ".h": join_thread(library) for name, library in libraries.items()}
