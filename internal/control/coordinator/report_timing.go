package coordinator

import (
	"log/slog"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// sentDirective holds the timestamps of a directive to stop, for one node.
type sentDirective struct {
	sequence uint64
	// openTime is when the epoch opened, and enqueueTime when the directive entered the controller's directive queue.
	openTime, enqueueTime time.Time
	deliveryRoundCount    int
	// queueNs is the time that it spent there. The goroutine that drains that queue sets it.
	queueNs atomic.Int64
}

// receivedReport is a report with the times at which it entered and left the event queue.
type receivedReport struct {
	*snapshot.Report
	receiveTime, dequeueTime time.Time
}

// isOlderThan reports whether the node created r before other, which may be nil. A large report takes the bulk link, so a later one can overtake it.
func (r *receivedReport) isOlderThan(other *receivedReport) bool {
	return other != nil && (r.Sequence < other.Sequence || r.Sequence == other.Sequence && r.UnconfirmedCount > other.UnconfirmedCount)
}

// sendDirective sends broadcast, and keeps its timestamps if the epoch collects reports.
func (c *Coordinator) sendDirective(broadcast epoch.Broadcast) {
	frame := &pb.ControllerFrame{Kind: &pb.ControllerFrame_Directive{Directive: broadcast.Directive}}
	openTime, roundCount := c.debug.GetCollectionState()
	if openTime.IsZero() || broadcast.Directive.Mode != pb.Mode_MODE_STOP {
		c.sendFrame(frame, broadcast.Nodes...)
		return
	}
	now, directives := time.Now(), make([]sentDirective, len(broadcast.Nodes))
	for index, node := range broadcast.Nodes {
		directives[index] = sentDirective{sequence: broadcast.Directive.Sequence, openTime: openTime, enqueueTime: now, deliveryRoundCount: roundCount}
		if m := c.members[node]; m != nil {
			m.stopDirective = &directives[index]
		}
	}
	c.beginSend(frame, broadcast.Nodes)
	c.pool.SendControlFrame(frame, broadcast.Nodes, func(nodeIndex int) { directives[nodeIndex].queueNs.Store(int64(time.Since(now))) })
}

// recordTransit sets report.Transit if report answers directive, which may be nil. It logs a report that has missed epoch.StopTimeout.
func (c *Coordinator) recordTransit(node ids.Node, directive *sentDirective, report *receivedReport, now time.Time) {
	if directive == nil || directive.sequence != report.Sequence {
		return
	}
	queueNs := directive.queueNs.Load()
	transit := &pb.ReportTransit{
		DirectiveQueueNs: queueNs, NetworkNs: max(int64(report.receiveTime.Sub(directive.enqueueTime))-queueNs-report.TotalNs, 0),
		EventQueueNs: int64(report.dequeueTime.Sub(report.receiveTime)), LogWaitNs: int64(now.Sub(report.dequeueTime)),
	}
	report.Transit = transit
	if elapsed := now.Sub(directive.openTime); elapsed > epoch.StopTimeout {
		formatMs := func(key string, durationNs int64) slog.Attr {
			return slog.Int64(key, time.Duration(durationNs).Milliseconds())
		}
		slog.Info("late report", "build", c.record.Id, "epoch", report.Epoch, "node", node, formatMs("total_ms", int64(elapsed)),
			"delivery_rounds", directive.deliveryRoundCount, formatMs("before_directive_ms", int64(directive.enqueueTime.Sub(directive.openTime))),
			formatMs("directive_queue_ms", queueNs), formatMs("network_ms", transit.NetworkNs),
			formatMs("parked_ms", report.ParkNs), formatMs("frozen_ms", report.FreezeNs), formatMs("agent_ms", report.TotalNs),
			formatMs("event_queue_ms", transit.EventQueueNs), formatMs("log_wait_ms", transit.LogWaitNs),
			"hits", len(report.Hits), "unconfirmed_threads", report.UnconfirmedCount, "bytes", report.SizeVT())
	}
}
