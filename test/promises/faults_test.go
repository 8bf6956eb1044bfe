package promises

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/promises/probe"
)

// TestFaultsUnderLoad runs the workload of the fleet program, with one failure in each held stop.
func TestFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 6)
	var paused string
	p := probe.Probe{
		Binary: harness.GetBinary(), ConfigPath: cluster.ConfigPath, WorkerCount: 120, RoundCount: 24,
		HoldInterval: 2 * time.Second, HoldDuration: 6 * time.Second, OnViolation: func(text string) { t.Error(text) },
	}
	p.OnHold = func(snapshot dapclient.Snapshot, coordinator string) {
		switch p.Counts.Holds {
		case 1:
			cluster.KillMember(findThread(snapshot, "main").Node)
		case 2:
			cluster.KillMember(coordinator)
			require.NoError(t, os.RemoveAll(cluster.GetMember(coordinator).DataDirectory))
		case 3:
			cluster.StartMembers()
			paused = findThread(snapshot, "main").Node
			cluster.SendSignal(paused, syscall.SIGSTOP)
		case 4:
			cluster.SendSignal(paused, syscall.SIGCONT)
			p.HoldDuration, p.HoldInterval = time.Second, time.Hour
		}
	}
	for p.Counts.Holds < 3 {
		require.NoError(t, p.RunBuild(harness.NewContext(t)))
	}
	t.Logf("%+v", p.Counts)
	assert.NotZero(t, p.Counts.PendingMessages)
	assert.NotZero(t, p.Counts.Revisions)
}

func TestPartialStop(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 5)
	d := launchProgram(t, cluster, `
def echo(parent):
    send_message(parent, "ready")
    return [receive_message() for _ in range(3)]
def main():
    threads = [spawn_thread(echo, get_current_thread(), name = "echo-%d" % index) for index in range(20)]
    [receive_message() for _ in threads]
    [send_message(thread, 1) for thread in threads]
    [send_message(thread, 2) for thread in threads]
    [send_message(thread, 3) for thread in threads]
    return list(set([tuple(join_thread(thread)) for thread in threads]))
`, dap.SourceBreakpoint{Line: 9})
	stopped, _ := d.requireStop("breakpoint", 9)
	before := d.readSnapshot()
	var faultTarget string
	for _, thread := range before.Threads {
		if thread.Node != findThread(before, "main").Node {
			faultTarget = thread.Node
		}
	}
	cluster.SendSignal(faultTarget, syscall.SIGSTOP)
	start := time.Now()
	revision := d.readEvent("allstop/revision")
	assert.Less(t, time.Since(start), 5*time.Second)
	assert.Equal(t, []any{float64(before.Epoch), float64(before.Revision + 1)}, []any{revision["epoch"], revision["revision"]})
	assert.Empty(t, d.TakeEvents("stopped"), "a revision repeated the stopped event")

	assertPartial := func() {
		snapshot := d.readSnapshot()
		var body dap.ThreadsResponseBody
		require.NoError(t, d.CallAdapter(d.ctx, "threads", nil, &body))
		require.Equal(t, []any{false, 21, 21}, []any{snapshot.Complete, len(snapshot.Threads), len(body.Threads)})
		for index, thread := range snapshot.Threads {
			assert.Equal(t, thread.ID, body.Threads[index].Id)
			if thread.State == "stopped" {
				frames, err := d.GetStack(d.ctx, thread.ID)
				assert.Equal(t, []any{nil, len(thread.Frames), thread.Name}, []any{err, len(frames), body.Threads[index].Name})
				assert.NotEqual(t, faultTarget, thread.Node)
			} else {
				assert.Regexp(t, `^\[(unconfirmed|unreachable|lost)\].*`+thread.Name, body.Threads[index].Name)
			}
		}
	}
	assertPartial()
	d.sendRequest("next", object{"threadId": stopped.ThreadId})
	stopped, _ = d.requireStop("step", 10)
	assert.False(t, stopped.Complete)
	assertPartial()
	cluster.SendSignal(faultTarget, syscall.SIGKILL)
	requireResult(t, d.requireEnd(stopped.ThreadId, 0), "[[1, 2, 3]]")
}

func TestLateConfirmation(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram("def work(): print('ready'); receive_message()\ndef main(): join_thread(spawn_thread(work, labels = {'os': 'macos'}))\n")
	cluster.WaitForLog(build, "ready")
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	partial := inspectBuild(t, cluster, build)
	cluster.SendSignal("node-3", syscall.SIGCONT)
	assert.False(t, partial.Complete)
	assert.Contains(t, []string{"unconfirmed", "unreachable"}, findThread(partial, "work").State)
	time.Sleep(500 * time.Millisecond)
	assert.NotEqual(t, "stopped", findThread(inspectBuild(t, cluster, build), "work").State)
	harness.WaitUntil(t, "refresh completes the snapshot", func() bool {
		cluster.RunAllstop("refresh", build).RequireSuccess(t)
		return inspectBuild(t, cluster, build).Complete
	})
	complete := inspectBuild(t, cluster, build)
	assert.Equal(t, partial.Epoch, complete.Epoch)
	assert.Greater(t, complete.Revision, partial.Revision)
}

