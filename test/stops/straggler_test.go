package stops_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A FIFO in the place of the build's pin log stands in for a stalled disk.
func TestStopIsCompleteDuringAStalledWrite(t *testing.T) {
	cluster := harness.StartCluster(t, 6)
	s := e2e.LaunchProgram(t, cluster, `
def write():
    write_artifact("content")
def main():
    threads = [spawn_thread(write) for _ in range(6)]  # break
    sleep_ms(500)
    breakpoint()
    return len([join_thread(thread, check = False) for thread in threads])
`, nil)
	require.NoError(t, s.CallAdapter(s.Context, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil))
	stopped := s.RequireStop()
	var paths []string
	for _, member := range cluster.ListMembers() {
		// The replicas of the workspace have the file already.
		path := filepath.Join(member.DataDirectory, "artifacts", "pins", "1")
		if member.Role == "node" && syscall.Mkfifo(path, 0o600) == nil {
			paths = append(paths, path)
		}
	}
	require.NotEmpty(t, paths)
	s.ResumeBuild(stopped.ThreadId)
	// An overloaded host can make a stop partial, and a write that delayed the report would make every one so.
	stopped = s.RequireStop()
	for attempt := 0; !stopped.Complete && attempt < 20; attempt++ {
		s.ResumeBuild(1)
		require.NoError(t, s.CallAdapter(s.Context, "pause", dapclient.Object{"threadId": 1}, nil))
		stopped = s.RequireStop()
	}
	require.True(t, stopped.Complete)
	require.EqualValues(t, 1, stopped.Revision)
	expected := s.RequireSnapshot()
	require.Greater(t, len(expected.Threads), 1, "no write has stalled")

	for _, path := range paths {
		reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		defer reader.Close()
		harness.WaitUntil(t, "the node has ended its write and closed the FIFO", func() bool {
			require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Second)))
			_, err := io.ReadAll(reader)
			return err == nil
		})
	}
	for _, thread := range expected.Threads {
		if thread.Activity == "artifact" {
			// The node refuses an expression in a thread that has gone on to its end.
			frames, err := s.GetStack(s.Context, thread.ID)
			require.NoError(t, err)
			_, err = s.EvaluateExpression(s.Context, frames[0].Id, "1")
			require.NoError(t, err)
		}
	}
	cluster.RunAllstop("refresh", expected.Build).RequireSuccess(t)
	require.Equal(t, expected, s.RequireSnapshot())
	require.NoError(t, s.CallAdapter(s.Context, "disconnect", dapclient.Object{"terminateDebuggee": false}, nil))
	e2e.RequireResult(t, "6", cluster.WaitForBuild(expected.Build))
}

// stalledStartProgram runs two threads on one node. The test takes a lease on the producer's program, which blocks
// the next execve of it. That command then neither starts nor confirms a freeze.
const stalledStartProgram = `
def wait():
    if get_param("stalled") == "command":
        run_command(["sh", "-c", 'echo > "$0/started"; sleep 1000', get_param("directory")])
    receive_message()

def produce(parent):
    argv = [get_param("directory") + "/program"]
    send_message(parent, run_command(argv, outputs = ["output"]).outputs["output"])
    if receive_message() == "command":
        run_command(argv)

def main():
    directory = get_param("directory")
    spawn_thread(wait, labels = {"os": "windows"})
    if get_param("stalled") == "command":
        wait_for_file(directory + "/started")
    producer = spawn_thread(produce, get_current_thread(), labels = {"os": "windows"})
    spawn_thread(use_output, producer, receive_message(), labels = {"os": "macos"})

def use_output(producer, output):
    print("produced")
    wait_for_file(get_param("directory") + "/stalled")
    send_message(producer, get_param("stalled"))
    read_artifact(output)
` + e2e.WaitForFileFunction

func TestUnconfirmedCommandMarksOnlyItsThread(t *testing.T) {
	t.Parallel()
	cluster, build, directory := startStalledProgram(t, "command")
	e2e.CreateFile(t, filepath.Join(directory, "stalled"))
	waitForStop(t, cluster, build, func(snapshot dapclient.Snapshot) bool {
		states := map[string]string{} // A late node's threads may be missing.
		for _, thread := range snapshot.Threads {
			states[thread.Name] = thread.State
		}
		return states["produce"] == "unconfirmed" && states["wait"] == "stopped"
	})
}

func TestUnconfirmedRegenerationMakesStopIncomplete(t *testing.T) {
	t.Parallel()
	cluster, build, directory := startStalledProgram(t, "regeneration")
	for _, member := range cluster.ListMembers() {
		harness.RemoveArtifacts(t, member.DataDirectory, "content")
	}
	e2e.CreateFile(t, filepath.Join(directory, "stalled"))
	waitForStop(t, cluster, build, func(snapshot dapclient.Snapshot) bool { return !snapshot.Complete })
}

// startStalledProgram returns once the program has a lease.
func startStalledProgram(t *testing.T, stalled string) (cluster *harness.Cluster, build, directory string) {
	cluster, directory = harness.StartCluster(t, 4, "--slots", "2"), t.TempDir()
	path := filepath.Join(directory, "program")
	// A child of this process could inherit a descriptor that writes the program, and so prevent its execution.
	harness.RunCommand(t, exec.Command("sh", "-c", `printf '#!/bin/sh\necho content > output\n' > "$0"; chmod +x "$0"`, path)).RequireSuccess(t)
	build = cluster.SubmitProgram(stalledStartProgram, "directory="+directory, "stalled="+stalled)
	cluster.WaitForLog(build, "produced")
	program, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, program.Close()) })
	_, err = unix.FcntlInt(program.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	return cluster, build, directory
}

// waitForStop pauses and resumes the build until a stop matches.
func waitForStop(t *testing.T, cluster *harness.Cluster, build string, matches func(dapclient.Snapshot) bool) {
	harness.WaitUntil(t, "a stop shows the stalled command", func() bool {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		defer func() { cluster.RunAllstop("resume", build).RequireSuccess(t) }()
		return matches(cluster.InspectBuild(build))
	})
}
