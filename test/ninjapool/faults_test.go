//go:build linux

package ninjapool_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The client's link is so slow that the node of the first output dies before its download. That output is random, so an
// edge that has used the lost version must run again.
func TestLostOutputIsBuiltAgainWithItsDependents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\nbuild b: run a\n  script = ../b.tool\nbuild c: run b\n  script = cp b c\n",
		map[string]string{"a.tool": "head -c 120M /dev/urandom >a", "b.tool": "sha256sum <a >b"})
	running := p.startNinja("--config", cluster.WriteSlowConfig(8<<20))
	node := running.waitForLine(`a: it ran on (node-\d)`)[0]
	otherNode := running.waitForLine(`b: it ran on (node-\d)`)[0]
	cluster.KillMember(node)
	if otherNode != node {
		cluster.KillMember(otherNode)
	}
	require.Contains(t, running.requireExit(0), "a: it runs again, because its output was lost")
	require.Equal(t, fmt.Sprintf("%x  -\n", sha256.Sum256([]byte(p.readFile("out/a")))), p.readFile("out/c"))
	p.requireNoWork()
}

func TestBuildOutlivesItsPool(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool a\nbuild b: run a\n  script = ../b.tool\nbuild c: run b\n  script = cp b c\n",
		map[string]string{"a.tool": "echo a >a", "b.tool": `[ "$IS_CLIENT" ] || sleep 600; cat a a >b`})
	running := p.startNinja()
	running.waitForLine(`\[1/3\]`)
	cluster.StopMembers()
	require.Contains(t, running.requireExit(0), "The remaining edges run on this machine")
	require.Equal(t, "a\na\n", p.readFile("out/c"))
	p.requireNoWork()

	p.writeFile("out/a", "changed\n")
	result := p.runNinja()
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "the pool is unavailable")
}

func TestClientThatWaitsForItsPoolRepeatsAndResumesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	const manifest = "build a: run\n  script = %s\nbuild b: run a\n  script = touch b\n"
	files := map[string]string{"a.tool": `[ "$IS_CLIENT" ] || sleep 600; touch a`}
	projects, builds := map[string]*project{}, map[string]*runningBuild{}
	for name, script := range map[string]string{"stopped": "../a.tool", "debugged": "../a.tool", "local command": "echo >>starts; sleep 600"} {
		projects[name] = newProject(t, cluster, fmt.Sprintf(manifest, script), files)
		builds[name] = projects[name].startNinja()
		build := builds[name].waitForLine(`(b-\d+): started`)[0]
		builds[name].waitForLine("ninja explain")
		switch name {
		case "stopped":
			cluster.RunAllstop("pause", build).RequireSuccess(t)
		case "debugged":
			require.NoError(t, cluster.StartAdapter().BeginSession(harness.NewContext(t), "attach", dapclient.Object{"build": build, "config": cluster.ConfigPath}, nil))
		}
	}
	harness.WaitUntil(t, "the local command runs", func() bool { _, err := os.Stat(projects["local command"].getPath("out/starts")); return err == nil })
	cluster.StopMembers()
	for _, running := range builds {
		running.waitForLine("Waiting up to 2h0m0s for the cluster")
	}
	time.Sleep(40 * time.Second) // An idle client would have begun to finish alone.
	for name, running := range builds {
		harness.SignalProcess(t, running.command.Process, unix.SIGINT)
		require.NotContains(t, running.requireExit(130), "The remaining edges", name)
		require.NoFileExists(t, projects[name].getPath("out/a"), name)
	}
	require.Equal(t, "\n", projects["local command"].readFile("out/starts"))
}

func TestStragglerIsRepeated(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	manifest, inputs := "", ""
	for index := range 10 {
		manifest, inputs = manifest+fmt.Sprintf("build %d: run\n  script = ../quick.tool %[1]d\n", index), fmt.Sprint(inputs, " ", index)
	}
	// Each run hangs until the test kills its sleep.
	delay := fmt.Sprint("601.", os.Getpid())
	manifest += "build slow: run" + inputs + "\n  script = ../slow.tool\n"
	p := newProject(t, cluster, manifest, map[string]string{"quick.tool": "echo >$1", "slow.tool": "sleep " + delay + "; echo done >slow"})
	running := p.startNinja()
	firstPID := e2e.WaitForProcess(t, "sleep", delay)
	var laterPIDs []int
	harness.WaitUntil(t, "a second run starts", func() bool {
		laterPIDs = slices.DeleteFunc(e2e.ListProcesses("sleep", delay), func(pid int) bool { return pid == firstPID })
		return len(laterPIDs) > 0
	})
	require.NoError(t, unix.Kill(laterPIDs[0], unix.SIGKILL))
	require.Contains(t, running.requireExit(0), "slow: it is slow, so it also runs on another node")
	require.Equal(t, "done\n", p.readFile("out/slow"))
}

