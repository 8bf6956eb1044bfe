package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestNodeIsReadyOnlyOnceItIsRegistered(t *testing.T) {
	agent, self := &Agent{hasFullView: true}, &pb.Peer{Name: "node", Incarnation: 2}
	setRegistered := func(peer *pb.Peer) {
		agent.view.Store(&pb.PoolView{Nodes: []*pb.NodeStatus{{Record: &pb.NodeRecord{Peer: peer}}}})
	}
	setRegistered(&pb.Peer{Name: "node", Incarnation: 1})
	require.ErrorContains(t, agent.CheckRegistration(self), "not registered")
	setRegistered(self)
	agent.ListNodes()[0].AwaitsRegistration = true
	require.ErrorContains(t, agent.CheckRegistration(self), "not registered")
	setRegistered(self)
	require.NoError(t, agent.CheckRegistration(self))
}
