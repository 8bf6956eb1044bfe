"""The build of the simulation. The simulator predeclares begin_run, observe, begin_wait, end_wait, compute_for_ms and is_first_call.

Each builtin with an effect is an argument of observe. No stop falls inside a statement, so the simulator knows
exactly which effects each thread has had.
"""

BUILD = get_param("build", 0)
PEER_COUNT = get_param("peer_count", 0)
CHAIN_COUNT = get_param("chain_count", 0)
JOB_COUNT = get_param("job_count", 0)
TASK_COUNT = get_param("task_count", 0)
LOCAL_COUNT = get_param("local_count", 0)
ROUND_COUNT = get_param("round_count", 0)
ROUND_MS = get_param("round_ms", 0)
STEP_COUNT = 2
FEED_COUNT = 3

def draw_number(label, limit):
    return int(compute_sha256("%d %s" % (BUILD, label))[:8], 16) % limit

def run_thread(function, name, arguments):
    begin_run(BUILD, name)
    return observe("end", "", function(name, *arguments))

def start_thread(function, name, *arguments, **options):
    return observe("spawn", name, spawn_thread(run_thread, function, name, arguments, name = name, **options))

def print_line(key, text = ""):
    observe("print", key, print(key, text))

def begin_round(index):
    return index

# Some builds have a hit condition on count_pass and a logpoint on log_pass.

def count_pass(key):
    return key

def log_pass(key):
    return key

def record_pass(name, index):
    log_pass(count_pass(observe("pass", "%s#%d" % (name, index))))

# Peers exchange numbered messages. Each message and line has a digest of its sender's order of receipt.

def digest_history(history):
    return "%d:%s" % (len(history), compute_sha256(",".join(history))[:8])

def receive_numbered(history, timeout_ms):
    history.extend([message for message in [observe("receive", end_wait(receive_message(timeout_ms and begin_wait(timeout_ms), "")))] if message])

def run_peer(name, directory):
    peers = observe("join", "", join_thread(directory))
    history = []
    for index in range(ROUND_COUNT):
        observe("wake", str((index + 1) * ROUND_MS), sleep_until_ms((index + 1) * ROUND_MS))
        begin_round(index)
        for peer_name, peer in peers.items():
            message = "%s %s %d %s" % (name, peer_name, index, digest_history(history))
            if peer_name != name:
                observe("send", message, send_message(peer, message))
        receive_numbered(history, 1)
        record_pass(name, index)
        if index % 3 == 0:
            print_line("%s/%d" % (name, index), digest_history(history))
    while len(history) < ROUND_COUNT * (PEER_COUNT - 1):
        receive_numbered(history, None)
    return history

def run_directory(_):
    return observe("directory", "", receive_message())

# Each thread of a chain spawns the next and ends, so that shards alternate between empty and occupied.

def run_chain(name, chain, index, parent):
    duration_ms = draw_number(name, 2 * ROUND_MS)
    if draw_number(name + " is slow", 16) == 0:
        observe("compute", "", compute_for_ms(6 * duration_ms))
    elif draw_number(name + " reads the time", 2) == 0:
        observe("sleep", "", end_wait(sleep_ms((begin_wait(duration_ms), get_time_ms())[0])))
    else:
        observe("sleep", "", end_wait(sleep_ms(begin_wait(duration_ms))))
    if index + 1 < ROUND_COUNT:
        labels = [{}, {}, {"half": "0"}, {"half": "1"}][draw_number(name + " labels", 4)]
        start_thread(run_chain, "chain-%d.%d" % (chain, index + 1), chain, index + 1, parent, labels = labels)
    else:
        observe("report", "", send_message(parent, name))
    begin_round(index)
    record_pass(name, 0)
    if draw_number(name + " traps", 8) == 0:
        observe("breakpoint", "", breakpoint())
    print_line(name)

# Jobs compete for CPU slots, so some of them move. The feeder sends messages to half of them meanwhile.

# The output "stamp" differs in each run of a command, so nothing can replace it.

def compile_file(name, label, inputs):
    argv = ["compile", str(BUILD), name, label, "%dms" % draw_number(label, 4 * ROUND_MS)]
    outputs = observe("command", label, run_command(argv, inputs = inputs, outputs = ["output", "stamp"])).outputs
    observe("output", outputs["stamp"].digest)
    return outputs["output"], outputs["stamp"]

def list_feed_messages(name):
    return ["feeder %s %d" % (name, index) for index in range(FEED_COUNT * draw_number(name + " receives", 2))]

