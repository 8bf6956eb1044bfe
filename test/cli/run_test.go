//go:build linux

package cli_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestRunSeparatesResultsFromLogs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	directory := filepath.Join(t.TempDir(), "out")
	program := harness.WriteProgram(t, `
def main():
    print("two\nlines \x1b[31m")
    print(get_param("text", ""))
    tool = run_command(["sh", "-c", "printf '#!/bin/sh\necho ran' > t; chmod +x t"], outputs = ["t"]).outputs["t"]
    return {"bin/tool": tool, "count": 2}
`)
	result := cluster.RunAllstop("run", program, "--json", "--param", "text=a,b=c", "--output-directory", directory)
	const content = "#!/bin/sh\necho ran"
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	expected := fmt.Sprintf(`{"build": "b-1", "state": "succeeded", "error": null, "result": {"bin/tool": {"digest": %q, "size": 18}, "count": 2}}`, digest)
	require.JSONEq(t, expected, result.RequireSuccess(t))
	require.Contains(t, result.Stderr, `two\nlines \x1b[31m`)
	require.NotContains(t, result.Stderr, "\x1b")
	output, err := exec.Command(filepath.Join(directory, "bin", "tool")).Output()
	require.NoError(t, err)
	require.Equal(t, "ran\n", string(output))

	require.Equal(t, result.Stdout, cluster.RunAllstop("wait", "b-1", "--json").RequireSuccess(t))
	require.Regexp(t, `^\[main #1 node-\d\] two\\nlines \\x1b\[31m\n\[main #1 node-\d\] a,b=c\n$`, cluster.RunAllstop("logs", "b-1").RequireSuccess(t))
	path := filepath.Join(directory, "copy")
	cluster.RunAllstop("artifact", "get", digest, "--output", path).RequireSuccess(t)
	require.Equal(t, content, harness.ReadFile(t, path))
	requireFailure(t, cluster.RunAllstop("artifact", "get", strings.Repeat("0", 64), "--output", path), 3, "not found")
	requireFailure(t, cluster.RunAllstop("wait", "b-99"), 2, "b-99")

	escaping := harness.WriteProgram(t, "def main():\n    return {'../escaped': write_artifact('x')}\n")
	requireFailure(t, cluster.RunAllstop("run", escaping, "--output-directory", directory), 2, `"../escaped"`)
	require.NoFileExists(t, filepath.Join(directory, "..", "escaped"))

	cluster.StopMembers()
	requireFailure(t, cluster.RunAllstop("ps"), 3, "cannot connect to the cluster")
}

func TestReportOnFailureShowsTheRootCause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	program := harness.WriteProgram(t, `
def divide(label, divisor):
    return 1 // divisor if divisor != None else fail("collected")

def main():
    breakpoint()
    join_thread(spawn_thread(divide, "first-" + "label", None), check = False)
    join_thread(spawn_thread(divide, "second-" + "label", get_param("divisor", 0)))
`)
	path := filepath.Join(t.TempDir(), "report.html")
	cluster.RunAllstop("run", program, "--report-on-failure", path, "--param", "divisor=1").RequireSuccess(t)
	require.NoFileExists(t, path)

	result := cluster.RunAllstop("run", program, "--report-on-failure", path, "--json")
	requireFailure(t, result, 1, "build.star:3")
	require.Equal(t, "failed", harness.DecodeJSON[dapclient.Build](t, result.Stdout).State)
	requireInOrder(t, harness.ReadFile(t, path), "Paused on failure", "division by zero", "second-label", "Earlier failures", "fail: collected")
	requireInOrder(t, result.Stderr, "division by zero", "1 other thread failed:", "fail: collected")

	program = harness.WriteProgram(t, `
def check_unit(index):
    label = "label-%d" % index
    fail(label if get_param("distinct", False) else "equal")

def main():
    count = get_param("collected", 0)
    for index in range(1, count + 1):
        join_thread(spawn_thread(check_unit, index), check = False)
    join_thread(spawn_thread(check_unit, count * 10))
`)
	for name, param := range map[string]string{"a collected failure has the same message": "distinct=false", "its message is a prefix": "distinct=true"} {
		t.Run(name, func(t *testing.T) {
			requireFailure(t, cluster.RunAllstop("run", program, "--report-on-failure", path, "--param", "collected=1", "--param", param), 1, "build.star:4")
			require.True(t, strings.Contains(harness.ReadFile(t, path), "label-10"), "the page lacks the locals of the thread that ended the build")
		})
	}
	t.Run("the failure is beyond the recorded stops", func(t *testing.T) {
		const notice = "first 50 stops at failures"
		requireFailure(t, cluster.RunAllstop("run", program, "--report-on-failure", path, "--param", "collected=51"), 1, notice)
		require.True(t, strings.Contains(harness.ReadFile(t, path), notice), "the page lacks the notice")
	})
}

