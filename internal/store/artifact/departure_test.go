package artifact

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership/membershiptest"
)

func (n *testNode) backUpContent(content []byte) *pb.ArtifactRef {
	ref := n.putContent(content)
	require.NoError(n.cluster.t, n.BackUpArtifact(n.cluster.ctx, testBuild, ref))
	return ref
}

func (c *testCluster) listNodesWithFile(ref *pb.ArtifactRef) []*testNode {
	statuses := testView{cluster: c}.ListNodes()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool {
		return statuses[n.index].Health == pb.NodeHealth_NODE_HEALTH_DEAD || !n.hasIntactFile(ref)
	})
}

func (c *testCluster) requireTolerance(refs []*pb.ArtifactRef) {
	c.t.Helper()
	for _, ref := range refs {
		holders := c.listNodesWithFile(ref)
		for _, group := range membershiptest.ListToleratedFailures(testView{cluster: c}.ListNodes()) {
			require.True(c.t, slices.ContainsFunc(holders, func(n *testNode) bool { return !slices.Contains(group, n.index) }),
				"the loss of the nodes %v takes all %d copies of an artifact of %s", group, len(holders), ref.GetNode())
		}
	}
}

// startGeneratedPool returns a random pool, with a read, a synced and a backed-up artifact of each node.
func startGeneratedPool(t *testing.T, random *rand.Rand) (*testCluster, []*pb.ArtifactRef) {
	c := startCluster(t, 6+random.IntN(3))
	for _, n := range c.nodes {
		n.updateStatus(func(status *pb.NodeStatus) { membershiptest.DrawStatus(random, status) })
	}
	var refs []*pb.ArtifactRef
	for index, n := range c.nodes {
		reader, content := c.nodes[(index+1)%len(c.nodes)], fmt.Append(nil, "read", index)
		read := n.putContent(content)
		reader.requireContent(read, content)
		require.NoError(t, reader.RetainArtifact(c.ctx, testBuild, read))
		refs = append(refs, read, n.syncContent(fmt.Append(nil, "synced", index)), n.backUpContent(fmt.Append(nil, "output", index)))
	}
	return c, refs
}

// Only the node that is drained runs repair, so only the copies exist that a call has waited for.
func TestCopiesOfGeneratedPoolsSurviveEveryToleratedFailure(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c, refs := startGeneratedPool(t, random)
			c.requireTolerance(refs)

			drained := c.nodes[random.IntN(len(c.nodes))]
			refs = slices.DeleteFunc(refs, func(ref *pb.ArtifactRef) bool { return !drained.hasIntactFile(ref) })
			drained.startDraining()
			drained.repairUntilDrained()
			drained.crashNode()
			c.requireTolerance(refs)
		})
	}
}

// Only the leaving nodes run repair. With an odd seed they exit right after their last copies, as at their timeout.
func TestCopiesOfGeneratedPoolsSurviveDepartures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			c, refs := startGeneratedPool(t, random)
			var leaving []*testNode
			var departures []*Departure
			for _, index := range membershiptest.DrawLeavingNodes(random, testView{cluster: c}.ListNodes()) {
				leaving, departures = append(leaving, c.nodes[index]), append(departures, c.nodes[index].BeginDeparture())
			}
			require.NotEmpty(t, leaving)
			isComplete := seed%2 == 0
			for index, n := range leaving {
				// The view does not show the later departures yet, and may never show an incomplete one.
				if isComplete || random.IntN(2) == 0 {
					n.updateStatus(membershiptest.MarkAsLeaving)
				}
				require.NoError(t, departures[index].SendCopies(c.ctx))
			}
			handedOver := slices.DeleteFunc(slices.Clone(refs), func(ref *pb.ArtifactRef) bool {
				return !isComplete || !slices.ContainsFunc(leaving, func(n *testNode) bool { return n.hasIntactFile(ref) })
			})
			for _, n := range leaving {
				if isComplete {
					n.repairUntilDrained()
				}
				n.crashNode()
			}
			for _, ref := range refs {
				require.NotEmpty(t, c.listNodesWithFile(ref), "no copy of an artifact of %s is left", ref.GetNode())
			}
			c.requireTolerance(handedOver)
		})
	}
}

// No view shows the departures, and no repair runs.
func TestNodesThatLeaveTogetherGiveAwayTheirLastCopies(t *testing.T) {
	t.Parallel()
	for name, storeContent := range map[string]func(*testNode, []byte) *pb.ArtifactRef{"synced": (*testNode).syncContent, "output": (*testNode).backUpContent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 8)
			ref, unsynced := storeContent(c.nodes[0], []byte("content")), c.nodes[0].putContent([]byte("unsynced"))
			leaving := c.listNodesWithFile(ref)
			var departures []*Departure
			for _, n := range leaving {
				departures = append(departures, n.BeginDeparture())
			}
			for _, departure := range departures {
				require.NoError(t, departure.SendCopies(c.ctx))
			}
			for _, n := range leaving {
				n.crashNode()
			}
			require.NotEmpty(t, c.listNodesWithFile(ref))
			require.Empty(t, c.listNodesWithFile(unsynced))
		})
	}
}

func TestDepartureReplacesTheDamagedCopyOfTheOnlyHolderThatStays(t *testing.T) {
	t.Parallel()
	for name, storeContent := range map[string]func(*testNode, []byte) *pb.ArtifactRef{"synced": (*testNode).syncContent, "output": (*testNode).backUpContent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			leaving, staying := c.nodes[0], c.nodes[1]
			ref := storeContent(leaving, []byte("content"))
			staying.corruptSector(ref)
			require.NoError(t, leaving.BeginDeparture().SendCopies(c.ctx))
			require.True(t, staying.hasIntactFile(ref))
		})
	}
}

