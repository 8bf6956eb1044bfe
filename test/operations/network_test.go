//go:build linux

package operations_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// startLinkLoad starts a build in which threads on n0 and n1 exchange numbered messages and artifacts.
func (p *pool) startLinkLoad() load {
	program := strings.Replace(loadProgram, "def main():", "def coordinate():", 1) + `
PLACEMENTS = [{"name": "n1"}] * 2
def main(): return join_thread(spawn_thread(coordinate, labels = {"name": "n0"}))
`
	l := load{p, p.submitProgram(program)}
	l.waitForProgress()
	return l
}

func TestMessagesArriveOnceAcrossConnectionResets(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3, hasProxies: true})
	load := p.startLinkLoad()
	resetCount := 0
	for index := range 12 {
		// One direction of each connection delivers, and the other loses the acknowledgements.
		for _, node := range p.nodes {
			node.proxy.DropTraffic(index%2 == 0, index%2 == 1)
		}
		time.Sleep(50 * time.Millisecond)
		for _, node := range p.nodes {
			resetCount += node.proxy.ResetConnections()
			node.proxy.DropTraffic(false, false)
		}
		load.waitForProgress()
	}
	load.finishLoad()
	require.GreaterOrEqual(t, resetCount, 12)
	require.Zero(t, sumMetric(p.nodes, "allstop_node_shards_recovered_total"))
}

func TestLinkFailureBetweenTwoNodesIsBypassed(t *testing.T) {
	for name, isTwoWay := range map[string]bool{"one way": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			p := startPool(t, poolOptions{nodeCount: 3, hasProxies: true})
			first, second := p.nodes[0], p.nodes[1]
			first.proxy.SetClientFilter(newSocketFilter(second.command.Process.Pid))
			second.proxy.SetClientFilter(newSocketFilter(first.command.Process.Pid))
			load := p.startLinkLoad()
			const bypassSeries = "allstop_mesh_bypassed_frames_total"
			bypassedCount := first.readMetric(bypassSeries) // Frames also bypass a link that is being dialled.

			// Nothing that the first sends reaches the second, whichever of them has dialled.
			second.proxy.DropTraffic(true, isTwoWay)
			first.proxy.DropTraffic(isTwoWay, true)
			harness.WaitUntil(t, "the first node bypasses its direct link", func() bool {
				return first.readMetric(bypassSeries) > bypassedCount
			})
			load.waitForProgress()
			p.runClient("pause", load.build)
			require.NotContains(t, p.runClient("inspect", load.build, "--json"), `"lost"`)
			p.runClient("resume", load.build)
			load.finishLoad()
			require.Zero(t, sumMetric(p.nodes, "allstop_node_shards_recovered_total"))
		})
	}
}

// newSocketFilter returns a function that reports whether a local TCP address belongs to one of the processes pids.
func newSocketFilter(pids ...int) func(net.Addr) bool {
	return func(address net.Addr) bool {
		const localAddressColumn, inodeColumn = 1, 9
		var sockets []string
		for _, pid := range pids {
			descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
			for _, descriptor := range descriptors {
				target, _ := os.Readlink(descriptor)
				sockets = append(sockets, target)
			}
		}
		table, _ := os.ReadFile("/proc/net/tcp")
		portSuffix := fmt.Sprintf(":%04X", address.(*net.TCPAddr).Port)
		for line := range strings.Lines(string(table)) {
			columns := strings.Fields(line)
			if strings.HasSuffix(columns[localAddressColumn], portSuffix) && slices.Contains(sockets, "socket:["+columns[inodeColumn]+"]") {
				return true
			}
		}
		return false
	}
}
