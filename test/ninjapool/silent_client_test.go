//go:build linux

package ninjapool_test

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

// gatedManifest compiles on the pool once gateEdge has ended.
const gatedManifest = gateEdge + "build a: run gate\n  script = ../a.tool\n"

func (b *runningBuild) waitForGate() (build string) {
	build = b.waitForLine(`(b-\d+): started`)[0]
	b.waitForLine("gate: it runs on this machine")
	return build
}

func TestSuspendedClientHoldsNoSlot(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "role=shared"}, nil, nil})
	const directoryCount = 1000
	files := map[string]string{"a.tool": fmt.Sprintf("for index in $(seq %d); do cat ../$index/file; sleep 0.2; done", directoryCount)}
	for index := range directoryCount {
		files[fmt.Sprint(index+1, "/file")] = ""
	}
	first := newProject(t, pool.Client, "build a: run\n  script = ../a.tool a\nbuild b: run\n  script = ../a.tool b\n", files)
	suspended := first.startNinja("--label", "role=shared", "--workspace", first.directory).command
	defer func() {
		_ = suspended.Process.Kill() // Wait reports only that.
		_ = suspended.Wait()
	}()
	harness.WaitUntil(t, "both slots are in use", func() bool {
		return pool.Nodes[0].ReadMetric("allstop_file_queries_total") > 10 && pool.Nodes[0].ReadMetric("allstop_node_slots_free") == 0
	})
	harness.SignalProcess(t, suspended.Process, syscall.SIGSTOP)
	second := newProject(t, pool.Client, "build a: run\n  script = ../a.tool\n", map[string]string{"a.tool": "touch a"})
	second.requireRuns(map[string]string{"a": "node"}, "--label", "role=shared")
}

func TestCutOffClientFinishesAloneAndItsBuildIsKilled(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	p := newProject(t, pool.Client, "build first: run\n  script = touch first\nbuild a: run first\n  script = ../a.tool\n",
		map[string]string{"a.tool": `[ "$IS_CLIENT" ] || sleep 600; touch a`})
	running := p.startNinja()
	build := running.waitForLine(`(b-\d+): started`)[0]
	running.waitForLine(`\[1/2\]`)
	pool.Network.CutTraffic("client", "controller-*")
	require.Contains(t, running.requireExit(0), "The remaining edges run on this machine")
	pool.Network.HealFaults()
	require.Equal(t, "killed by operator, whose client has exited", pool.Client.WaitForBuild(build).Error)
}

func TestClientReachesItsCoordinatorThroughAnotherController(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	p := newProject(t, pool.Client, gatedManifest, map[string]string{"a.tool": `echo "$IS_CLIENT" >a`})
	running := p.startNinja()
	pool.Network.CutTraffic("client", pool.GetCoordinator(running.waitForGate()).Name)
	p.writeFile("open", "")
	output := running.requireExit(0)
	require.Equal(t, "\n", p.readFile("out/a"), output)
	require.Contains(t, output, "succeeded after")
}

// shutDownSockets ends the TCP connections of a child process.
func shutDownSockets(t *testing.T, pid int) {
	handle, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(handle)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	require.NoError(t, err)
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name()) // All names are numbers.
		descriptor, err := unix.PidfdGetfd(handle, number, 0)
		if err != nil {
			t.Skipf("this host does not lend the descriptors of a child: %v", err)
		}
		if protocol, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PROTOCOL); err == nil && protocol == unix.IPPROTO_TCP {
			_ = unix.Shutdown(descriptor, unix.SHUT_RDWR) // The socket may not be connected.
		}
		require.NoError(t, unix.Close(descriptor))
	}
}

func TestClientThatLosesItsConnectionsWhileSuspendedKeepsItsBuild(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, gatedManifest, map[string]string{"a.tool": `echo "$IS_CLIENT" >a`})
	running := p.startNinja()
	running.waitForGate()
	harness.SignalProcess(t, running.command.Process, syscall.SIGSTOP)
	shutDownSockets(t, running.command.Process.Pid)
	startTime := time.Now()
	harness.WaitUntil(t, "the timeout for a lost client has passed", func() bool { return time.Since(startTime) > 35*time.Second })
	harness.SignalProcess(t, running.command.Process, syscall.SIGCONT)
	p.writeFile("open", "")
	output := running.requireExit(0)
	require.Equal(t, "\n", p.readFile("out/a"), output)
}
