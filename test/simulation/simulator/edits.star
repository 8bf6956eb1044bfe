"""A thread whose breakpoint the simulator edits during the sleep. It makes no call between its passes, so only they are in its event log."""

def count():
    print(get_node().name)
    for number in range(1, 7):
        value = number  # @EDIT
        if number == 3:
            sleep_ms(3000)
    return value

def main():
    return join_thread(spawn_thread(count, name = "count"))
