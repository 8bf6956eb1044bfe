"""The workload of the fault suite. Its result and log hold all that its threads sent and received."""

NONCE = get_param("nonce", "")
PEER_COUNT = get_param("peer_count", 0)
ROUND_COUNT = get_param("round_count", 0)
MESSAGES_PER_ROUND = get_param("messages_per_round", 0)
TASK_COUNT = get_param("task_count", 0)
STEP_COUNT = get_param("step_count", 0)
TICKER_COUNT = get_param("ticker_count", 0)
SAMPLER_COUNT = get_param("sampler_count", 0)
TICK_FILE = get_param("tick_file", "")

ROUND_MS = 25
STEP_MS = 500
SAMPLE_MS = 250
SAMPLES_PER_LINE = 3
ROUNDS_PER_LINE = 20
STEPS_PER_CHECKPOINT = 3
OUTPUT_SIZES = [100, 4000, 40000, 300, 150000]

COMPILE_SCRIPT = '{ sha256sum < input; yes "$1" | head -c "$2"; } > output; sha256sum < output > flushed'

# The timestamps come from a descendant in a session of its own, which a stop must freeze too. command_nodes.go tells it its node.
TICK_SCRIPT = """
exec 3<> <(:)
start=$EPOCHREALTIME
if [ -n "$TICK_FILE" ]; then
    QUESTION_DIRECTORY=$TICK_FILE.nodes
    question="$QUESTION_DIRECTORY/$(readlink /proc/self/ns/pid) $$ $start"
    : > "$question" || exit
    until read -r node < "$question"; do read -t 0.01 -u 3; done
fi
for _ in {1..40}; do
    now=${EPOCHREALTIME/[.,]/}
    echo -n "$now "
    [ -z "$TICK_FILE" ] || echo "$THREAD $now $node $start" >> "$TICK_FILE"
    read -t 0.02 -u 3
done
true
"""

# Peers exchange numbered messages. Each message carries a hash of the order in which its sender has
# received messages so far, so every peer is an order-dependent receiver. A debugger reads `state`.

def send_numbered(state, peer, is_last):
    key = str(peer.id)
    sequence = state["sent"].get(key, 0) + 1
    state["attempted"][key] = sequence
    send_message(peer, (state["id"], sequence, state["receive_count"], state["chain"], is_last))
    state["sent"][key] = sequence

def receive_numbered(state, history, timeout_ms):
    message = receive_message(timeout_ms = timeout_ms)
    if message == None:
        return
    sender, sequence, receive_count, chain, is_last = message
    state["received"][str(sender)] = state["received"].get(str(sender), 0) + 1
    state["receive_count"] += 1
    state["chain"] = compute_sha256("%s %d %d" % (state["chain"], sender, sequence))[:8]
    state["last_count"] += int(is_last)
    history.append("%d %d %d %s" % (sender, sequence, receive_count, chain))

def run_round(state, history, others):
    for offset in range(MESSAGES_PER_ROUND):  # breakpoint
        send_numbered(state, others[(int(state["chain"], 16) + offset) % len(others)], False)
    if state["round"] % ROUNDS_PER_LINE == 0:
        print("round", state["round"], state["receive_count"], state["chain"])
    state["round"] += 1
    deadline = get_time_ms() + ROUND_MS
    remaining_ms = ROUND_MS
    while remaining_ms > 0:
        receive_numbered(state, history, min(remaining_ms, ROUND_MS))
        remaining_ms = deadline - get_time_ms()

def exchange_messages(state, history, others, mode):
    while state["round"] < ROUND_COUNT:
        run_round(state, history, others)
        if state["round"] % 70 == 0 and mode == "checkpoint":
            save_checkpoint()
        if state["round"] % 70 == 0 and mode == "continue":
            continue_as(exchange_messages, state, history, others, mode)
    for peer in others:
        send_numbered(state, peer, True)
    while state["last_count"] < len(others):
        receive_numbered(state, history, None)
    return {"id": state["id"], "sent": state["sent"], "history": history}

def create_state():
    return {
        "id": get_current_thread().id,
        "round": 0,
        "chain": "0",
        "receive_count": 0,
        "last_count": 0,
        "attempted": {},
        "sent": {},
        "received": {},
    }

def run_peer(directory, mode):
    state = create_state()
    return exchange_messages(state, [], [peer for peer in join_thread(directory) if peer.id != state["id"]], mode)

def run_directory():
    return receive_message()

# Tasks are deterministic, fail once between checkpoints, and are restarted from outside.

