package epoch

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// RetainMessages takes all messages of a node of the published revision. They stay pending in this epoch even if that node fails.
func (c *Coordinator) RetainMessages(nodeIndex uint32, messages []*pb.PendingMessage) {
	if c.stop.retainedMessages == nil {
		c.stop.retainedMessages = map[*snapshot.Report][]*pb.PendingMessage{}
	}
	c.stop.retainedMessages[c.stop.revision.nodes[nodeIndex].report] = messages
}

// GetRetainedMessages returns the argument of RetainMessages for a node of the published revision, or nil.
func (c *Coordinator) GetRetainedMessages(nodeIndex uint32) []*pb.PendingMessage {
	return c.stop.retainedMessages[c.stop.revision.nodes[nodeIndex].report]
}

// hasRetainedMessages reports whether the retained messages of node belong to the report that shard has.
func (s *stop) hasRetainedMessages(id ids.Shard, shard snapshot.Shard, node revisionNode) bool {
	return s.retainedMessages[node.report] != nil && shard.Report != nil && node.report.FindShard(id) == shard.Report
}
