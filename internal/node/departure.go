package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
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

// departure drains the node before its agent exits. Whatever it has not handed over by then is recovered as after a crash.
type departure struct {
	self        *pb.Peer
	dialer      *transport.Dialer
	agent       *membership.Agent
	controllers []string
	// isDrained reports whether other nodes have all artifacts of this one.
	isDrained func() bool

	// hasJoined is set before the node can get any work.
	hasJoined atomic.Bool
	// hasGivenUpCommands is set once handovers no longer wait for commands.
	hasGivenUpCommands atomic.Bool
	// failedCallCount selects the controller, together with the random incarnation.
	failedCallCount uint64
}

// leavePool returns once the pool no longer needs the node, once it cannot take over its work, or after timeout.
func (d *departure) leavePool(ctx context.Context, timeout time.Duration) {
	slog.Info("leaving the pool", "timeout", timeout.String())
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--leave-timeout of %v has passed", timeout))
	defer cancel()
	defer time.AfterFunc(timeout/100*commandTimePercent, func() { d.hasGivenUpCommands.Store(true) }).Stop()
	if err := d.waitForHandovers(ctx); err != nil {
		slog.Warn("exiting without a complete handover", "error", err)
		return
	}
	slog.Info("left the pool", "duration", time.Since(startTime).String())
}

func (d *departure) waitForHandovers(ctx context.Context) error {
	if !d.hasJoined.Load() {
		return errors.New("the node has not joined a pool")
	}
	request, answerTime := &pb.NodeDeparture{Peer: d.self, Departure: pb.Departure_DEPARTURE_BEGUN}, time.Now()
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
		case response.LacksSuccessors:
			return errors.New("fewer than two other nodes are in service")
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
