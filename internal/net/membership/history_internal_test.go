package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
)

func TestHeartbeatsRevealARollbackButNoRestartOrLag(t *testing.T) {
	markers := poolhistory.AppendMarker(&pb.PoolHistory{}, &pb.HistoryMarker{Id: 1})
	restartAfter := func(index uint64) *pb.PoolHistory {
		return &pb.PoolHistory{Markers: poolhistory.AppendMarker(&pb.PoolHistory{Markers: markers, Index: index}, &pb.HistoryMarker{Id: 2}), Index: index + 2}
	}
	agent := &Agent{config: AgentConfig{Self: &pb.NodeRecord{Peer: &pb.Peer{Name: "node-1"}}}}
	agent.view.Store(&pb.PoolView{Markers: markers, Index: 5})
	agent.recordCommandIndex(&pb.ControllerHeartbeat{LastMarkerId: 1, CommandIndex: 20})
	// These come from a lagging follower, and from a controller whose marker has yet to reach the view.
	agent.recordCommandIndex(&pb.ControllerHeartbeat{LastMarkerId: 1, CommandIndex: 3})
	agent.recordCommandIndex(&pb.ControllerHeartbeat{LastMarkerId: 2, CommandIndex: 22})

	require.NoError(t, agent.checkControllerHistory(&pb.PoolHistory{Markers: markers, Index: 3}))
	require.NoError(t, agent.checkControllerHistory(restartAfter(20)))
	require.ErrorContains(t, agent.checkControllerHistory(restartAfter(19)), "the controllers have lost state")
}
