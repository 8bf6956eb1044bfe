package epoch

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// GetRetainedMessages returns snapshot.Report.RetainedMessages for a node of the published revision.
func (c *Coordinator) GetRetainedMessages(nodeIndex uint32) []*pb.PendingMessage {
	return c.stop.revision.nodes[nodeIndex].report.RetainedMessages
}

// hasRetainedMessages reports whether the node's report has retained messages, and is the one that shard has.
func (n revisionNode) hasRetainedMessages(id ids.Shard, shard snapshot.Shard) bool {
	return shard.Report != nil && n.report.RetainedMessages != nil && n.report.FindShard(id) == shard.Report
}