func TestRepeatedStragglerBypassesTheCache(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	delay := fmt.Sprint("602.", os.Getpid())
	p := newProject(t, cluster, "build slow: run\n  script = ../slow.tool\n", map[string]string{"slow.tool": "sleep " + delay + "; touch slow"})
	running := p.startNinja()
	require.NoError(t, unix.Kill(e2e.WaitForProcess(t, "sleep", delay), unix.SIGKILL))
	running.requireExit(0) // The cache now has the result, and Ninja's log a short duration.
	require.NoError(t, os.Remove(p.getPath("out/slow")))
	adapter := resumeFromBreakpoint(t, p)
	harness.WaitUntil(t, "two threads run the command", func() bool {
		require.Empty(t, adapter.TakeEvents("terminated"), "the second thread has taken the cached result")
		return len(e2e.ListProcesses("sleep", delay)) == 2
	})
}

// resumeFromBreakpoint debugs p until its first edge has stopped at a breakpoint, and resumes it.
func resumeFromBreakpoint(t *testing.T, p *project) *dapclient.Client {
	ctx, adapter, manifest := harness.NewContext(t), p.cluster.StartAdapter(), p.getPath("out/build.ninja")
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": manifest, "config": p.cluster.ConfigPath}, func() error {
		return adapter.SetBreakpoints(ctx, manifest, dap.SourceBreakpoint{Line: 3})
	}))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
	return adapter
}

func TestRepeatedStragglerHitsItsBreakpointOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	p := newProject(t, cluster, "build slow: run ../delay\n  script = ../slow.tool\n", map[string]string{"delay": "0", "slow.tool": "sleep $(cat ../delay); touch slow"})
	p.runNinja().RequireSuccess(t) // Ninja's log now has the expected duration.
	delay := fmt.Sprint("600.", os.Getpid())
	p.writeFile("delay", delay)
	require.NoError(t, os.Remove(p.getPath("out/slow"))) // A small rebuild would stay on the client.
	adapter := resumeFromBreakpoint(t, p)
	harness.WaitUntil(t, "two threads run the command", func() bool {
		require.Empty(t, adapter.TakeEvents("stopped"))
		return len(e2e.ListProcesses("sleep", delay)) == 2
	})
}

func TestCommandWithoutMemoryGetsMoreSlots(t *testing.T) {
	t.Parallel()
	const slotMemoryMiB = 200
	var machine unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&machine))
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", fmt.Sprint(machine.Totalram*uint64(machine.Unit)>>20/slotMemoryMiB))
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\n",
		map[string]string{"a.tool": `exec perl -e 'open R, "/dev/zero"; read R, $x, 300 << 20; sleep 2; open F, ">a"'`})
	require.Contains(t, p.requireRuns(map[string]string{"a": "node"}), "a: it runs again with 2 CPU slots")
}

func TestFullDiskOfANodeDoesNotFailAnEdge(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	cluster := harness.StartCluster(t, nodeCount, "--controllers", "1")
	cluster.StopMembers()
	for index := range nodeCount {
		directory := cluster.GetMember(fmt.Sprint("node-", index)).DataDirectory
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=128M,mode=755"); err != nil {
			t.Skipf("mounting a tmpfs needs privilege: %v", err)
		}
		t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	}
	cluster.StartMembers()
	// The command first outgrows its tmpfs. The file is deleted, but counts towards the limit.
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\n", map[string]string{
		"a.tool": `[ "$IS_CLIENT" ] || { while [ $(stat -f -c %b .) -gt 1000000000 ]; do fallocate -l 256M $(mktemp); sleep 0.05; done
exec 3>zeros; rm zeros; head -c 200M /dev/zero >&3; sleep 600; }; touch a`,
	})
	require.Contains(t, p.requireRuns(map[string]string{"a": "client"}), "the node's disk is nearly full")
}

func TestLargeGraphHitsNoLimit(t *testing.T) {
	t.Parallel()
	const edgeCount, inputCount = 110_000, 100_000
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	var manifest, inputs strings.Builder
	// All edges are in the plan, and restat then removes them.
	manifest.WriteString("rule collect\n  command = ../a.tool\nbuild stamp: run ../source\n  script = test -e stamp || touch stamp\n  restat = 1\n")
	for index := range edgeCount {
		name := fmt.Sprintf("%d/%0132d", index%100, index)
		fmt.Fprintf(&manifest, "build %s: run stamp\n  script = exit 1\n  generator = 1\n", name)
		if index < inputCount {
			inputs.WriteString(" " + name)
		}
	}
	p := newProject(t, cluster, manifest.String()+"build a: collect"+inputs.String()+"\n", map[string]string{"a.tool": "echo done >a", "out/stamp": ""})
	for index := range edgeCount {
		p.writeFile(fmt.Sprintf("out/%d/%0132d", index%100, index), "")
	}
	p.writeFile("source", "")
	result := harness.RunCommand(t, p.newCommand("ninja", "-C", p.getPath("out")))
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "b-1: succeeded")
	require.Equal(t, "done\n", p.readFile("out/a"))
}
