package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// outputUseProgram's threads each report progress after a command that is not deterministic, and use its output after a crash.
const outputUseProgram = e2e.WaitForFileFunction + `
DIRECTORY = get_param("directory")
def produce(script, inputs = {}):
    return run_command(["sh", "-c", script], inputs = inputs, outputs = ["out"]).outputs["out"]
def work(parent, use):
    output = produce("head -c 20 /dev/urandom > out")
    if use == "derived":
        output = produce("cat in in | head -c 21 | tail -c 20 > out", {"in": output})
    if use == "copied":
        output = produce("cp in out", {"in": output})
    send_message(parent, (use, get_node().name, output if use == "shared" else None))
    print("reported", use)
    wait_for_file(DIRECTORY + "/go")
    if use in ["sync", "derived", "copied", "shared"]:
        sync_artifact(output)
    elif use == "read":
        return write_artifact(read_artifact(output))
    elif use == "input":
        return produce("cat in > out", {"in": output})
    elif use == "checkpoint":
        save_checkpoint()
    elif use == "send":
        send_message(parent, output)
    elif use == "spawn":
        return join_thread(spawn_thread(copy, output))
    return output
def copy(artifact):
    return write_artifact(read_artifact(artifact))
def main():
    uses = ["sync", "derived", "copied", "read", "input", "checkpoint", "send", "spawn", "return", "shared"]
    return join_thread(spawn_thread(collect, uses, labels = {"os": "windows"}))
def collect(uses):
    threads = {use: spawn_thread(work, get_current_thread(), use, labels = {"os": "macos"}) for use in uses}
    nodes = set([receive_message()[1] for _ in uses])
    print("produced on", ",".join(nodes))
    sizes = {}
    for use, thread in threads.items():
        sizes[use] = len(read_artifact(join_thread(thread)))
    return [sizes, len(read_artifact(receive_message())), receive_message(timeout_ms = 0)]
`

func TestEveryUseOfAnOutputSurvivesTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(outputUseProgram, "directory="+directory)
	cluster.WaitForLog(build, "produced on node-3\n")
	dataDirectory := cluster.GetMember("node-3").DataDirectory
	cluster.KillMember("node-3")
	require.NoError(t, os.RemoveAll(dataDirectory))
	e2e.CreateFile(t, filepath.Join(directory, "go"))
	cluster.StartMembers()
	e2e.RequireResult(t, `[{"sync": 20, "derived": 20, "copied": 20, "read": 20, "input": 20, "checkpoint": 20, "send": 20, "spawn": 20,
		"return": 20, "shared": 20}, 20, null]`,
		cluster.WaitForBuild(build))
	require.Equal(t, 10, strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), "reported"))
}

// Each case has statements before and after the loss of the thread's node. No command may run twice, and log is not reproducible.
func TestThreadDoesNotGoBackAfterTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	const source = `
def consume():
    return run_producer(work)
def run_once(name):
    run_command(["mkdir", get_param("directory") + "/" + get_param("case") + name])
def check_log(log):
    return compute_sha256(read_artifact(log)) == log.digest
def poll_and_print():
    print(receive_message(timeout_ms = 1 + int(get_time_ms()) % 7), get_time_ms())
    run_once("poll")
def read_in_loop(logs):
    for index, log in enumerate(logs):
        check_log(log)
        run_once(str(index))
        get_time_ms()
        wait_for_loss()
def work():
    result = run_command(["sh", "-c", "echo 1.0 > version; date +%s%N | tee log"], outputs = ["version", "log"])
    version, log, self = result.outputs["version"], result.outputs["log"], get_current_thread()
    run_once("work")
    BEFORE
    wait_for_loss()
    AFTER
    return read_artifact(log) == result.stdout
`
	cases := map[string]struct{ before, after string }{
		"read after another output": {before: `read_artifact(version), run_once("read"), get_time_ms()`},
		"read in a later iteration": {before: `read_in_loop([produce_random(), produce_random()])`},
		"read after a poll":         {before: `read_artifact(version), poll_and_print()`},
		"read after a message":      {before: `read_artifact(version), poll_and_print(), send_message(self, 7), receive_message()`},
		"checkpoint after a send":   {before: `send_message(self, version)`, after: `save_checkpoint()`},
		"continue_as after a send":  {before: `send_message(self, version)`, after: `continue_as(check_log, log)`},
		"read after its digest":     {before: `send_message(self, log.digest)`},
	}
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	builds := map[string]string{}
	for name, c := range cases {
		program := artifactLossPrelude + strings.NewReplacer("BEFORE", c.before, "AFTER", c.after).Replace(source)
		builds[name] = cluster.SubmitProgram(program, "directory="+directory, "case="+name)
		cluster.WaitForLog(builds[name], "ready")
	}
	wipeProducer(t, cluster, directory)
	for name := range cases {
		t.Run(name, func(t *testing.T) { e2e.RequireResult(t, `true`, cluster.WithTest(t).WaitForBuild(builds[name])) })
	}
}

func TestOutputOfACacheHitSurvivesTheLossOfItsHolder(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = artifactLossPrelude + `
def consume():
    return run_producer(work)
def work():
    result = run_command(["sh", "-c", "date +stamp%s%N | tee out"], outputs = ["out"], cache = True)
    if result.cached:
        wait_for_loss()
    return [result.cached, read_artifact(result.outputs["out"]) == result.stdout]
`
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	e2e.RequireResult(t, `[false, true]`, cluster.RunProgram(source, "directory="+directory))
	// The backup of an ended build may be evicted.
	for _, member := range cluster.ListMembers() {
		if member.Name != "node-3" {
			harness.RemoveArtifacts(t, member.DataDirectory, "stamp")
		}
	}
	build := cluster.SubmitProgram(source, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	wipeProducer(t, cluster, directory)
	e2e.RequireResult(t, `[true, true]`, cluster.WaitForBuild(build))
}
