package coordinator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/control/presence"
	"allstop/internal/language/interpreter"
	"allstop/internal/net/transport"
)

// This file cancels a build that ends with its client, once that has exited or has been silent for too long.

const (
	// agentExitTimeout is presence.Timeouts.Exit for a client agent, without which nothing in its build proceeds.
	agentExitTimeout      = 30 * time.Second
	presenceCheckInterval = time.Second
	clientLossPrefix      = "the client of the build "
)

// newClientPresence returns nil for a build that outlives its client.
func newClientPresence(config Config) *presence.Tracker {
	timeouts := presence.Timeouts{Exit: presence.ReconnectionTimeout, Silence: cmp.Or(config.MaxClientSilence, presence.DefaultSilenceTimeout)}
	if len(config.Record.Options.GetClientKeyDigest()) > 0 {
		// Make cannot finish without its pool, so it needs as long to reconnect as any other client.
		if config.Record.Program.GetTargetMap().GetEntryFunction() != interpreter.RecipeFunction {
			timeouts.Exit = agentExitTimeout
		}
	} else if !config.Record.Options.GetEndsWithClient() {
		return nil
	}
	tracker := presence.NewTracker(timeouts, time.Now())
	tracker.ContinueAbsence(config.Record.ClientAbsence, time.Now())
	return tracker
}

// NewQueuedPresence returns the tracker for Config.Presence of the queued build of record, or nil if that outlives its client.
func NewQueuedPresence(record *pb.BuildRecord, maxClientSilence time.Duration) *presence.Tracker {
	return newClientPresence(Config{Record: record, MaxClientSilence: maxClientSilence})
}

// DescribeClientLoss returns the error of a build whose tracker has expired with reason.
func DescribeClientLoss(reason string) string { return clientLossPrefix + reason }

// IsClientLoss reports whether end, which may be nil, is the cancellation of a build whose client was absent.
func IsClientLoss(end *pb.BuildEnd) bool {
	return end.GetState() == pb.BuildState_BUILD_STATE_CANCELLED && strings.HasPrefix(end.GetError(), clientLossPrefix)
}

// TrackClientConnection counts the gRPC call of ctx as the connection of the build's client, until recordEnd is called.
func (c *Coordinator) TrackClientConnection(ctx context.Context) (recordEnd func()) {
	if c.presence == nil {
		return func() {}
	}
	recordConnectionEnd := c.presence.AddConnection()
	return func() { recordConnectionEnd(transport.GetCallerSilence(ctx), time.Now()) }
}

// RecordSuspension notes that a client process of user is suspended, and has not exited.
func (c *Coordinator) RecordSuspension(user string) {
	if c.presence != nil && user == c.record.Owner {
		c.presence.RecordSuspension(time.Now())
	}
	c.loop.PostEvent(eventloop.Control, func() { c.debug.RecordSuspension(user, time.Now()) })
}

func (c *Coordinator) monitorPresence(ctx context.Context) {
	for c.presence != nil && wakeup.SleepFor(ctx, presenceCheckInterval) {
		if reason := c.presence.Expire(time.Now()); reason != "" {
			c.loop.RunEvent(func() {
				c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_CANCELLED, Error: DescribeClientLoss(reason)})
			})
			return
		}
		if absence := c.presence.TakeAbsenceChange(time.Now()); absence != nil {
			_ = c.updateBuild(ctx, &pb.BuildUpdate{ClientAbsence: absence}) // A failure ends the term.
		}
	}
}

func (c *Coordinator) monitorSessionAbsences(ctx context.Context) {
	for wakeup.SleepFor(ctx, presenceCheckInterval) {
		c.loop.RunEvent(func() { c.debug.SaveAbsences(time.Now()) })
	}
}
