package interpreter

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const builtinsPrelude = `
def work(a, b = 2): return [a, b]
def main():
    me, source = get_current_thread(), get_source("a")
    return `

func TestBuiltinsMakeRequests(t *testing.T) {
	for _, test := range []struct{ expression, request, outcome, result string }{
		{`spawn_thread(main, labels = {"os": "linux"}, retries = 2)`, `spawn {entry {function: 2} name: "main" labels {key: "os" value: "linux"} retries: 2}`, `thread {id: 7}`, `Thread(7)`},
		{`wait_any_thread([me]) == me`, `wait_any {threads {id: 1}}`, `thread {id: 1}`, `True`},
		{`cancel_thread(me)`, `cancel {id: 1}`, ``, `None`},
		{`send_message(me, None)`, `send {to {id: 1} value {data: "\x01\x00"}}`, ``, `None`},
		{`receive_message(default = 5)`, `receive {timeout_ns: -1}`, `value {data: "\x01\x00"}`, `None`},
		{`receive_message(1.5, "late")`, `receive {timeout_ns: 1500000}`, ``, `"late"`},
		{`write_artifact(b"ab").size`, `write_artifact: "ab"`, `artifact {size: 2}`, `2`},
		{`save_checkpoint()`, `save_checkpoint: true`, ``, `None`},
		{`sleep_ms(1 << 80)`, `sleep_ns: 3000000000000000000`, ``, `None`},
		{`get_time_ms()`, `get_time: true`, `number: 7900000`, `7`},
		{`get_node()`, `get_node: true`, `node_name: "n" node_labels {key: "b" value: "1"} node_labels {key: "a" value: "2"}`, `struct(labels = {"a": "2", "b": "1"}, name = "n")`},
		{`print("a", ["b"], me, sep = "|")`, `print: "a|[\"b\"]|Thread(1)"`, ``, `None`},
		{
			`run_command(["cc"], outputs = ["./b", "a", "b"], env = {"B": "1", "A": ""}, cpus = 2, timeout_ms = 3, check = False)`,
			`command {argv: "cc" outputs: ["a", "b"] env: ["A=", "B=1"] cpus: 2 timeout_ns: 3000000}`,
			`command {exit_code: 3 stdout: "x" outputs {path: "b" artifact {}}}`,
			`struct(cached = False, exit_code = 3, out_of_memory = False, outputs = {"./b": Artifact(digest = "", size = 0), "b": Artifact(digest = "", size = 0)}, reason = "", stderr = "", stdout = "x", timed_out = False)`,
		},
	} {
		f := newFixture(t, builtinsPrelude+test.expression)
		expectedRequest, outcome := new(pb.Request), new(pb.Outcome)
		require.NoError(t, prototext.Unmarshal([]byte(test.request), expectedRequest))
		require.NoError(t, prototext.Unmarshal([]byte(test.outcome), outcome))
		f.onCall = func(*pb.Request) *pb.Outcome { return outcome }
		require.Equal(t, test.result, f.runToResult())
		require.Len(t, f.requests, 1)
		require.True(t, proto.Equal(expectedRequest, f.requests[0]), "%s requested %v", test.expression, f.requests[0])
	}
}

func TestInvalidArgumentsMakeNoRequest(t *testing.T) {
	for expression, expected := range map[string]string{
		`spawn_thread()`:                                              "spawn_thread: missing argument for function",
		`spawn_thread("work")`:                                        `function is "work", of type string; expected a top-level function`,
		`spawn_thread(lambda: 1)`:                                     "function lambda (build.star:5:25) is not a top-level function",
		`spawn_thread(work)`:                                          "function work is missing the argument a",
		`spawn_thread(work, 1, 2, 3)`:                                 "accepts 2 positional arguments, but is given 3",
		`spawn_thread(work, 1, b = 2)`:                                `unexpected keyword argument "b"`,
		`spawn_thread(work, 1, retries = -1)`:                         "retries is -1",
		`spawn_thread(work, 1, labels = {"os": 1})`:                   `labels["os"] is 1, of type int; expected a string`,
		`spawn_thread(work, 1, name = "n" * 9000)`:                    "9000 bytes, which exceeds the limit of 8192",
		`spawn_thread(work, range(3))`:                                "range(3), of type range, cannot cross threads",
		`join_thread(3)`:                                              "got int, want Thread",
		`join_thread(me)`:                                             "cannot join itself",
		`wait_any_thread([])`:                                         "threads has 0 elements",
		`wait_any_thread([me, 1])`:                                    "threads[1] is 1, of type int; expected a Thread",
		`send_message(me, [len])`:                                     "<built-in function len>, of type builtin_function_or_method, cannot cross threads",
		`send_message(me, "x" * (17 << 20))`:                          "exceeds the limit of 16777216",
		`receive_message(-1)`:                                         "timeout_ms is -1; expected at least 0",
		`sleep_ms("1")`:                                               "expected a number of milliseconds",
		`run_command("ls -l")`:                                        `argv is "ls -l", of type string; expected a list`,
		`run_command([])`:                                             "argv names no program",
		`run_command(["a", "\0"])`:                                    `argv[1] is "\x00"; expected UTF-8 text without NUL`,
		`run_command(["a" * 1000] * 20000)`:                           "exceeds the limit of 16777216",
		`run_command(["a"], inputs = {"a": "a"})`:                     `inputs["a"] is "a", of type string; expected an Artifact`,
		`run_command(["a"], inputs = {"a/../../b": source})`:          `path "a/../../b" is invalid`,
		`run_command(["a"], inputs = {"a": source, "./a": source})`:   `two keys name the path "a"`,
		`run_command(["a"], inputs = {"a": source, "a/b/c": source})`: `"a" is an input, and also the directory of "a/b/c"`,
		`run_command(["a"], outputs = ["/a"])`:                        `outputs[0]: path "/a" is invalid`,
		`run_command(["a"], env = {"A=": ""})`:                        "without an equals sign",
		`run_command(["a"], cpus = 0)`:                                "cpus is 0",
		`write_artifact(1)`:                                           "expected a string or bytes",
		`read_artifact("a")`:                                          "got string, want Artifact",
		`set().difference()`:                                          "difference: got 0 arguments, want 1",
		`get_source("missing")`:                                       "get_source: the workspace has no file missing",
		`glob_sources("../*")`:                                        `patterns[0]: path "../*" is invalid`,
		`get_param("a", [])`:                                          "expected a string, int, bool or None",
		`struct(a = 1, **{"a": 2})`:                                   "field a is given twice",
		`fail("a", 1)`:                                                "fail: a 1\n  at main (build.star:5:16)",
		`[lambda: 1]`:                                                 "cannot return the result of main: function lambda",
	} {
		f := newFixture(t, builtinsPrelude+expression)
		require.Contains(t, f.thread.RunEntry().Error, expected, expression)
		require.Empty(t, f.requests, expression)
	}
}

