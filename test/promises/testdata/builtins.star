# Each check_ function tests sentences of the language reference. main returns the failures.
load("lib/outer.star", "get_inner")

TOP_LEVEL = (get_param("text"), get_source("tool"), glob_sources("**/*.c"), compute_sha256(b"abc"))
ABC_DIGEST = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"

def expect(actual, expected):
    if actual != expected or type(actual) != type(expected):
        fail("got %r; expected %r" % (actual, expected))

def expect_error(texts, function, *args, **options):
    result = join_thread(spawn_thread(function, *args, **options), check = False)
    expect(result.value, None)
    if type(result.error) != "string" or [text for text in texts if text not in result.error]:
        fail("the error %r lacks one of %r" % (result.error, texts))

def echo(*values):
    return values

def join(thread):
    return join_thread(thread = thread, check = True)

def run_shell(script, options = {}):
    return run_command(["sh", "-c", script], **options)

def raise_error(text):
    fail(text)

def wait_for_message():
    return receive_message()

def get_factorial(n):
    return n * get_factorial(n - 1) if n else 1

def check_language():
    expect((get_inner(), get_factorial(21), math.floor(2.5)), ("inner", 51090942171709440000, 2))
    expect(json.decode(json.encode(struct(a = [1]))), {"a": [1]})
    expect(TOP_LEVEL, ("a=b,c", get_source(path = "tool"), ["src/a.c", "src/deep/b.c", "top.c"], ABC_DIGEST))
    expect(glob_sources("top.c", "src/*.c", "src/a.*"), ["src/a.c", "top.c"])
    expect((glob_sources("none/*"), glob_sources(), glob_sources("src/**")), ([], [], ["src/a.c", "src/deep/b.c"]))
    expect(compute_sha256(content = "abc"), ABC_DIGEST)

def check_params():
    expect([get_param("number", 0), get_param("number"), get_param(name = "number", default = "")], [-7, "-7", "-7"])
    expect([get_param("flag", False), get_param("capital", True), get_param("empty", "x")], [True, False, ""])
    expect([get_param("absent"), get_param("absent", 3)], [None, 3])

def send_invalid(kind):
    cycle = []
    cycle.append(cycle)
    send_message(get_current_thread(), [{"range": range(3), "lambda": lambda: 1, "builtin": len, "cycl": cycle}[kind]])

def return_range():
    return range(3)

def spawn_nested():
    def nested():
        pass

    spawn_thread(nested)

def append_one(values):
    values.append(1)
    return values

def check_values():
    me, artifact = get_current_thread(), write_artifact(content = b"abc")
    values = (None, True, -(1 << 200), 1.0, float("inf"), "é\n", "é"[:1], b"\xff", [(), {}], {(1, 2): set([3])}, struct(a = me), artifact, echo, get_inner)
    thread = spawn_thread(echo, labels = {"os": "macos"}, *values)
    expect(join_thread(thread), values)
    expect(repr(join_thread(thread)), repr(values))
    copies = join_thread(spawn_thread(echo, me, artifact))
    expect({me: 1, artifact: 2}, {copies[0]: 1, copies[1]: 2})
    expect((type(me), type(artifact), me == thread, artifact == write_artifact("abc")), ("Thread", "Artifact", False, True))
    original = []
    appender = spawn_thread(append_one, original)
    original.append(2)
    join_thread(appender).append(3)
    expect((join_thread(appender), original), ([1], [2]))
    for kind in ["range", "lambda", "builtin", "cycl"]:
        expect_error([kind], send_invalid, kind)
    expect_error(["range"], return_range)
    expect_error(["nested"], spawn_nested)

def get_own_node():
    return get_node()

def check_threads():
    node = join_thread(spawn_thread(get_own_node, name = None, labels = {"os": "windows"}, retries = 0))
    expect((node.name, type(node.labels), node.labels["os"]), ("node-2", "dict", "windows"))
    expect_error(["plan9", "linux", "windows", "macos"], echo, labels = {"os": "plan9"})
    expect(join_thread(spawn_thread(function = echo), check = False), struct(value = (), error = None))
    failed = spawn_thread(raise_error, "root cause")
    expect_error(["root cause"], join, failed)
    expect_error(["root cause"], join, failed)
    waiter, quick = spawn_thread(wait_for_message), spawn_thread(echo)
    joiners = [spawn_thread(join, waiter) for _ in range(5)]
    expect(wait_any_thread(threads = [waiter, quick]), quick)
    send_message(thread = waiter, value = 5)
    expect([join_thread(joiner) for joiner in joiners], [5] * 5)
    expect(wait_any_thread([waiter, quick]), quick)
    expect((send_message(waiter, "dropped"), cancel_thread(thread = waiter), join_thread(waiter)), (None, None, 5))

