package coordinator

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
)

const (
	// logRecoveryTimeout, from the start of a term, covers the verdict on a dead node and the recovery of its shards.
	logRecoveryTimeout = 10 * time.Second
	// finalLogRecoveryTimeout applies once the build is ending, when no shard is recovered any more.
	finalLogRecoveryTimeout = 2 * time.Second
)

// logRecovery tracks a successor's collection of the unsaved lines, which clients may have read from its predecessor.
type logRecovery struct {
	// pendingShards holds the shards of earlier terms that have not sent their state in this one.
	pendingShards map[uint32]bool
	deadline      time.Time
}

func newLogRecovery(record *pb.BuildRecord) logRecovery {
	recovery := logRecovery{pendingShards: map[uint32]bool{}, deadline: time.Now().Add(logRecoveryTimeout)}
	for _, shard := range record.Shards {
		if shard.Active != nil {
			recovery.pendingShards[shard.Id] = true
		}
	}
	return recovery
}

// isResentStateLocked reports whether events, from node, are the state that the recovery awaits of their shard.
func (c *Coordinator) isResentStateLocked(node string, events *pb.ShardEvents) bool {
	return events.Full && c.logRecovery.pendingShards[events.Shard] && c.isCurrentLocked(node, events)
}

// completeLogRecoveryLocked notes that the debug server has admitted the resent lines of shards.
func (c *Coordinator) completeLogRecoveryLocked(shards []uint32) {
	for _, id := range shards {
		delete(c.logRecovery.pendingShards, id)
	}
	if len(shards) > 0 {
		c.notifyWatchersLocked()
	}
}

// awaitResentLines returns nil once every shard has resent its unsaved lines, and otherwise a status
// error at the deadline of the recovery.
func (c *Coordinator) awaitResentLines(ctx context.Context) error {
	recoveryContext, cancel := context.WithDeadline(ctx, c.logRecovery.deadline)
	defer cancel()
	var pendingCount int
	if c.waitUntil(recoveryContext, func() bool {
		pendingCount = len(c.logRecovery.pendingShards)
		return pendingCount == 0 || c.end != nil
	}) {
		return nil
	}
	if ctx.Err() != nil || c.done.Err() != nil {
		return getInterruptionError(ctx)
	}
	return status.Errorf(codes.DataLoss,
		"the log may lack lines: %d of the build's shards have not reported since its coordinator changed", pendingCount)
}

// awaitRecoveredLog returns nil once the log has every line that an earlier term has published.
func (c *Coordinator) awaitRecoveredLog(ctx context.Context) error {
	if err := c.awaitResentLines(ctx); err != nil {
		return err
	}
	// The debug server holds lines until it knows whether the build is stopped.
	return c.debug.WaitForTakeover(ctx)
}
