package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

const (
	// DefaultLeaveTimeout fits the 30 s of notice that cloud providers and Kubernetes give.
	DefaultLeaveTimeout = 25 * time.Second
	// commandTimePercent is the share of the timeout for which running commands may go on. The rest is for the shards and artifacts.
	commandTimePercent = 60
	leavePollInterval  = 100 * time.Millisecond
	// leaveCallTimeout bounds one request, after which the next goes to another controller.
	leaveCallTimeout = time.Second
)

// errTooFewNodes ends a departure from a pool that goes on.
var errTooFewNodes = errors.New("fewer than two other nodes are in service")

// departure drains the node before its agent exits. Whatever it has not handed over by then is recovered as after a crash.
type departure struct {
	self        *pb.Peer
	dialer      *transport.Dialer
	agent       *membership.Agent
	controllers []string
	artifacts   *artifact.Service

	// hasJoined is set before the node can get any work.
	hasJoined atomic.Bool
	// hasGivenUpCommands is set once handovers no longer wait for commands, nor for evictable artifacts.
	hasGivenUpCommands atomic.Bool
	// hasReachedSuccessor is set while the last attempt to send the last copies has had an answer from a node that stays, or has needed none.
	hasReachedSuccessor atomic.Bool
	// failedCallCount selects the controller, together with the random incarnation.
	failedCallCount uint64
}

// leavePool returns once the pool no longer needs the node, once it cannot take over its work, or after timeout.
// It fails if the pool goes on, and may lack an artifact that cannot be replaced.
func (d *departure) leavePool(ctx context.Context, timeout time.Duration) error {
	slog.Info("leaving the pool", "timeout", timeout.String())
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--leave-timeout of %v has passed", timeout))
	defer cancel()
	defer time.AfterFunc(timeout/100*commandTimePercent, func() { d.hasGivenUpCommands.Store(true) }).Stop()
	if !d.hasJoined.Load() {
		slog.Warn("exiting without a complete handover", "error", "the node has not joined a pool")
		return nil
	}
	retryContext, cancelRetries := context.WithCancel(ctx)
	defer cancelRetries()
	copies, copyResult := d.artifacts.BeginDeparture(), make(chan error, 1)
	go func() { copyResult <- d.sendLastCopies(ctx, retryContext, copies) }()
	err := d.waitForHandovers(ctx)
	if err == nil {
		slog.Info("left the pool", "duration", time.Since(startTime).String())
		return nil
	}
	cancelRetries()
	copyError := <-copyResult
	slog.Warn("exiting without a complete handover", "error", errors.Join(err, copyError))
	// If all other nodes leave too, or neither they nor the controllers answer, the whole pool is shutting down. Its artifacts remain on its disks.
	isShutdown := ctx.Err() == nil && !errors.Is(err, errTooFewNodes) && errors.Is(copyError, artifact.ErrNoSuccessor)
	if copyError == nil || isShutdown || errors.Is(context.Cause(ctx), context.Canceled) {
		return nil
	}
	return fmt.Errorf("%w; keep its data directory, start it again and use `allstop drain`", copyError)
}

func (d *departure) waitForHandovers(ctx context.Context) error {
	request, answerTime := &pb.NodeDeparture{Peer: d.self, Departure: pb.Departure_DEPARTURE_BEGUN}, time.Now()
	logWaitOnce := sync.OnceFunc(func() { slog.Warn("waiting for the dead nodes that stay in the pool") })
	for {
		response, err := d.callController(ctx, request)
		if err == nil || d.agent.CheckHealth() == nil {
			answerTime = time.Now()
		}
		switch {
		case err != nil && time.Since(answerTime) >= membership.DeadTimeout:
			return fmt.Errorf("no controller with a quorum has answered for %v: %w", membership.DeadTimeout, err)
		case err != nil:
		case response.IsComplete:
			return nil
		case response.LacksSuccessors && !response.HasStayingNode:
			return errors.New("no other node stays in service")
		case response.LacksSuccessors && d.hasReachedSuccessor.Load() && (len(response.Builds) == 0 || !response.ExpectsSuccessors):
			return errTooFewNodes
		case response.LacksSuccessors:
			// Nodes that stay have failed, and may return in time for the last copies, the shards and their logs.
			logWaitOnce()
			request.Departure = pb.Departure_DEPARTURE_BEGUN
		case len(response.Builds) == 0 && request.Departure == pb.Departure_DEPARTURE_BEGUN && d.isDrained():
			// The artifacts are checked after the last shard has left, so the check covers every output that a build has accepted.
			request.Departure = pb.Departure_DEPARTURE_COMPLETE
			continue
		default:
			request.Departure = pb.Departure_DEPARTURE_BEGUN
		}
		if !wakeup.SleepFor(ctx, leavePollInterval) {
			return context.Cause(ctx)
		}
	}
}

func (d *departure) isDrained() bool {
	if d.hasGivenUpCommands.Load() {
		return d.artifacts.CanLeave()
	}
	return d.artifacts.IsDrained()
}

// sendLastCopies makes attempts until retryContext ends, and at least one. It goes on after a success, because the nodes that have confirmed can fail.
func (d *departure) sendLastCopies(ctx, retryContext context.Context, copies *artifact.Departure) error {
	for {
		err := copies.SendCopies(ctx)
		if d.hasReachedSuccessor.Store(!errors.Is(err, artifact.ErrNoSuccessor)); wakeup.SleepFor(retryContext, leavePollInterval) {
			continue
		}
		if err != nil {
			return err
		}
		return copies.SendCopies(ctx)
	}
}

func (d *departure) callController(ctx context.Context, request *pb.NodeDeparture) (response *pb.LeavePoolResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaveCallTimeout)
	defer cancel()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.controllers, d.agent.ListControllerAddresses()))))
	address := addresses[(d.self.Incarnation+d.failedCallCount)%uint64(len(addresses))]
	connection, err := d.dialer.GetConnection(transport.Target{Address: address, Role: identity.RoleController})
	if err == nil {
		response, err = pb.NewDepartureServiceClient(connection).LeavePool(ctx, request)
	}
	if err != nil {
		d.failedCallCount++
	}
	return response, err
}
