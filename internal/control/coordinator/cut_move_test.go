package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestCutActivatesMovedShardAndWaitsForItsPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newEncodingPool(4)
		p := growBuild(t, pool)
		c, previousOwner := p.c, p.c.shards[0].Current.Owner.Name
		pool.nodes[slices.IndexFunc(pool.nodes, func(node *pb.NodeStatus) bool { return node.Record.Peer.Name == previousOwner })].Impairment = diskImpairment
		require.NoError(t, p.runRound(t.Context()))
		moved := c.shards[0].Current
		require.NotEqual(t, previousOwner, moved.Owner.Name)
		partialPart, completePart := &pb.StoredPart{Content: []byte("partial")}, &pb.StoredPart{Content: []byte("complete")}
		c.loop.RunEvent(func() {
			c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED})
			for name, m := range c.members {
				if name != moved.Owner.Name {
					m.cut = completePart
				}
			}
		})
		done := make(chan bool, 1)
		go func() { c.waitForCutParts(t.Context(), cutTimeout); done <- true }()
		applyFrame := func(frame *pb.NodeFrame) (shownPart *pb.StoredPart) {
			c.loop.RunEvent(func() { c.applyFrame(moved.Owner.Name, frame) })
			synctest.Wait()
			return c.describeCutNode(moved.Owner, c.nodes).Dump
		}

		events := &pb.BuildEvents{Sequence: 1, Shards: []*pb.ShardEvents{{Generation: moved.Generation, Ready: true}}}
		applyFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Events{Events: events}})
		require.Equal(t, moved.Generation, c.shards[0].Active.Generation)
		require.Same(t, partialPart, applyFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_PartialCut{PartialCut: partialPart}}))
		require.Empty(t, done)
		require.Same(t, completePart, applyFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Cut{Cut: completePart}}))
		require.Len(t, done, 1)
	})
}