func TestFailedOutcomesFailTheThread(t *testing.T) {
	const command = `run_command(["cc", "a b"], outputs = ["o"], timeout_ms = 1500)`
	for _, test := range []struct{ expression, outcome, expected string }{
		{command, `command {node: "n" exit_code: 2 stderr: "bad\xff\n"}`, "run_command: the command on node n failed with exit code 2\ncommand: cc 'a b'\nstderr:\nbad\uFFFD\n  at main"},
		{command, `command {timed_out: true exit_code: 137}`, "timed out after 1.5s"},
		{command, `command {}`, "left a declared output missing: o"},
		{`sync_artifact(source)`, `error: "the disk is full"`, "sync_artifact: the disk is full"},
		{`read_artifact(source)`, `error: "it is lost" lost: true`, "read_artifact: it is lost"},
		{`read_artifact(source, check = False)`, `error: "other"`, "read_artifact: other"},
		{`join_thread(spawn_thread(main))`, `thread_error: "a\nb\n  at f"`, "join_thread: a\nb\n      at f\n  at main"},
	} {
		f := newFixture(t, builtinsPrelude+test.expression)
		outcome := new(pb.Outcome)
		require.NoError(t, prototext.Unmarshal([]byte(test.outcome), outcome))
		f.onCall = func(*pb.Request) *pb.Outcome { return outcome }
		require.Contains(t, f.thread.RunEntry().Error, test.expected)
	}
}

func TestUncheckedFailuresAreValues(t *testing.T) {
	f := newFixture(t, builtinsPrelude+`join_thread(spawn_thread(main), check = False), read_artifact(source, check = False)`)
	f.onCall = func(request *pb.Request) *pb.Outcome {
		if request.GetReadArtifact() != nil {
			return &pb.Outcome{Error: "lost", Lost: true}
		}
		return &pb.Outcome{ThreadError: "failed"}
	}
	require.Equal(t, `(struct(error = "failed", value = None), None)`, f.runToResult())
}

func TestEntriesCarryCopiesOfArguments(t *testing.T) {
	f := newFixture(t, builtinsPrelude+`[continue_as(work, {work: [me]}), fail("unreachable")]`)
	require.Equal(t, Exit{Continued: true}, f.thread.RunEntry())
	f.resetThread(f.requests[0].GetContinueAs())
	require.Equal(t, `[{<function work>: [Thread(1)]}, 2]`, f.runToResult())
}

func TestTranscendentalResultsComeFromTheHost(t *testing.T) {
	f := newFixture(t, "def main(): return math.exp(0), math.sqrt(4)")
	f.onCall = func(*pb.Request) *pb.Outcome { return &pb.Outcome{Number: math.Float64bits(1.5)} }
	require.Equal(t, "(1.5, 2.0)", f.runToResult())
	require.Len(t, f.requests, 1)
	require.Equal(t, math.Float64bits(1), f.requests[0].GetRecordNumber())
}

func TestLongLogLineIsTruncated(t *testing.T) {
	f := newFixture(t, `def main(): print(["x" * 1000] * 1000000)`)
	f.runToResult()
	require.Len(t, f.requests[0].GetPrint(), limits.LogLineSize)
	require.Contains(t, string(f.requests[0].GetPrint()), "[truncated at the limit of 65536 bytes]")
}
