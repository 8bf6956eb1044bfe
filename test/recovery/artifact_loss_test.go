package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// artifactLossPrelude's threads run on node-3 with the labels PRODUCER, and on other nodes with CONSUMER.
const artifactLossPrelude = e2e.WaitForFileFunction + `
PRODUCER, CONSUMER = {"os": "macos"}, {"os": "windows"}
def produce(script, inputs = {}):
    return run_command(["sh", "-c", script], inputs = inputs, outputs = ["out"]).outputs["out"]
def produce_random():
    return produce("{ printf stamp; head -c 15 /dev/urandom; } > out")
def run_producer(function, *arguments):
    return join_thread(spawn_thread(function, labels = PRODUCER, *arguments))
def wait_for_loss():
    print("ready")
    wait_for_file(get_param("directory") + "/go")
def main():
    return join_thread(spawn_thread(consume, labels = CONSUMER))
`

// submitTreeProgram starts source in a workspace whose file "tree" is an empty tree with the root /project.
func submitTreeProgram(t *testing.T, cluster *harness.Cluster, source, directory string) string {
	path := harness.WriteProgram(t, source)
	manifest, err := (&pb.TreeManifest{FormatVersion: 1, Roots: []string{"/project"}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "tree"), manifest, 0o644))
	output := cluster.RunAllstop("run", "--detach", "--json", "--param", "directory="+directory, path).RequireSuccess(t)
	return harness.DecodeJSON[struct{ Build string }](t, output).Build
}

// wipeProducer restarts node-3 with an empty disk, and then lets wait_for_loss return.
func wipeProducer(t *testing.T, cluster *harness.Cluster, directory string) {
	dataDirectory := cluster.GetMember("node-3").DataDirectory
	cluster.KillMember("node-3")
	require.NoError(t, os.RemoveAll(dataDirectory))
	cluster.StartMembers()
	e2e.CreateFile(t, filepath.Join(directory, "go"))
}

// removeBackups deletes all copies of the outputs that begin with contentPrefix, which is more than one failure does.
func removeBackups(t *testing.T, cluster *harness.Cluster, contentPrefix string) {
	for _, member := range cluster.ListMembers() {
		harness.RemoveArtifacts(t, member.DataDirectory, contentPrefix)
	}
}

func TestEqualOutputsInOneValueKeepTheirOwnCommands(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def produce_stamps():
    return [produce("echo stamp > out", {"in": produce_random()}), produce("echo stamp > out")]
def consume():
    stamps = run_producer(produce_stamps)
    wait_for_loss()
    return read_artifact(stamps[1])
`
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(artifactLossPrelude+source, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	removeBackups(t, cluster, "stamp")
	wipeProducer(t, cluster, directory)
	e2e.RequireResult(t, `"stamp\n"`, cluster.WaitForBuild(build))
}

func TestArtifactsAfterTheLossOfTheirProducer(t *testing.T) {
	harness.SkipUnlessLong(t)
	if os.Geteuid() != 0 {
		t.Skip("run_in_tree needs namespaces, which only root has on every host")
	}
	t.Parallel()
	cases := map[string]struct{ source, expected string }{
		"synced tree keeps its files and parents": {`
def write_layers():
    parent = write_tree(get_source("tree"), {"/project/a": produce("head -c 20 /dev/urandom > out")})
    return write_tree(parent, {"/project/b": produce("head -c 20 /dev/urandom > out")})
def consume():
    tree = sync_artifact(run_producer(write_layers))
    wait_for_loss()
    return len(run_in_tree(["cat", "a", "b"], tree, "/project").stdout)
`, `40`},
		"tree digest is independent of the producer": {`
def write_layers():
    parent = write_tree(get_source("tree"), {"/project/a": produce("echo a > out")})
    return write_tree(parent, {"/project/b": write_artifact("b")})
def consume():
    is_equal = run_producer(write_layers) == write_layers()
    wait_for_loss()
    return is_equal
`, `true`},
		"write after a command with equal content": {`
def write_again():
    return write_artifact(read_artifact(produce_random()))
def consume():
    artifact = run_producer(write_again)
    wait_for_loss()
    return len(read_artifact(artifact))
`, `20`},
		"command after another thread's command with equal content": {`
def produce_stamp(has_random_input):
    return produce("echo stamp > out", {"in": produce_random()} if has_random_input else {})
def consume():
    run_producer(produce_stamp, True)
    artifact = run_producer(produce_stamp, False)
    wait_for_loss()
    return read_artifact(artifact)
`, `"stamp\n"`},
		"command after the same thread's command with equal content": {`
def produce_stamps():
    produce("echo stamp2 > out", {"in": produce_random()})
    return produce("cp in out", {"in": produce("echo stamp2 > out")})
def consume():
    artifact = run_producer(produce_stamps)
    wait_for_loss()
    return read_artifact(artifact)
`, `"stamp2\n"`},
		"checkpoint after a handled loss": {`
def finish(content):
    return content
def consume():
    handled, _, regenerable = run_producer(produce_random), run_producer(produce_random), run_producer(produce, "echo stamp3 > out")
    wait_for_loss()
    content = read_artifact(handled, check = False)
    save_checkpoint()
    continue_as(finish, [content, read_artifact(regenerable)])
`, `[null, "stamp3\n"]`},
	}
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	builds := map[string]string{}
	for name, c := range cases {
		builds[name] = submitTreeProgram(t, cluster, artifactLossPrelude+c.source, directory)
		cluster.WaitForLog(builds[name], "ready")
	}
	removeBackups(t, cluster, "stamp")
	wipeProducer(t, cluster, directory)
	for name, c := range cases {
		t.Run(name, func(t *testing.T) { e2e.RequireResult(t, c.expected, cluster.WithTest(t).WaitForBuild(builds[name])) })
	}
}

// movedProducerProgram's threads that start on the small node move for their second command. All return once the test has killed sleep.
const movedProducerProgram = `
def produce():
    output = run_command(["sh", "-c", "head -c 20 /dev/urandom > out"], outputs = ["out"]).outputs["out"]
    run_command(["true"], cpus = 3)
    print("produced")
    receive_message()
    return output
def wait_for_test():
    run_command(["sleep", get_param("duration")], check = False)
def main():
    threads = [spawn_thread(produce) for _ in range(8)]
    join_thread(spawn_thread(wait_for_test, labels = {"size": "large"}))
    for thread in threads:
        send_message(thread, None)
    return [len(read_artifact(join_thread(thread))) for thread in threads]
`

func TestMovedThreadKeepsTheOutputOfItsFirstNode(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 4))
	for _, node := range pool.Nodes[1:] {
		node.KillProcess()
		node.StartProcess("--slots", "4", "--label", "size=large")
	}
	pool.WaitUntilHealthy()
	duration := fmt.Sprintf("1000.%d", os.Getpid())
	build := pool.Client.SubmitProgram(movedProducerProgram, "duration="+duration)
	harness.WaitUntil(t, "all threads have run their second command", func() bool {
		return strings.Count(pool.Client.RunAllstop("logs", build).Stdout, "produced") == 8
	})
	pid := e2e.WaitForProcess(t, "sleep", duration)
	pool.Nodes[0].KillProcess()
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	e2e.RequireResult(t, `[20, 20, 20, 20, 20, 20, 20, 20]`, pool.Client.WaitForBuild(build))
}
