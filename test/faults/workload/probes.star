"""Programs that let the fault suite halt nodes at an exact point. The parameter probe selects one."""

# The command names its node in the file `started`, and ends once the file `released` exists.
PRODUCE_SCRIPT = """
printf %s "$0" > output
printf %s "$1" > "$0/started.new" && mv "$0/started.new" "$0/started"
until [ -e "$0/released" ]; do sleep 0.01; done
"""

def sync_output(directory):
    sync_artifact(run_command(["sh", "-c", PRODUCE_SCRIPT, directory, get_node().name], outputs = ["output"]).outputs["output"])
    run_command(["touch", directory + "/synced"])

def print_lines():
    for index in range(1000000):
        print(index)
        sleep_ms(1)

def main():
    if get_param("probe", "") == "sync":
        sync_output(get_param("directory", ""))
    else:
        print_lines()
