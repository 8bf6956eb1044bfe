"""The builds of storms.go, which sets a breakpoint on the marked line of one of them."""

THREAD_COUNT = get_param("thread_count", 0)
MARKER = get_param("marker", "")
IS_DIRECT = MARKER in ["pipeline", "storm"]

# Half of a tick suffices for the joins and spawns of a storm, with commits that no stop expedites.
TICK_MS = 150 if IS_DIRECT else 1000

def relay_messages(successor):
    while True:
        value = receive_message()
        if successor:
            send_message(successor, value)
        value += 1  # @pipeline

def poll_status():
    while True:
        sleep_until_ms((get_time_ms() // TICK_MS + 1) * TICK_MS)
        pass  # @storm

def sleep_until_tick():
    sleep_until_ms((get_time_ms() // TICK_MS + 1) * TICK_MS)

def handle_tick():
    pass  # @spawns, # @joins, # @relayed joins, # @messages

def spawn_on_half(half, function, *arguments):
    return spawn_thread(function, labels = {"half": str(half % 2)}, *arguments)

def handle_ticks():
    while True:
        sleep_until_tick()
        handle_tick()

def spawn_handlers(half):
    # A spawn that waits for a lease does not share the stop.
    for _ in range(40):
        spawn_on_half(half + 1, sleep_until_tick)
    while True:
        sleep_until_tick()
        for _ in range(2):
            spawn_on_half(half + 1, handle_tick)
        handle_tick()

def join_sleeper(half, depth):
    join_thread(spawn_on_half(half + 1, join_sleeper, half + 1, depth - 1) if depth else spawn_on_half(half + 1, sleep_until_tick))

def handle_joins(half, depth):
    while True:
        join_sleeper(half, depth)
        handle_tick()

def send_ticks(receiver):
    while True:
        sleep_until_tick()
        send_message(receiver, None)

def handle_messages():
    while True:
        receive_message()
        handle_tick()

def start_indirect_storm():
    """A third of the hits follow the tick at once, and the others a spawn, or an end or message of a thread that cannot hit."""
    for index in range(THREAD_COUNT // 3):
        if MARKER == "spawns":
            spawn_on_half(index, spawn_handlers, index)
            continue
        spawn_on_half(index, handle_ticks)
        for half in range(2):
            if MARKER == "messages":
                spawn_on_half(half + 1, send_ticks, spawn_on_half(half, handle_messages))
            else:
                spawn_on_half(half, handle_joins, half, 0 if MARKER == "joins" else 1)

def send_progress(receiver, index):
    while True:
        sleep_ms(300 + 7 * index)
        send_message(receiver, index)

def drain_mailbox():
    while True:
        receive_message()

def main():
    receiver, successor = spawn_thread(drain_mailbox), None
    for index in range(get_param("sleeper_count", 0)):
        spawn_thread(send_progress, receiver, index)
    if not IS_DIRECT:
        start_indirect_storm()
    for index in range(THREAD_COUNT if IS_DIRECT else 0):
        labels = {"half": str(index % 2)}
        if MARKER == "pipeline":
            successor = spawn_thread(relay_messages, successor, labels = labels)
        else:
            spawn_thread(poll_status, labels = labels)

    # No storm is under way when the breakpoint is set.
    sleep_until_ms((get_time_ms() // TICK_MS + 7) * TICK_MS + TICK_MS // 2)
    breakpoint()
    while successor:
        send_message(successor, 0)
        sleep_ms(20)
    receive_message()
