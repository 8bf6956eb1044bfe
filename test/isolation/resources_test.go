//go:build linux

package isolation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestResultTellsTimeoutFromMemoryLimit(t *testing.T) {
	t.Parallel()
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		e2e.RequireResult(t, `[[137, false, true], [137, true, false], [0, false, false], [137, false, false]]`, cluster.RunProgram(`
def describe(script, **options):
    result = run_command(["sh", "-c", script], check = False, **options)
    return [result.exit_code, result.timed_out, result.out_of_memory]

def main():
    return [
        describe("{ head -c 300M /dev/zero; sleep 600; } | tail", memory_mib = 64, timeout_ms = 100000),
        describe("sleep 600", memory_mib = 64, timeout_ms = 50),
        describe("head -c 16M /dev/zero | tail > /dev/null", memory_mib = 64),
        describe("kill -KILL $$"),
    ]`))
		e2e.RequireFailure(t, cluster.RunProgram(`def main(): run_command(["sh", "-c", "{ head -c 300M /dev/zero; sleep 600; } | tail"], memory_mib = 64)`),
			"ran out of memory", "64 MiB")
	})
}

func TestErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1")
	for arguments, expectedTexts := range map[string][]string{
		`["sh", "-c", "mkfifo out; echo syntax error >&2; exit 3"], outputs = ["out"]`:   {"exit code 3", "stderr:\nsyntax error"},
		`["sh", "-c", "ln -s /etc out; sleep 600"], outputs = ["out"], timeout_ms = 200`: {"timed out"},
		`["mkfifo", "out"], outputs = ["out"]`:                                           {`output "out"`, "expected a regular file"},
		`["true"], inputs = {"a": write_artifact("")}, outputs = ["a/b"]`:                {`"a" is a file, and also the directory of "a/b"`},
		`["true"], cpus = 64`:               {"cpus is 64", "has 1 CPU slots", "no other node"},
		`["true"], memory_mib = 2000000000`: {"memory_mib is 2000000000", "no other node"},
		`["true"], memory_mib = 0`:          {"memory_mib is 0; expected 1 to"},
		`["true"], memory_mib = "1G"`:       {"memory_mib", "string"},
	} {
		e2e.RequireFailure(t, cluster.RunProgram("def main(): run_command("+arguments+")"), expectedTexts...)
	}
	require.Equal(t, 3, evaluateExpression[int](t, cluster, `run_command(["sh", "-c", "mkfifo out; exit 3"], outputs = ["out"], check = False).exit_code`))
}

func TestLargeCommandMovesToALargeNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1")
	cluster.RunAllstop("cluster", "up", "--directory", cluster.Directory, "--nodes", "4", "--slots", "4").RequireSuccess(t)
	e2e.RequireResult(t, `["node-3"]`, cluster.RunProgram(`
def work(index):
    if index % 2:
        print("before the command")
    run_command(["sleep", "0.05"], cpus = 4)
    return get_node().name

def main():
    return list(set([join_thread(thread) for thread in [spawn_thread(work, index) for index in range(12)]]))`))
	e2e.RequireFailure(t, cluster.RunProgram(`
def work():
    get_node()
    run_command(["true"], cpus = 4)

def main():
    [join_thread(thread) for thread in [spawn_thread(work) for index in range(4)]]`), "cpus is 4", "node-3 is large enough", "new thread")
}

func TestQueuedCommandsTakeNoSpace(t *testing.T) {
	t.Parallel()
	pool, directory := harness.StartPool(t, nil, [][]string{nil, nil}), t.TempDir()
	const commandCount, slotCount = 400, 4
	build := pool.Client.SubmitProgram(`
def work(input):
    run_command(["sh", "-c", 'echo >> "$0/started"; sleep 600', get_param("directory")], inputs = {"input": input})

def main():
    input = run_command(["sh", "-c", "head -c 20M /dev/zero > input"], outputs = ["input"]).outputs["input"]
    [spawn_thread(work, input) for _ in range(400)]
`, "directory="+directory)
	harness.WaitUntil(t, "all commands run or wait for a slot", func() bool {
		return pool.SumNodeMetric("allstop_node_commands_queued") == commandCount-slotCount &&
			len(e2e.ReadFile(filepath.Join(directory, "started"))) == slotCount
	})
	copies, err := filepath.Glob(filepath.Join(pool.Client.Directory, "node-*", "commands", "*", "work", "input"))
	require.NoError(t, err)
	for _, node := range pool.ListRunningNodes() {
		// An agent has two descriptors of the tmpfs of each command.
		paths, err := filepath.Glob(fmt.Sprint("/proc/", node.GetPID(), "/fd/*/*/work/input"))
		require.NoError(t, err)
		copies = append(copies, paths[:len(paths)/2]...)
	}
	require.Len(t, copies, slotCount)
	pool.Client.RunAllstop("kill", build).RequireSuccess(t)
}