def hash_artifact(artifact, check):
    content = read_artifact(artifact, check = check)
    return "lost" if content == None else compute_sha256(content)

def run_reader(collector, label, synced, flushed):
    # The delays leave time for a fault to hit the only copy, and then the reader's own.
    for digit in synced.digest[:2].elems():
        sleep_ms(100 * int(digit, 16))
        print("read", label, hash_artifact(synced, True), hash_artifact(flushed, False))
    send_message(collector, "reader " + label)

def fail_once(start_ms):
    # A retry gets the same start_ms, which precedes a send, but a fresh time here.
    remaining_ms = start_ms + STEP_MS - get_time_ms()
    if remaining_ms > STEP_MS // 2:
        sleep_ms(remaining_ms)
        fail("intended failure")

def run_task(collector, index):
    state = {"round": 0}
    artifact = write_artifact("%s %d" % (NONCE, index))
    readers = []
    for step in range(STEP_COUNT):
        state["round"] = step
        label = "%d.%d" % (index, step)
        size = OUTPUT_SIZES[(index + step) % len(OUTPUT_SIZES)]
        argv = ["sh", "-c", COMPILE_SCRIPT, "compile", label, str(size)]
        outputs = run_command(argv, inputs = {"input": artifact}, outputs = ["output", "flushed"]).outputs
        artifact = sync_artifact(outputs["output"])
        print("synced", label, artifact.digest)
        readers.append(spawn_thread(run_reader, collector, label, artifact, outputs["flushed"], name = "reader-" + label))
        start_ms = get_time_ms()
        send_message(collector, "task " + label)
        if step % STEPS_PER_CHECKPOINT == STEPS_PER_CHECKPOINT - 1:
            fail_once(start_ms)
            save_checkpoint()
            print("synced", label, outputs["flushed"].digest)
        else:
            sleep_ms(STEP_MS)
    for reader in readers:
        join_thread(reader)
    return artifact

def run_collector():
    messages = []
    distinct = set()
    while len(distinct) < 2 * TASK_COUNT * STEP_COUNT + 1:
        messages.append(receive_message())
        distinct.add(messages[-1])
    return messages

def run_ticker():
    env = {"THREAD": str(get_current_thread().id), "TICK_FILE": TICK_FILE}
    for index in range(ROUND_COUNT * ROUND_MS // 1000):
        print("ticks", index, run_command(["setsid", "--fork", "--wait", "bash", "-c", TICK_SCRIPT], env = env).stdout)

# A command that runs again gives another sample, which exposes a result that was shown and then lost.
def run_sampler():
    state = {"samples": []}
    for index in range(ROUND_COUNT * ROUND_MS // (SAMPLE_MS + ROUND_MS)):
        state["samples"].append(run_command(["bash", "-c", "echo -n $RANDOM$RANDOM"]).stdout)
        if index % SAMPLES_PER_LINE == 0:
            print("sample", get_current_thread().id, index, state["samples"][-1])
        sleep_ms(SAMPLE_MS)
    return state["samples"]

def run_spinner():
    state = {"round": 0}
    for _ in range(ROUND_COUNT):
        for _ in range(10000):
            state["round"] += 1
        sleep_ms(ROUND_MS - 5)

def main():
    state = create_state()
    directory = spawn_thread(run_directory, name = "directory")
    modes = ["checkpoint", "continue"] + ["plain"] * (PEER_COUNT - 3)
    peers = [spawn_thread(run_peer, directory, mode, name = "peer-%s-%d" % (mode, index)) for index, mode in enumerate(modes)]
    send_message(directory, peers + [get_current_thread()])
    collector = spawn_thread(run_collector, name = "collector")
    tasks = [spawn_thread(run_task, collector, index, name = "task-%d" % index, retries = STEP_COUNT) for index in range(TASK_COUNT)]
    for index in range(TICKER_COUNT):
        spawn_thread(run_ticker, name = "ticker-%d" % index)
    spawn_thread(run_spinner, name = "spinner")
    samplers = [spawn_thread(run_sampler, name = "sampler-%d" % index) for index in range(SAMPLER_COUNT)]
    own_result = exchange_messages(state, [], peers, "plain")
    outputs = [join_thread(task) for task in tasks]
    send_message(collector, "end")
    return {
        "peers": [own_result] + [join_thread(peer) for peer in peers],
        "outputs": outputs,
        "collected": join_thread(collector),
        "samples": {str(sampler.id): join_thread(sampler) for sampler in samplers},
    }
