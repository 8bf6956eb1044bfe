package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// newClientFixture pauses three nodes, which all confirm. The threads 2 and 3 are on the client, whose status it returns.
func newClientFixture(t *testing.T) (*fixture, *pb.NodeStatus) {
	f := newFixture(t, 3)
	client := &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.ClientNode}}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
	f.nodes = append(f.nodes, client)
	f.applyTopology()
	f.pauseBuild()
	for node := range 3 {
		report := f.newReport(node)
		report.Shards[0].Threads[0].IsOnClient = node > 0
		f.sendReport(node, report)
	}
	require.Equal(t, epoch.PhaseStopping, f.GetPhase())
	return f, client
}

func (f *fixture) confirmClient(unconfirmedThreads ...uint32) {
	report := &pb.Report{Sequence: f.directives[ids.ClientNode].Sequence, RunCount: 1, UnconfirmedThreads: unconfirmedThreads}
	f.HandleReport(ids.ClientNode, snapshot.PrepareReport(report), f.now)
	f.collectEffects()
}

func TestThreadOnClientNeedsBothConfirmations(t *testing.T) {
	f, _ := newClientFixture(t)
	f.confirmClient()
	shown := f.requireStop(1, 1, "sss")
	require.True(t, shown.Complete)
	require.Equal(t, ids.Node(ids.ClientNode), shown.Nodes[shown.Threads[1].Node].Name)

	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	shown = f.requireStop(1, 2, "sus")
	require.Equal(t, getNodeName(1), shown.Nodes[shown.Threads[1].Node].Name, "the thread is shown where the problem is")
}

func TestSilentClientCostsAPartialStop(t *testing.T) {
	f, client := newClientFixture(t)
	f.advanceTime(epoch.StopTimeout)
	require.False(t, f.requireStop(1, 1, "s??").Complete)

	client.Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	require.Zero(t, f.requireStop(1, 2, "suu").Threads[1].Stack)

	client.Health = pb.NodeHealth_NODE_HEALTH_ALIVE
	f.applyTopology()
	f.confirmClient()
	f.RefreshStop()
	require.True(t, f.requireStop(1, 3, "sss").Complete)
}

func TestSlowCommandOnClientLeavesOnlyItsThreadUnconfirmed(t *testing.T) {
	f, _ := newClientFixture(t)
	f.confirmClient(3)
	f.advanceTime(epoch.StopTimeout)
	require.False(t, f.requireStop(1, 1, "ss?").Complete)

	f.confirmClient()
	f.RefreshStop()
	require.True(t, f.requireStop(1, 2, "sss").Complete)
}
