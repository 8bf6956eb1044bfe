package promises

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestInterface(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "3", "--slots", "4")
	for name, check := range map[string]func(*testing.T, *harness.Cluster){
		"Members": checkMembers, "Builtins": checkBuiltins, "ExitCodes": checkExitCodes, "Outputs": checkOutputs,
		"Snapshot": checkSnapshot, "CommandLifetime": checkCommandLifetime, "TerminalDebugger": checkTerminalDebugger,
		"Inspection": checkInspection, "Stepping": checkStepping, "Failure": checkFailure, "Attach": checkAttach,
		"RequestOrders": checkRequestOrders, "EarlyPause": checkEarlyPause, "ReverseSteps": checkReverseSteps,
	} {
		t.Run(name, func(t *testing.T) { check(t, cluster.WithTest(t)) })
	}
}

func checkMembers(t *testing.T, cluster *harness.Cluster) {
	output := harness.RunAllstop(t, "cluster", "status", "--directory", cluster.Directory, "--json").RequireSuccess(t)
	roleCounts := map[any]int{}
	for _, member := range harness.DecodeJSON[map[string][]object](t, output)["members"] {
		assertKeys(t, member, "name", "role", "pid", "running", "address", "data_directory", "labels")
		assert.NotNil(t, member["labels"])
		assert.Contains(t, member["data_directory"], cluster.Directory)
		roleCounts[member["role"]]++
	}
	assert.Equal(t, map[any]int{"controller": 3, "node": 4}, roleCounts)
	for index, label := range []string{"linux", "linux", "windows", "macos"} {
		assert.Equal(t, label, cluster.GetMember(fmt.Sprint("node-", index)).Labels["os"])
	}
	members := cluster.ListMembers()
	cluster.StartMembers()
	assert.Equal(t, members, cluster.ListMembers())
	assert.Contains(t, harness.RunAllstop(t, "--config", cluster.ConfigPath, "nodes", "--json").RequireSuccess(t), `"node-3"`)
}

func checkBuiltins(t *testing.T, cluster *harness.Cluster) {
	workspace := writeWorkspace(t, map[string]string{
		"programs/main.star": harness.ReadFile(t, "testdata/builtins.star"), "tool": "#!/bin/sh\necho tool\n", "top.c": "", "src/a.c": "a", "src/deep/b.c": "b",
		"lib/outer.star": "load('lib/inner.star', 'NAME')\ndef get_inner():\n    return NAME\n", "lib/inner.star": "NAME = 'inner'\n",
	})
	arguments := []string{"run", filepath.Join(workspace, "programs/main.star"), "--workspace", workspace, "--json"}
	for _, param := range []string{"text=a=b,c", "number=-7", "flag=true", "capital=False", "empty=", "directory=" + t.TempDir()} {
		arguments = append(arguments, "--param", param)
	}
	requireResult(t, harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop(arguments...).Stdout), "[]")
}

func checkExitCodes(t *testing.T, cluster *harness.Cluster) {
	for _, c := range []struct {
		exitCode     int
		source, text string
	}{
		{0, "def main(): pass", ""},
		{0, "def f(): sleep_ms(100); print('late line')\ndef main(): spawn_thread(f)", "late line"},
		{0, "def f(): fail('x')\ndef main(): t = spawn_thread(f); sleep_ms(200); join_thread(t, check = False)", ""},
		{0, "def main(): breakpoint()", ""},
		{1, "def f(): receive_message()\ndef main(): spawn_thread(f); fail('the', 'cause')", "the cause"},
		{1, "def f(): fail('uncollected')\ndef main(): wait_any_thread([spawn_thread(f)])", "uncollected"},
		{1, "def f(): pass\ndef main(): spawn_thread(f, labels = {'gpu': 'yes'})", "macos"},
		{1, "def main(): print('last line'); 1 // 0", "last line"},
		{2, "def main(:", "build.star:1"},
		{2, "def main(): undefined_name", "undefined_name"},
		{2, "x = 1", "main"},
		{2, "load('absent.star', 'x')\ndef main(): pass", "absent.star"},
		{2, "get_time_ms()\ndef main(): pass", "get_time_ms"},
		{2, "print(1)\ndef main(): pass", "print"},
		{2, "write_artifact('')\ndef main(): pass", "write_artifact"},
	} {
		result := cluster.RunAllstop("run", harness.WriteProgram(t, c.source+"\n"), "--json")
		assert.Equal(t, c.exitCode, result.ExitCode, "%s\n%s", c.source, result.Stderr)
		assert.Contains(t, result.Stderr, c.text, c.source)
		if c.exitCode < 2 {
			build := harness.DecodeJSON[object](t, result.Stdout)
			assertKeys(t, build, "build", "state", "result", "error")
			assert.Equal(t, []string{"succeeded", "failed"}[c.exitCode], build["state"])
			waited := cluster.RunAllstop("wait", build["build"].(string), "--json")
			assert.Equal(t, []any{result.ExitCode, result.Stdout}, []any{waited.ExitCode, waited.Stdout})
		}
	}
	program := harness.WriteProgram(t, "def main(): pass\n")
	for _, arguments := range [][]string{{"unknown"}, {"run"}, {"run", "absent.star"}, {"run", program, "--param", "x"}, {"wait", "b-999"}, {"cluster", "unknown"}, {"artifact", "get", "xyz", "--output", program}} {
		result := cluster.RunAllstop(arguments...)
		assert.Equal(t, []any{2, ""}, []any{result.ExitCode, result.Stdout}, arguments)
		assert.NotEmpty(t, result.Stderr)
	}
	assert.Equal(t, 2, harness.RunAllstop(t, "run", program, "--nodes", "2").ExitCode)
}

