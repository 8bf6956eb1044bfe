//go:build linux

package operations_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func computeDigest(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// listFiles returns the files of all nodes that match pattern, which is relative to a data directory.
func (p *pool) listFiles(pattern string) []string {
	paths, err := filepath.Glob(p.getPath("n[0-9]", pattern))
	require.NoError(p.t, err)
	return paths
}

func (p *pool) countCopies(content string) int {
	return len(p.listFiles("artifacts/objects/" + computeDigest(content)))
}

func (p *pool) downloadArtifact(content string) harness.Result {
	return p.runAs("operator", "artifact", "get", computeDigest(content), "--output", p.getPath("download"))
}

func TestCollectionSparesWhatAStoppedBuildCanReach(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, controllerFlags: []string{"--retention", "1s"}})
	stopped := p.submitProgram(`
def produce(receiver):
    send_message(receiver, sync_artifact(write_artifact("only in a message")))
    send_message(receiver, write_artifact("flushed, only in a message"))
    return sync_artifact(write_artifact("only in a result"))

def main():
    held = [sync_artifact(write_artifact("in a variable")), sync_artifact(write_artifact("shared with an expired build"))]
    producer = spawn_thread(produce, get_current_thread())
    wait_any_thread([producer])
    print("holding")
    wait_for_release()
    return [read_artifact(artifact) for artifact in held + [receive_message(), receive_message(), join_thread(producer)]]
`)
	p.waitForLog(stopped, "holding")
	p.runClient("pause", stopped)

	expired := p.submitProgram(`
def main():
    for content in ["garbage", "shared with an expired build"] + [str(index) * 100000 for index in range(50)]:
        sync_artifact(write_artifact(content))
    print("filled")
    while run_command(["test", "-e", get_param("directory") + "/filled"], check = False).exit_code:
        sleep_ms(50)
`)
	p.waitForLog(expired, "filled")
	require.GreaterOrEqual(t, p.countCopies("garbage"), 2)
	require.NoError(t, os.WriteFile(p.getPath("filled"), nil, 0o644))
	harness.WaitUntil(t, "the garbage is collected", func() bool {
		return p.countCopies("garbage") == 0 && sumMetric(p.nodes, "allstop_artifact_stored_bytes") < 100_000
	})
	requireRefusal(t, p.runAs("operator", "logs", expired), 2, "retention time has passed")
	require.NotZero(t, p.downloadArtifact("garbage").ExitCode)
	require.Positive(t, sumMetric(p.nodes, "allstop_artifact_collected_bytes_total"))
	p.downloadArtifact("only in a message").RequireSuccess(t)

	p.releaseThreads()
	p.runClient("resume", stopped)
	p.requireResult(stopped, `["in a variable", "shared with an expired build", "only in a message", "flushed, only in a message", "only in a result"]`)
	harness.WaitUntil(t, "the nodes store nothing", func() bool {
		return len(p.listFiles("artifacts/*/*"))+len(p.listFiles("logs/*/*"))+len(p.listFiles("commands/*/*")) == 0
	})
}

func TestFullDiskFailsOnlyTheWrite(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	node := p.nodes[2]
	node.moveToSmallDisk()
	require.NoError(t, os.WriteFile(node.getDataPath("ballast"), make([]byte, 6<<20), 0o600))
	const program = `
def write(): return sync_artifact(write_artifact("x" * (3 << 20))).size
def main(): return join_thread(spawn_thread(write, labels = {"name": "n2"}))
`
	content := strings.Repeat("x", 3<<20)
	failed := p.waitForBuild(p.submitProgram(program))
	require.Equal(t, "failed", failed.State)
	require.Contains(t, failed.Error, "no space left on device")
	require.Contains(t, failed.Error, "n2")
	require.Zero(t, p.countCopies(content))
	// Nodes may still be copying the cut of the failed build. Only a restart would remove a file that the write had left.
	harness.WaitUntil(t, "no temporary file is left", func() bool { return len(p.listFiles("artifacts/temporary/*")) == 0 })
	require.NotZero(t, p.downloadArtifact(content).ExitCode)

	// With no room for a replica on n2, the other two nodes suffice for a sync.
	p.requireResult(p.submitProgram(strings.NewReplacer("n2", "n0", `"x"`, `"y"`).Replace(program)), "3145728")

	node.removeBallast()
	p.requireResult(p.submitProgram(program), "3145728")
	p.downloadArtifact(content).RequireSuccess(t)
}

func TestTimeoutLeavesNoOrphanForTheRetry(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	// The first attempt leaves a writer in a session of its own. The first command of the second, which has no timeout, fails if that still runs.
	build := p.submitProgram(`
CHECK_SCRIPT = "if [ -e $0/orphan ]; then flock --nonblock $0/orphan echo clean; else touch $0/orphan; echo first; fi >> out"
ORPHAN_SCRIPT = "setsid flock $0/orphan sh -c 'while :; do echo dirty >> out; sleep 0.01; done' & sleep 600"

def work():
    output = read_artifact(run_command(["sh", "-c", CHECK_SCRIPT, get_param("directory")], outputs = ["out"]).outputs["out"])
    if output == "first\n":
        run_command(["sh", "-c", ORPHAN_SCRIPT, get_param("directory")], outputs = ["out"], timeout_ms = 2000)
    return output

def main():
    return join_thread(spawn_thread(work, retries = 1, labels = {"name": "n0"}))
`)
	p.requireResult(build, `"clean\n"`)
}

func TestTextOfNoSpaceRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	build := p.submitProgram(`
def count_runs(name, script):
    path = get_param("directory") + "/" + name
    result = run_command(["sh", "-c", "echo >> $0; " + script, path], check = False)
    return [result.exit_code, len(run_command(["cat", path]).stdout)]

def main():
    return [
        count_runs("transient", "test $(wc -l < $0) = 2 || cat $0 > /dev/full"),
        count_runs("permanent", "cat $0 > /dev/full"),
        count_runs("unrelated", "exit 1"),
    ]
`)
	p.requireResult(build, "[[1, 1], [1, 1], [1, 1]]")
}
