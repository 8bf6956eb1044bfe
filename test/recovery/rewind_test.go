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

// rewindProgram's threads each report progress after a command that is not deterministic, and use its output after a crash.
const rewindProgram = e2e.WaitForFileFunction + `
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
        result = join_thread(thread, check = False)
        sizes[use] = len(read_artifact(result.value)) if result.value else "did not produce the same digest" in result.error
    return [sizes, len(read_artifact(receive_message())), receive_message(timeout_ms = 0)]
`

func TestThreadGoesBackToACommandWhoseOutputIsLost(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(rewindProgram, "directory="+directory)
	cluster.WaitForLog(build, "produced on node-3\n")
	dataDirectory := cluster.GetMember("node-3").DataDirectory
	cluster.KillMember("node-3")
	require.NoError(t, os.RemoveAll(dataDirectory))
	e2e.CreateFile(t, filepath.Join(directory, "go"))
	cluster.StartMembers()
	e2e.RequireResult(t, `[{"sync": 20, "derived": 20, "copied": 20, "read": 20, "input": 20, "checkpoint": 20, "send": 20, "spawn": 20,
		"return": 20, "shared": true}, 20, null]`,
		cluster.WaitForBuild(build))
	require.Equal(t, 10, strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), "reported"))
}
