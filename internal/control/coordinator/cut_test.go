package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestNewNodeSessionIsAskedAgainForMissingPartOfCut(t *testing.T) {
	for state, expectedCounts := range map[pb.BuildState]map[ids.Node]int{
		pb.BuildState_BUILD_STATE_CANCELLED: {"node-0": 1, "node-1": 2, "node-2": 1},
		pb.BuildState_BUILD_STATE_FAILED:    {"node-0": 1, "node-1": 2, "node-2": 1},
		pb.BuildState_BUILD_STATE_SUCCEEDED: {},
	} {
		pool, requestCounts := newEncodingPool(3), map[ids.Node]int{}
		pool.handleFrame = func(node ids.Node, encoded []byte) {
			frame := &pb.ControllerFrame{}
			require.NoError(t, frame.UnmarshalVT(encoded))
			if frame.GetTakeCut() && node != ids.ClientNode {
				requestCounts[node]++
			}
		}
		c := growBuild(t, pool).c
		c.loop.RunEvent(func() {
			c.resendState("node-0")
			c.decideEnd(&pb.BuildEnd{State: state})
			c.requestLastState()
			// The request to node-1, or its answer, is lost with its session. That of node-2 has arrived.
			c.applyFrame("node-2", &pb.NodeFrame{Kind: &pb.NodeFrame_Cut{Cut: &pb.StoredPart{}}})
			c.resendState("node-1")
			c.resendState("node-2")
		})
		require.Equal(t, expectedCounts, requestCounts, state)
	}
}
