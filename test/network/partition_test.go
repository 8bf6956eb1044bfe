//go:build linux

package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/test/harness"
	"allstop/test/harness/testnet"
)

// parallelPoolCount exceeds the processors of a small machine, because a pool mostly waits for timeouts.
const parallelPoolCount = 4

// cut drops packets between the selected member and its peers.
type cut func(network *testnet.Network, member, peers string)

func cutBothWays(network *testnet.Network, member, peers string) { network.CutTraffic(member, peers) }
func cutOutgoing(network *testnet.Network, member, peers string) { network.CutOneWay(member, peers) }
func cutIncoming(network *testnet.Network, member, peers string) { network.CutOneWay(peers, member) }
func blockDials(network *testnet.Network, member, peers string)  { network.BlockDials(peers, member) }

var cuts = map[string]cut{"both ways": cutBothWays, "outgoing": cutOutgoing, "incoming": cutIncoming}

// roles names members of a pool at the time of the cut.
type roles struct{ coordinator, leader string }

type partition struct {
	name string
	cut  cut
	// selectHosts returns testnet selectors.
	selectHosts func(roles) (member, peers string)
}

// listDirections returns a partition for each of cuts.
func listDirections(name string, selectHosts func(roles) (member, peers string)) (partitions []partition) {
	for direction, cut := range cuts {
		partitions = append(partitions, partition{name + "/" + direction, cut, selectHosts})
	}
	return partitions
}

func TestBuildsEndBesidePartialPartition(t *testing.T) {
	partitions := slices.Concat(
		listDirections("node without nodes", func(roles) (string, string) { return "node-1", "node-*" }),
		listDirections("node without the coordinator", func(r roles) (string, string) { return "node-1", r.coordinator }),
		listDirections("node with only the coordinator", func(r roles) (string, string) { return "node-1", "controller-* !" + r.coordinator }),
		listDirections("coordinator without nodes", func(r roles) (string, string) { return r.coordinator, "node-*" }),
		listDirections("coordinator without controllers", func(r roles) (string, string) { return r.coordinator, "controller-*" }),
		[]partition{
			{"node that cannot be dialled", blockDials, func(roles) (string, string) { return "node-1", "*" }},
			{"coordinator that cannot be dialled", blockDials, func(r roles) (string, string) { return r.coordinator, "*" }},
			{"leader without nodes", cutBothWays, func(r roles) (string, string) { return r.leader, "node-*" }},
			{"leader without controllers", cutBothWays, func(r roles) (string, string) { return r.leader, "controller-*" }},
			{"first controller without nodes", cutBothWays, func(roles) (string, string) { return "controller-0", "node-*" }},
		})
	var group errgroup.Group
	group.SetLimit(parallelPoolCount)
	for _, p := range partitions {
		group.Go(func() error {
			t.Run(p.name, p.checkProgress)
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// checkProgress requires that a running build and a new one succeed while the partition lasts, and that
// all members are healthy again after it.
func (p partition) checkProgress(t *testing.T) {
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	leader := findLeader(t, pool)
	running := submitRing(t, pool, "running", 12)
	member, peers := p.selectHosts(roles{coordinator: pool.GetCoordinator(running.build).Name, leader: leader})
	running.waitUntilRunningEverywhere()
	p.cut(pool.Network, member, peers)
	start := time.Now()
	running.requireSuccess()
	t.Logf("the running build succeeded %.1f s after the cut between %s and %s", time.Since(start).Seconds(), member, peers)
	start = time.Now()
	submitRing(t, pool, "new", 2).requireSuccess()
	t.Logf("a new build took %.1f s", time.Since(start).Seconds())
	require.Positive(t, pool.Network.GetDropCount())
	pool.Network.HealFaults()
	pool.WaitUntilHealthy()
}

func findLeader(t *testing.T, pool *harness.Pool) (name string) {
	type listing struct{ Controllers []struct{ Name, Role string } }
	harness.WaitUntil(t, "a controller is the leader", func() bool {
		for _, controller := range harness.DecodeJSON[listing](t, pool.Client.RunAllstop("controllers", "--json").RequireSuccess(t)).Controllers {
			if controller.Role == "leader" {
				name = controller.Name
			}
		}
		return name != ""
	})
	return name
}
