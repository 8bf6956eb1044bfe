package coordinator

import (
	"log/slog"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// handoverRetryDelay is how long a shard runs on its owner after the first handover that has timed out.
const handoverRetryDelay = 15 * time.Second

// handoverTimeout ends the handovers of one shard that keep it frozen. Each further attempt may take longer, since the
// transfer may only be slow, and so does the time before it.
type handoverTimeout struct {
	// delay doubles with each abandoned handover.
	delay time.Duration
	// generation is that of the handover that deadline applies to.
	generation          uint32
	deadline, retryTime time.Time
}

// hasHandoverTimedOut reports whether the successor of record has been overdue for too long. The caller then abandons the handover.
func (p *plan) hasHandoverTimedOut(record *pb.Shard) bool {
	id := ids.Shard(record.Id)
	failure, timeout := p.recoveryErrors[id], p.handoverTimeouts[id]
	if failure.generation != record.Handover.Log.Generation {
		return false
	}
	if timeout.generation != failure.generation {
		timeout.generation, timeout.deadline = failure.generation, p.now.Add(timeout.delay)
	}
	hasTimedOut := !p.now.Before(timeout.deadline)
	if !hasTimedOut {
		p.waitingReason = "waiting for a handover: " + failure.text
	} else if !timeout.retryTime.After(timeout.deadline) {
		slog.Warn("abandoning the handover of a shard", "shard", id, "error", failure.text)
		timeout.delay = max(2*timeout.delay, handoverRetryDelay)
		timeout.retryTime = p.now.Add(timeout.delay)
	}
	p.handoverTimeouts[id] = timeout
	return hasTimedOut
}

// isHandoverDeferred reports whether the shard of record is to run for a while after a handover that has timed out.
func (p *plan) isHandoverDeferred(record *pb.Shard) bool {
	return record.Handover == nil && p.now.Before(p.handoverTimeouts[ids.Shard(record.Id)].retryTime)
}
