"""The build of --differential. Up to run_storm it has one logical thread of control, so equal debugger actions give equal stops.

The simulator sets a breakpoint on some lines with @BREAK, and on each with @STORM, @LOGPOINT or @COUNT.
"""

def double(value):
    result = value * 2
    return result

def wait_and_double(value):
    sleep_ms(40)
    result = double(value)  # @BREAK
    return result

def run_tool(value):
    run_command(["tool"])
    return value + 1  # @BREAK

def serve_echo():
    while True:
        request = receive_message()
        if request == None:
            return
        send_message(request[0], request[1] + 1)

def call_echo(server, value):
    send_message(server, (get_current_thread(), value))
    return receive_message()

def run_child(index):
    total = wait_and_double(index)
    print("child", total)  # @LOGPOINT
    return run_tool(total)

def fail_child(index):
    save_checkpoint()
    doubled = wait_and_double(index)
    print("failing", doubled)  # @LOGPOINT
    fail("expected failure", doubled)

def count_down(index, total):
    total += double(index)  # @BREAK
    total += 1  # @LOGPOINT
    if index:
        continue_as(count_down, index - 1, run_tool(total))
    return total

def compute_sum(count):
    total = 0
    for index in range(count):
        total += index  # @COUNT
    return total

def join_child(thread, check = True):
    """Sleeps after the join, since a hit at once would share the stop of a step that ends the child, or not, by timing."""
    return (join_thread(thread) if check else join_thread(thread, check = False), sleep_ms(1000))[0]

def run_round(server, index):
    first = wait_and_double(index)
    second = call_echo(server, first)  # @BREAK
    if receive_message(timeout_ms = 30) == None:  # @BREAK
        breakpoint()
    print("round", index, second)  # @LOGPOINT
    total = compute_sum(4)
    total += join_child(spawn_thread(run_child, index, name = "child"))  # @BREAK
    save_checkpoint()
    join_child(spawn_thread(fail_child, index, name = "failing", retries = 1), check = False)  # @BREAK
    join_child(spawn_thread(double, 1, name = "unplaceable", labels = {"half": "none"}), check = False)
    total += join_child(spawn_thread(count_down, 2, 0, name = "continuing"))  # @BREAK
    return total

def pass_lines(index, remaining):
    sleep_until_ms((get_time_ms() // 100 + 1) * 100)
    value = index + remaining  # @STORM
    value += 1  # @STORM
    if remaining:  # @LOGPOINT
        continue_as(pass_lines, index, remaining - 1)
    return value

def run_storm():
    total = 0
    for thread in [spawn_thread(pass_lines, index, 1, name = "storm") for index in range(6)]:
        total += join_thread(thread)
    return total

def start_padding():
    """Returns idle threads for each selector that matches a node, which gives the build over 32 shards on five nodes."""
    selectors = [{"spot": "false"}]
    for side in ["0", "1"]:
        for labels in [{"half": side}, {"zone": side}, {"half": side, "zone": side}]:
            selectors += [labels, dict(labels, spot = "false")]
    return [spawn_thread(serve_echo, name = "padding", labels = labels) for labels in selectors * get_param("padding_count", 0)]

def main():
    servers = [spawn_thread(serve_echo)] + start_padding()
    totals = []
    for index in range(2):
        totals.append(run_round(servers[0], index))
    for server in servers:
        send_message(server, None)
    return totals + [run_storm()]