def check_cancellation():
    thread = spawn_thread(run_shell, "sleep 1000", retries = 3)
    cancel_thread(spawn_thread(wait_for_message))
    sleep_ms(duration = 100)
    cancel_thread(thread)
    expect_error(["cancel"], join, thread)

def check_messages():
    start = get_time_ms()
    expect([receive_message(timeout_ms = 0), receive_message(50, "default")], [None, "default"])
    sleep_ms(50)
    expect((type(start), get_time_ms() - start >= 100), ("int", True))
    send_message(get_current_thread(), None)
    send_message(get_current_thread(), 1)
    expect([receive_message(default = 7), receive_message(timeout_ms = 0)], [None, 1])

def check_commands():
    result = run_shell("printf out; printf err >&2; touch a; exit 3", dict(outputs = ["a", "b"], check = False))
    expect([result.exit_code, result.stdout, result.stderr, result.outputs], [3, "out", "err", {"a": write_artifact("")}])
    expect([result.timed_out, result.out_of_memory], [False, False])
    expect(sorted([line.split("=")[0] for line in run_command(argv = ["env"], env = {"A": "1"}).stdout.splitlines()]), ["A", "HOME", "PATH", "TMPDIR"])
    expect(run_shell('cat; touch "$HOME/a" "$TMPDIR/b"; echo $HOME', dict(cpus = 2)).exit_code, 0)
    expect(run_shell("ls -A").stdout, "")
    expect(run_shell("echo $HOME", dict(env = {"HOME": "x"})).stdout, "x\n")
    tool = run_shell("mkdir -p d; cp a/tool d/t; echo changed > a/tool", dict(inputs = {"a/tool": get_source("tool")}, outputs = ["d/t"])).outputs["d/t"]
    expect(run_command(("./t",), {"t": tool}).stdout, "tool\n")
    expect(read_artifact(get_source("tool")), "#!/bin/sh\necho tool\n")
    expect(run_shell("sleep 1000 & setsid sleep 1000 & echo done").stdout, "done\n")
    expect(run_shell("sleep 1000", dict(timeout_ms = 50, check = False)).exit_code != 0, True)
    expect(run_shell("kill -9 $$", dict(check = False)).exit_code, 137)
    expect(run_command(["no-such-program"], check = False).exit_code != 0, True)
    expect_error(["17", "diagnostic"], run_shell, "echo DIAGNOSTIC | tr A-Z a-z >&2; exit $((16 + 1))")
    expect_error(["time"], run_shell, "sleep 1000", dict(timeout_ms = 50))
    expect_error(["absent.o"], run_shell, "true", dict(outputs = ["absent.o"]))
    expect_error(["../a"], run_shell, "true", dict(inputs = {"../a": tool}))

def get_missing_source():
    get_source("absent.c")

def check_artifacts():
    artifact = write_artifact("abc")
    expect((artifact.digest, artifact.size, flush_artifact(artifact = artifact), sync_artifact(artifact = artifact)), (ABC_DIGEST, 3, artifact, artifact))
    expect([read_artifact(artifact = artifact, check = False), read_artifact(sync_artifact(write_artifact("")))], ["abc", ""])
    expect(compute_sha256(read_artifact(write_artifact(b"\xff\x00"))), compute_sha256(b"\xff\x00"))
    expect_error(["absent.c"], get_missing_source)

def fail_twice(parent, directory):
    run_shell("echo >> %s/before" % directory)
    save_checkpoint()
    value = receive_message()
    send_message(parent, value)
    run_shell("cd %s; echo >> after; test $(wc -l < after) = 3" % directory)
    return run_shell("cd %s; cat before after | wc -l" % directory).stdout

def check_retries():
    thread = spawn_thread(fail_twice, get_current_thread(), get_param("directory"), retries = 2)
    send_message(thread, "once")
    expect([join_thread(thread), receive_message(), receive_message(timeout_ms = 50)], ["4\n", "once", None])
    expect_error(["permanent"], raise_error, "permanent", retries = 2)

def add_messages(total, handle):
    expect(handle or get_current_thread(), get_current_thread())
    value = receive_message()
    if value == None:
        return total
    continue_as(add_messages, total + value, get_current_thread())
    fail("continue_as returned")

def check_continue_as():
    thread = spawn_thread(add_messages, 0, None)
    for value in list(range(100)) + [None]:
        send_message(thread, value)
    expect(join_thread(thread), 4950)

def main():
    checks = [check_language, check_params, check_values, check_threads, check_cancellation, check_messages, check_commands, check_artifacts, check_retries, check_continue_as]
    results = [join_thread(thread, check = False) for thread in [spawn_thread(check) for check in checks]]
    return [result.error for result in results if result.error]