def run_feeder(_, jobs):
    for index in range(FEED_COUNT):
        for name, job in jobs.items():
            for message in list_feed_messages(name)[index:index + 1]:
                observe("send", message, send_message(job, message))
        observe("sleep", "", end_wait(sleep_ms(begin_wait(draw_number("feeder", ROUND_MS)))))

def finish_job(name):
    output, stamp = compile_file(name, name, {})
    print_line(name + ".stamp", stamp.digest)
    record_pass(name, 1)
    for expected in list_feed_messages(name):
        message = observe("receive", receive_message())
        if message != expected:
            fail("received %r, expected %r" % (message, expected))
    observe("read", "", read_artifact(stamp))
    return output

def run_job(name):
    record_pass(name, 0)
    if draw_number(name + " prints", 2) == 0:
        print_line(name)
    if draw_number(name + " continues", 4) == 0:
        continue_as(run_thread, finish_job, name, ())
    return finish_job(name)

def run_timeouts(name):
    observe("wake", str(ROUND_MS), end_wait(receive_message(begin_wait(ROUND_MS))))
    observe("wake", str(2 * ROUND_MS), run_command(["compile", str(BUILD), name, name, "1h"], timeout_ms = begin_wait(ROUND_MS), check = False))
    end_wait(None)

# Tasks sync artifacts, fail once after each checkpoint, and are restarted by the debugger.

def read_time():
    return observe("time", "", get_time_ms())

def read_times(stamp):
    """Makes other calls in each attempt, and returns the times that every attempt must get again."""
    times = []
    for digit in stamp.digest[:2].elems():
        for _ in range(int(digit, 16) % 3):
            read_time()
            observe("poll", "", receive_message(0))
        times.append(read_time())
        observe("sleep", "", sleep_ms(2))
    return times

def run_reader(name, artifact, parent, _times):
    content = observe("read", "", read_artifact(artifact))
    observe("report", "", send_message(parent, "%s %s" % (name, content)))

def run_task(name, parent):
    artifact = observe("write", "", write_artifact(name))
    for step in range(STEP_COUNT):
        begin_round(step)
        label = "%s.%d" % (name, step)
        artifact, stamp = compile_file(name, label, {"input": artifact})
        observe("sync", artifact.digest, sync_artifact(artifact))
        print_line(label, "synced")
        start_thread(run_reader, "reader-" + label, artifact, parent, read_times(stamp))
        observe("report", "", send_message(parent, label))
        if is_first_call(label):
            fail("intended failure")
        observe("checkpoint", "", save_checkpoint())
    return artifact

# Local threads call the client and run commands there. The debugger restarts them too.

def run_local(name):
    answers = []
    for step in range(STEP_COUNT):
        begin_round(step)
        label = "%s.%d" % (name, step)
        answers.append(observe("client", label, call_client(label + " call")))
        answers.append(observe("client", label, run_on_client(label)))
    return observe("write", "", write_artifact(" ".join(answers)))

def run_main(_):
    self = get_current_thread()
    peers = {}
    if PEER_COUNT:
        directory = start_thread(run_directory, "directory")
        peers = {"peer-%d" % index: start_thread(run_peer, "peer-%d" % index, directory) for index in range(PEER_COUNT)}
        observe("directory", "", send_message(directory, peers))
    for index in range(CHAIN_COUNT):
        start_thread(run_chain, "chain-%d.0" % index, index, 0, self)
    producers = [start_thread(run_task, "task-%d" % index, self, retries = STEP_COUNT) for index in range(TASK_COUNT)]
    jobs = {"job-%d" % index: start_thread(run_job, "job-%d" % index) for index in range(JOB_COUNT)}
    producers += jobs.values()
    producers += [start_thread(run_local, "local-%d" % index) for index in range(LOCAL_COUNT)]
    if JOB_COUNT:
        start_thread(run_timeouts, "timeouts")
        start_thread(run_feeder, "feeder", jobs)
    reports = []
    for _ in range(CHAIN_COUNT + 2 * STEP_COUNT * TASK_COUNT):
        reports.append(observe("collect", "", receive_message()))
    if TASK_COUNT:
        observe("cancel", "idler", cancel_thread(start_thread(run_directory, "idler")))
    while producers:
        producer = observe("wait", "", wait_any_thread(producers))
        producers.remove(producer)
        artifact = observe("join", "", join_thread(producer))
        reports.append(observe("read", "", read_artifact(artifact)))
    histories = {}
    for name, peer in peers.items():
        histories[name] = observe("join", "", join_thread(peer))
    return {"reports": sorted(reports), "histories": histories, "surplus": receive_message(0, "")}

def main():
    return run_thread(run_main, "main", ())