func TestDepartureReadsNoCopyThatTwoStayingNodesHave(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref := c.nodes[0].syncContent([]byte("content"))
	c.waitUntil("all nodes have a durable copy", func() bool {
		c.nodes[0].repairer.repairReplicas(c.ctx)
		return len(c.listHolders(ref, testBuild)) == len(c.nodes)
	})
	// A read would find the damage.
	c.nodes[1].corruptSector(ref)
	c.nodes[2].corruptSector(ref)
	require.NoError(t, c.nodes[0].BeginDeparture().SendCopies(c.ctx))
	require.Equal(t, c.nodes[:1], c.listNodesWithFile(ref))
}

func TestDepartureSendsACopyAgainIfItsHolderFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leaving := c.nodes[0]
	ref := leaving.persistLocally([]byte("content"))
	departure := leaving.BeginDeparture()
	require.NoError(t, departure.SendCopies(c.ctx))
	holders := c.listNodesWithFile(ref)
	require.Len(t, holders, 2)
	holders[1].crashNode()

	endedContext, cancel := context.WithCancel(c.ctx)
	cancel()
	require.ErrorContains(t, departure.SendCopies(endedContext), "last copies of 1 synced")
	require.NoError(t, departure.SendCopies(c.ctx))
	require.Len(t, c.listNodesWithFile(ref), 2)
	require.NoError(t, departure.SendCopies(endedContext))
}

// corruptSector is corruptFile without a change of the file's metadata.
func (n *testNode) corruptSector(ref *pb.ArtifactRef) {
	info, err := os.Stat(n.getPath(ref))
	require.NoError(n.cluster.t, err)
	n.corruptFile(ref)
	require.NoError(n.cluster.t, os.Chtimes(n.getPath(ref), info.ModTime(), info.ModTime()))
}

func TestDepartureReportsALastCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.nodes[0].persistLocally([]byte("content"))
	c.nodes[1].freeSize.Store(0)
	require.ErrorContains(t, c.nodes[0].BeginDeparture().SendCopies(c.ctx), "last copies of 1 synced")
	c.nodes[1].crashNode()
	require.ErrorIs(t, c.nodes[0].BeginDeparture().SendCopies(c.ctx), ErrNoSuccessor)
}

func TestEvictableCopiesAreHandedOverLast(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	leaving := c.nodes[0]
	synced, evictable := leaving.persistLocally([]byte("synced")), leaving.putContent([]byte("evictable"))
	c.ended.Store(ids.Build(testBuild), true)
	leaving.startDraining()
	leaving.repairer.repairReplicas(c.ctx)
	require.Len(t, c.listNodesWithFile(synced), 4)
	require.Len(t, c.listNodesWithFile(evictable), 1)
	require.True(t, leaving.CanLeave())
	require.False(t, leaving.IsDrained())
	leaving.repairUntilDrained()
	require.Len(t, c.listNodesWithFile(evictable), 2)
}

func TestDrainWaitsForRoomOutsideTheSpotNodes(t *testing.T) {
	t.Parallel()
	for name, storeContent := range map[string]func(*testNode, []byte) *pb.ArtifactRef{"synced": (*testNode).syncContent, "output": (*testNode).backUpContent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 6)
			c.setLabels(nil, nil, nil, spotOnly, spotOnly, spotOnly)
			for _, n := range c.nodes[1:3] {
				n.SetSpaceCheck(func(int64, bool) bool { return false })
				n.freeSize.Store(0)
			}
			drained := c.nodes[0]
			storeContent(drained, []byte("content"))
			drained.startDraining()
			for range 6 {
				drained.repairer.repairReplicas(c.ctx)
				drained.repairBackups(c.ctx)
				require.False(t, drained.IsDrained())
			}
		})
	}
}

func TestHoldersRestoreABackupAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)
	ref := c.nodes[0].backUpContent([]byte("output"))
	for _, n := range c.listNodesWithFile(ref) {
		n.restartNode(n.directory)
	}
	holders := c.listNodesWithFile(ref)
	for _, n := range holders[1:] {
		n.crashNode()
	}
	holders[0].repairBackups(c.ctx)
	require.GreaterOrEqual(t, len(c.listNodesWithFile(ref)), 2)
	c.requireTolerance([]*pb.ArtifactRef{ref})
}

func TestThirdCopyMakesRoomForASecond(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.nodes[0].backUpContent([]byte("first"))
	for _, n := range c.nodes[1:] {
		hadFile := n.hasIntactFile(first)
		n.SetSpaceCheck(func(_ int64, keepsReserve bool) bool { return !keepsReserve && hadFile && !n.hasIntactFile(first) })
	}
	second := c.nodes[0].putContent([]byte("second"))
	require.ErrorIs(t, c.nodes[0].BackUpArtifact(c.ctx, testBuild, second), ErrDisksRefused)
	for _, n := range c.nodes[1:] {
		(&backupMover{service: n.Service}).moveBackups(c.ctx)
	}
	require.NoError(t, c.nodes[0].BackUpArtifact(c.ctx, testBuild, second))
	require.GreaterOrEqual(t, len(c.listNodesWithFile(first)), 2)
}

func TestThirdCopyMakesRoomDuringAWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	output := c.nodes[0].backUpContent([]byte("output"))
	full := c.listNodesWithFile(output)[1]
	for _, n := range c.nodes {
		n.SetSpaceCheck(hasOnlyReserve)
	}
	full.store.disk.writeAt = func(file *os.File, content []byte, offset int64) (int, error) {
		if full.hasIntactFile(output) {
			return 0, syscall.ENOSPC
		}
		return file.WriteAt(content, offset)
	}
	full.putContent([]byte("written"))
	require.GreaterOrEqual(t, len(c.listNodesWithFile(output)), 2)
}
