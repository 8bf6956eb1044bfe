package coordinator

import (
	"context"

	"allstop/internal/epoch"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

// debugHost implements debugserver.Host.
type debugHost struct{ c *Coordinator }

func (h debugHost) SendFrame(node string, frame *pb.ControllerFrame) { h.c.sendFrame(node, frame) }

func (h debugHost) SendDirectives(directives []epoch.NodeDirective) {
	for _, outgoing := range directives {
		h.c.sendFrame(outgoing.Node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Directive{Directive: outgoing.Directive}})
	}
}

func (h debugHost) PingNode(node string) {
	lane := transport.LaneControl
	if m := h.c.members[node]; m != nil && m.heldReport != nil {
		lane = transport.LaneBulk
	}
	h.c.pool.PingNode(node, lane)
}

func (h debugHost) UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error) {
	return h.c.updateBuild(ctx, update)
}

func (h debugHost) ListThreads(shard uint32) []*pb.ThreadInfo {
	return h.c.threads.appendSentThreads(h.c.threads.listShard(shard), shard)
}

func (h debugHost) FindThread(id uint32) (shard uint32, found bool) {
	shard, found = h.c.threads.locations[id]
	return shard, found
}

func (h debugHost) AppendLines(lines []*pb.LogLine) { h.c.appendLinesLocked(lines) }

func (h debugHost) FlushLines() []*pb.LogLine { return h.c.flushLinesLocked() }

func (h debugHost) HandleStateChange() { h.c.notifyWatchersLocked() }