// corruptFiles inverts the middle byte, and every 500th around it, of each file under directory that has at least minSize bytes.
func corruptFiles(directory string, minSize int) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) < minSize {
			return err
		}
		for index := len(content) / 2 % 500; index < len(content); index += 500 {
			content[index] ^= 0xff
		}
		if err := os.Remove(path); err != nil {
			return err
		}
		return os.WriteFile(path, content, 0o600)
	})
}

// TestDamagedDisk damages the data directory of the only node with a label, during a build that needs it.
func TestDamagedDisk(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(string) error{
		"wiped":            os.RemoveAll,
		"corrupt content":  func(directory string) error { return corruptFiles(directory, 5000) },
		"corrupt metadata": func(directory string) error { return corruptFiles(directory, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 4, "--controllers", "1")
			gate := filepath.Join(t.TempDir(), "gate")
			build := cluster.SubmitProgram(`
def produce():
    random = run_command(["sh", "-c", "head -c 9000 /dev/urandom > a; head -c 9000 /dev/urandom > b; seq 9000 > c"], outputs = ["a", "b", "c"]).outputs
    return [sync_artifact(random["a"]), sync_artifact(write_artifact("s" * 9000)), write_artifact("f" * 9000), random["b"]]
def verify(artifacts):
    contents = [read_artifact(artifact, check = False) for artifact in artifacts]
    return [content and compute_sha256(content) == artifact.digest for artifact, content in zip(artifacts, contents)]
def main():
    artifacts = join_thread(spawn_thread(produce, labels = {"os": "macos"}))
    print("ready")
    run_command(["sh", "-c", "until test -e %s; do sleep 0.05; done" % get_param("gate")])
    return join_thread(spawn_thread(verify, artifacts, labels = {"os": "macos"}))
`, "gate="+gate)
			cluster.WaitForLog(build, "ready")
			cluster.KillMember("node-3")
			content := strings.Repeat("s", 9000)
			digest := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
			assert.Equal(t, content, downloadArtifact(t, cluster, digest))
			require.NoError(t, damage(cluster.GetMember("node-3").DataDirectory))
			cluster.StartMembers()
			require.NoError(t, os.WriteFile(gate, nil, 0o644))
			ended := cluster.WaitForBuild(build)
			assert.Regexp(t, `^\[true,true,true,(true|null)\]$`, string(ended.Result), ended.Error)

			cluster.StopMembers()
			assert.Equal(t, 3, cluster.RunAllstop("ps").ExitCode)
			cluster.StartMembers()
			assert.Equal(t, ended, cluster.WaitForBuild(build))
			assert.Equal(t, content, downloadArtifact(t, cluster, digest))
			assert.Regexp(t, `^.*ready\n$`, cluster.RunAllstop("logs", build).RequireSuccess(t))
		})
	}
}

// TestDamagedCoordinator follows a log while the build's coordinator dies and returns with a corrupt disk.
func TestDamagedCoordinator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	gate := filepath.Join(t.TempDir(), "gate")
	build := cluster.SubmitProgram(`
def count(index):
    for line in range(100000):
        print(index, line)
        if receive_message(timeout_ms = 5):
            return line + 1
def main():
    threads = [spawn_thread(count, index) for index in range(8)]
    run_command(["sh", "-c", "until test -e %s; do sleep 0.05; done" % get_param("gate")])
    [send_message(thread, True) for thread in threads]
    return [join_thread(thread) for thread in threads]
`, "gate="+gate)
	var followed strings.Builder
	follower := cluster.NewCommand("logs", build, "--follow")
	follower.Stdout = &followed
	require.NoError(t, follower.Start())
	cluster.WaitForLog(build, "7 50\n")
	coordinator := harness.DecodeJSON[map[string][]object](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t))["builds"][0]["coordinator"].(string)
	cluster.KillMember(coordinator)
	cluster.WaitForLog(build, "7 300\n")
	require.NoError(t, corruptFiles(cluster.GetMember(coordinator).DataDirectory, 1))
	cluster.StartMembers()
	require.NoError(t, os.WriteFile(gate, nil, 0o644))
	lineCounts := harness.DecodeJSON[[]int](t, cluster.WaitForBuild(build).Result)
	require.NoError(t, follower.Wait())
	for _, log := range []string{followed.String(), cluster.RunAllstop("logs", build).RequireSuccess(t)} {
		counts := make([]int, len(lineCounts))
		for line := range strings.Lines(log) {
			var index, number int
			_, err := fmt.Sscan(line[strings.Index(line, "]")+1:], &index, &number)
			require.Equal(t, []any{nil, counts[index]}, []any{err, number}, line)
			counts[index]++
		}
		assert.Equal(t, lineCounts, counts)
	}
}