func TestCorruptInputIsRegeneratedOnANodeWithOneSlot(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1"), t.TempDir()
	build := cluster.SubmitProgram(shellFunction+e2e.WaitForFileFunction+`
def produce():
    return run_command(["sh", "-c", "echo content > out"], outputs = ["out"]).outputs["out"]

def consume(input):
    return run_shell("cat input", inputs = {"input": input})

def main():
    input = join_thread(spawn_thread(produce, labels = {"os": "windows"}))
    print("digest", input.digest)
    wait_for_file(get_param("directory") + "/corrupted")
    return join_thread(spawn_thread(consume, input, labels = {"os": "windows"}))
`, "directory="+directory)
	words := strings.Fields(cluster.WaitForLog(build, "digest"))
	path := filepath.Join(cluster.GetMember("node-2").DataDirectory, "artifacts", "objects", words[len(words)-1])
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, []byte("CONTENT\n"), 0o600))
	e2e.CreateFile(t, filepath.Join(directory, "corrupted"))
	e2e.RequireResult(t, `"content\n"`, cluster.WaitForBuild(build))
}

// holdInStateD puts process pid into uninterruptible sleep until the test ends, as a hung file server would.
// It returns false if the process has exited first.
func holdInStateD(t *testing.T, pid int) bool {
	cgroup := fmt.Sprint("/sys/fs/cgroup/freezer/allstop-test-", pid)
	require.NoError(t, os.Mkdir(cgroup, 0o755))
	t.Cleanup(func() {
		require.NoError(t, os.WriteFile(cgroup+"/freezer.state", []byte("THAWED"), 0))
		harness.WaitUntil(t, "the process has exited", func() bool { return os.Remove(cgroup) == nil })
	})
	if err := os.WriteFile(cgroup+"/cgroup.procs", []byte(strconv.Itoa(pid)), 0); err != nil {
		require.ErrorIs(t, err, syscall.ESRCH)
	}
	require.NoError(t, os.WriteFile(cgroup+"/freezer.state", []byte("FROZEN"), 0))
	harness.WaitUntil(t, "the process is frozen", func() bool { return e2e.ReadFile(cgroup+"/freezer.state") == "FROZEN\n" })
	// A process that is already exiting does not join the cgroup, but can be in state D for a moment.
	return e2e.ReadFile(cgroup+"/cgroup.procs") != "" && strings.Contains(e2e.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)), ") D ")
}

func TestCommandInUninterruptibleSleep(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/sys/fs/cgroup/freezer/tasks"); err != nil || os.Geteuid() != 0 {
		t.Skip("only the freezer of cgroup v1, which needs root, keeps a killed process alive on demand")
	}
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1")
	startBlockedBuild := func(t *testing.T, timeout string) (build, expectedNotice string) {
		path := filepath.Join(t.TempDir(), "file")
		e2e.CreateFile(t, path)
		build = cluster.SubmitProgram(`
def main():
    # On a busy host, a command can time out before the test has frozen its process.
    while True:
        result = run_command(["tail", "-f", get_param("path")], timeout_ms = get_param("timeout", 0), check = False)
        if result.stderr:
            return [str(result.timed_out), result.stderr, run_command(["echo", "next"]).stdout]
`, "path="+path, "timeout="+timeout)
		var pid int
		harness.WaitUntil(t, "a command is in state D", func() bool {
			pid = e2e.WaitForProcess(t, "tail", "-f", path)
			return holdInStateD(t, pid)
		})
		return build, fmt.Sprintf(`the processes [%d] of "tail" were killed, but are in uninterruptible sleep`, pid)
	}

	t.Run("timeout", func(t *testing.T) {
		build, expectedNotice := startBlockedBuild(t, "4000")
		result := getResult[[3]string](t, cluster.WaitForBuild(build))
		require.Equal(t, "True", result[0])
		require.Contains(t, result[1], expectedNotice)
		require.Equal(t, "next\n", result[2])
	})
	t.Run("kill", func(t *testing.T) {
		build, expectedNotice := startBlockedBuild(t, "600000")
		result := cluster.RunAllstop("kill", build)
		require.Contains(t, result.Stdout, "cancelled")
		require.Contains(t, result.Stderr, expectedNotice)
	})
}