func checkOutputs(t *testing.T, cluster *harness.Cluster) {
	directory := filepath.Join(t.TempDir(), "new", "output")
	result := cluster.RunAllstop("run", "--json", "--output-directory", directory, harness.WriteProgram(t, `
def main():
    print("first", 1)
    print('second "é" \\ \t<&>')
    tool = run_command(["sh", "-c", "printf abc > t; chmod +x t"], outputs = ["t"]).outputs["t"]
    return {"bin/tool": tool, "nested": [write_artifact("x")], "values": (1 << 62, None, struct(a = 1.5))}
`))
	build := harness.DecodeJSON[dapclient.Build](t, result.RequireSuccess(t))
	requireResult(t, build, fmt.Sprintf(`{"bin/tool": {"digest": "%x", "size": 3}, "nested": [{"digest": "%x", "size": 1}], "values": [4611686018427387904, null, {"a": 1.5}]}`,
		sha256.Sum256([]byte("abc")), sha256.Sum256([]byte("x"))))
	assert.Equal(t, "abc", harness.ReadFile(t, filepath.Join(directory, "bin/tool")))
	info, err := os.Stat(filepath.Join(directory, "bin/tool"))
	require.NoError(t, err)
	assert.NotZero(t, info.Mode()&0o100)
	assert.Equal(t, "x", downloadArtifact(t, cluster, fmt.Sprintf("%x", sha256.Sum256([]byte("x")))))
	for _, arguments := range [][]string{{"logs", build.Build}, {"logs", build.Build, "--follow"}} {
		assert.Regexp(t, `^.*first 1\n.*second "é" \\ \t<&>\n$`, cluster.RunAllstop(arguments...).RequireSuccess(t))
	}
	assert.Contains(t, cluster.RunAllstop("ps", "--json").RequireSuccess(t), `"`+build.Build+`"`)
}

func downloadArtifact(t *testing.T, cluster *harness.Cluster, digest string) string {
	path := filepath.Join(t.TempDir(), "artifact")
	cluster.RunAllstop("artifact", "get", digest, "--output", path).RequireSuccess(t)
	return harness.ReadFile(t, path)
}

const activitiesProgram = `
def wait_for_message(): receive_message()
def sleep(): sleep_ms(1000000)
def call_sleep(): sleep()
def spin():
    while True: pass
def flood(thread):
    for _ in range(100): send_message(thread, "x" * 1000000)
def tick(path): run_command(["sh", "-c", "setsid sh -c 'while :; do echo >> %s; sleep 0.01; done' & wait" % path])
def main():
    print("digest", sync_artifact(write_artifact("held")).digest)
    sleeper = spawn_thread(call_sleep, name = "sleeper", labels = {"os": "macos"})
    send_message(sleeper, ("go", 2))
    send_message(sleeper, "b")
    spawn_thread(flood, spawn_thread(sleep))
    spawn_thread(spin)
    spawn_thread(tick, get_param("path"))
    join_thread(spawn_thread(wait_for_message))
`