func TestInterruptRemovesTheTemporaryCluster(t *testing.T) {
	path, temporaryDirectory := filepath.Join(t.TempDir(), "file"), t.TempDir()
	program := harness.WriteProgram(t, `
def main():
    run_command(["sh", "-c", 'touch "$0"; exec tail -f "$0"', get_param("path")])
`)
	command := harness.NewCommand(harness.NewContext(t), "run", program, "--nodes", "3", "--json", "--param", "path="+path)
	command.Env = append(command.Env, "TMPDIR="+temporaryDirectory)
	// A terminal sends Ctrl-C to the whole foreground process group.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdout, stderr := startCommand(t, command)
	commandPID := strconv.Itoa(e2e.WaitForProcess(t, "tail", "-f", path))
	parentPID := strings.Fields(harness.ReadFile(t, "/proc/"+commandPID+"/stat"))[3]
	require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGINT))

	require.Equal(t, 1, waitForExitCode(command), stderr)
	require.Equal(t, "cancelled", harness.DecodeJSON[dapclient.Build](t, stdout.String()).State)
	require.NoDirExists(t, "/proc/"+commandPID)
	// The command's parent exits after the node, and is a zombie until init reaps it. The state is that
	// of the main thread, so the thread count must show that no other thread runs.
	if parentStatus, err := os.ReadFile("/proc/" + parentPID + "/status"); err == nil {
		require.Regexp(t, `(?s)\nState:\t[ZX] .*\nThreads:\t[01]\n`, string(parentStatus))
	} else {
		require.True(t, os.IsNotExist(err) || errors.Is(err, syscall.ESRCH), err)
	}
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

type buildListing struct {
	Build, Name, Owner, State, Coordinator string
	StoppedBy                              string `json:"stopped_by"`
}

func getBuildListing(t *testing.T, cluster *harness.Cluster) buildListing {
	builds := harness.DecodeJSON[struct{ Builds []buildListing }](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t)).Builds
	require.Len(t, builds, 1)
	return builds[0]
}

func TestLogsFollowAFailover(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "silent": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, 3, "--controllers", "3")
			build := cluster.SubmitProgram("def main():\n    for index in range(100000):\n        print(index)\n        sleep_ms(10)\n")
			command := cluster.NewCommand("logs", "--follow", build)
			stdout, stderr := startCommand(t, command)
			stdout.expectText(t, "] 20\n")
			coordinator := getBuildListing(t, cluster).Coordinator
			cluster.SendSignal(coordinator, signal)
			stdout.expectText(t, fmt.Sprintf("] %d\n", strings.Count(stdout.String(), "\n")+100))
			if signal == syscall.SIGSTOP {
				cluster.KillMember(coordinator)
			}
			cluster.RunAllstop("kill", build).RequireSuccess(t)
			require.Zero(t, waitForExitCode(command), stderr)
			for index, line := range strings.Split(strings.TrimSpace(stdout.String()), "\n") {
				require.True(t, strings.HasSuffix(line, "] "+strconv.Itoa(index)), "line %d is %q", index, line)
			}
		})
	}
}

func TestPauseInspectResumeAndKill(t *testing.T) {
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(idleProgram)
	cluster.WaitForLog(build, "ready")
	requireFailure(t, cluster.RunAllstop("inspect", build), 2, "allstop pause "+build)

	snapshot := cluster.RunAllstop("pause", build, "--json").RequireSuccess(t)
	if !harness.DecodeJSON[dapclient.Snapshot](t, snapshot).Complete {
		cluster.WaitForCompleteStop(build)
		snapshot = cluster.RunAllstop("pause", build, "--json").RequireSuccess(t)
	}
	require.Len(t, harness.DecodeJSON[dapclient.Snapshot](t, snapshot).Threads, 4)
	for _, command := range []string{"inspect", "pause", "refresh"} {
		require.Equal(t, snapshot, cluster.RunAllstop(command, build, "--json").RequireSuccess(t))
	}
	listing := getBuildListing(t, cluster)
	require.Equal(t, buildListing{build, "build.star", listing.Owner, "stopped", listing.Coordinator, listing.Owner}, listing)
	require.Contains(t, cluster.RunAllstop("ps").RequireSuccess(t), "stopped by "+listing.Owner+" for ")

	threads := cluster.RunAllstop("inspect", build, "threads", "server").RequireSuccess(t)
	require.Equal(t, 3, strings.Count(threads, `server\x1b[2J`))
	require.NotContains(t, threads, "main")
	require.Contains(t, cluster.RunAllstop("inspect", build).RequireSuccess(t), "main at build.star:8")
	requireFailure(t, cluster.RunAllstop("inspect", build, "threads", "colour=red"), 2, "unknown key")
	path := filepath.Join(t.TempDir(), "stop.html")
	cluster.RunAllstop("inspect", build, "--html", path).RequireSuccess(t)
	require.Contains(t, harness.ReadFile(t, path), "4 threads on")
	require.Contains(t, cluster.RunAllstop("__complete", "inspect", "").RequireSuccess(t), build+"\tbuild.star, stopped")

	cluster.RunAllstop("restart", build, "2").RequireSuccess(t)
	require.Equal(t, "running", harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("resume", build, "--json").RequireSuccess(t)).State)
	require.Equal(t, build+": cancelled\n", cluster.RunAllstop("kill", build).RequireSuccess(t))
	requireFailure(t, cluster.RunAllstop("wait", build), 1, "cancelled")
	requireFailure(t, cluster.RunAllstop("pause", build), 2, "has ended")
}

func TestClusterUpRefusesConflictingCounts(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { harness.RunAllstop(t, "cluster", "down", "--directory", directory).RequireSuccess(t) })
	harness.RunAllstop(t, "cluster", "up", "--directory", directory, "--nodes", "4", "--controllers", "1").RequireSuccess(t)
	requireFailure(t, harness.RunAllstop(t, "cluster", "up", "--directory", directory, "--nodes", "3"), 2, "cannot shrink")
	requireFailure(t, harness.RunAllstop(t, "cluster", "up", "--directory", directory, "--controllers", "3"), 2, "cannot change")
}