func checkSnapshot(t *testing.T, cluster *harness.Cluster) {
	path := filepath.Join(t.TempDir(), "ticks")
	build := cluster.SubmitProgram(activitiesProgram, "path="+path)
	harness.WaitUntil(t, "the command runs", func() bool { _, err := os.Stat(path); return err == nil })
	snapshot := pauseWhen(t, cluster, build, func(snapshot dapclient.Snapshot) bool {
		var activities []string
		for _, name := range []string{"main", "sleeper", "flood", "spin", "tick", "wait_for_message"} {
			activities = append(activities, findThread(snapshot, name).Activity)
		}
		return strings.Join(activities, " ") == "join sleep send code command receive"
	})
	ticks, first := harness.ReadFile(t, path), cluster.RunAllstop("inspect", build, "--json").RequireSuccess(t)
	raw := harness.DecodeJSON[object](t, first)
	assertKeys(t, raw, "build", "epoch", "revision", "complete", "threads", "messages")
	assertKeys(t, raw["threads"].([]any)[0], "id", "name", "node", "state", "activity", "hit", "attempt", "pending_count", "frames")
	assertKeys(t, raw["messages"].([]any)[0], "from", "to", "sequence", "location", "value")
	main, sleeper := findThread(snapshot, "main"), findThread(snapshot, "sleeper")
	assert.Equal(t, dapclient.Thread{
		ID: sleeper.ID, Name: "sleeper", Node: "node-3", State: "stopped", Activity: "sleep", Attempt: 1, PendingCount: 2,
		Frames: []dapclient.Frame{{Function: "sleep", File: "build.star", Line: 3}, {Function: "call_sleep", File: "build.star", Line: 4}},
	}, sleeper)
	var messages []string
	for _, message := range snapshot.Messages {
		if message.To == sleeper.ID && message.From == main.ID {
			messages = append(messages, fmt.Sprint(message.Sequence, " ", message.Value))
		}
	}
	assert.Equal(t, []string{`1 ("go", 2)`, `2 "b"`}, messages)
	assert.Equal(t, []any{1, 7}, []any{snapshot.Revision, len(snapshot.Threads)})

	assert.Equal(t, "held", downloadArtifact(t, cluster, fmt.Sprintf("%x", sha256.Sum256([]byte("held")))))
	assert.Contains(t, cluster.RunAllstop("inspect", build).RequireSuccess(t), "call_sleep")
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	time.Sleep(300 * time.Millisecond)
	assert.Equal(t, first, cluster.RunAllstop("inspect", build, "--json").RequireSuccess(t))
	assert.Equal(t, ticks, harness.ReadFile(t, path), "a descendant of the command ran during the stop")

	cluster.RunAllstop("restart", build, fmt.Sprint(sleeper.ID)).RequireSuccess(t)
	assert.Equal(t, first, cluster.RunAllstop("inspect", build, "--json").RequireSuccess(t))
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	assert.Equal(t, 2, cluster.RunAllstop("inspect", build, "--json").ExitCode)
	harness.WaitUntil(t, "the command runs again", func() bool { return harness.ReadFile(t, path) != ticks })
	later := pauseWhen(t, cluster, build, func(snapshot dapclient.Snapshot) bool { return findThread(snapshot, "sleeper").Attempt == 2 })
	assert.Greater(t, later.Epoch, snapshot.Epoch)
	assert.Equal(t, []int{sleeper.ID, 2}, []int{findThread(later, "sleeper").ID, findThread(later, "sleeper").PendingCount})
	cluster.RunAllstop("kill", build).RequireSuccess(t)
	result := cluster.RunAllstop("wait", build, "--json")
	assert.Equal(t, []any{1, "cancelled"}, []any{result.ExitCode, harness.DecodeJSON[dapclient.Build](t, result.Stdout).State})
}

// checkCommandLifetime ends a command in each documented way. A lock shows whether any of its processes is left.
func checkCommandLifetime(t *testing.T, cluster *harness.Cluster) {
	for _, ending := range []string{"cancel_thread(thread); join_thread(thread, check = False)", "fail('x')"} {
		directory := t.TempDir()
		cluster.RunProgram(fmt.Sprintf(`
def hold(): run_command(["sh", "-c", "cd %[1]s; setsid flock lock sh -c 'touch held; sleep 1000' & wait"])
def main():
    thread = spawn_thread(hold)
    run_command(["sh", "-c", "until test -e %[1]s/held; do sleep 0.01; done"])
    %[2]s
`, directory, ending))
		requireResult(t, cluster.RunProgram(fmt.Sprintf("def main(): return run_command(['flock', '-w', '20', '%s/lock', 'true']).exit_code\n", directory)), "0")
	}
}

func checkTerminalDebugger(t *testing.T, cluster *harness.Cluster) {
	command := cluster.NewCommand("debug", harness.WriteProgram(t, steppingProgram))
	command.Stdin = strings.NewReader("break build.star:7\ncontinue\nstep\nbt\nnext\nprint doubled * 1000\nfinish\nthreads\nthread 1\nstacks\nmessages\ncontinue\n")
	assert.Regexp(t, `(?s)double.*main.*42000`, harness.RunCommand(t, command).RequireSuccess(t))
}

func TestTemporaryCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := harness.NewCommand(harness.NewContext(t), "run", "--json", harness.WriteProgram(t, `
def get_name(): return get_node().name
def main(): return sorted(set([join_thread(t) for t in [spawn_thread(get_name, labels = {"os": "macos"}) for _ in range(40)]]))
`))
	command.Env = append(command.Env, "TMPDIR="+directory)
	requireResult(t, harness.DecodeJSON[dapclient.Build](t, harness.RunCommand(t, command).RequireSuccess(t)), `["node-3", "node-7"]`)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

// checkEarlyPause stops a build from its submission on, while its threads are being spawned.
func checkEarlyPause(t *testing.T, cluster *harness.Cluster) {
	build := cluster.SubmitProgram(`
def branch(depth):
    sleep_ms(10)
    children = [spawn_thread(branch, depth - 1) for _ in range(3 if depth else 0)]
    receive_message()
def main(): branch(5)
`)
	previousCount := 0
	pauseWhen(t, cluster, build, func(snapshot dapclient.Snapshot) bool {
		assert.GreaterOrEqual(t, len(snapshot.Threads), max(1, previousCount))
		previousCount = len(snapshot.Threads)
		return previousCount == 364
	})
	cluster.RunAllstop("kill", build).RequireSuccess(t)
}
