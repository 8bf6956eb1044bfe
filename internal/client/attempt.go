package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// progressSize is the number of bytes between two reports of a controller that count as progress.
// Reports and probes take much less.
const progressSize = 2 << 10

var (
	errSilent   = errors.New("controller is silent")
	errReplaced = errors.New("controller does not answer")
)

// attempt is one run of a request on one controller.
type attempt struct {
	router  *router
	request *request
	route   route
	traffic *transport.Traffic
	// abandon cancels the call with a gRPC status error.
	abandon context.CancelCauseFunc
	// wasHealthy is set once the controller has shown that it can serve the request.
	wasHealthy atomic.Bool
}

// needsNodes reports whether the controller must reach nodes to serve the request. For a build that runs,
// it is the pool that replaces a coordinator which does not.
func (a *attempt) needsNodes() bool { return a.request.transfer != "" || a.route.hasBuildEnded }

// runCall runs the call, and cancels it if the controller cannot serve it: a paused process or a
// partition closes no connection.
func (a *attempt) runCall(ctx context.Context) error {
	connection, err := a.router.connect(a.route.address)
	if errors.Is(err, errSilent) {
		// With a route from another client, this is the first request to the controller.
		return status.Errorf(codes.Unavailable, "%s: %v", a.route.address, err)
	} else if err != nil {
		return err
	}
	callCtx, cancel := context.WithCancelCause(ctx)
	a.traffic, a.abandon = a.router.getTraffic(a.route.address), cancel
	var monitors sync.WaitGroup
	monitors.Go(func() { a.sendProbes(callCtx) })
	if a.needsNodes() {
		// The stream opens first, because on a slow link its request would wait behind an upload.
		reports, err := pb.NewPoolServiceClient(connection).WatchController(callCtx, &pb.Empty{})
		if err != nil {
			cancel(err)
		} else {
			monitors.Go(func() { a.readReports(reports) })
		}
	}
	if a.request.transfer != "" {
		startSize := a.getTrafficSize()
		monitors.Go(func() { a.announceProgress(callCtx, startSize) })
	}
	err = a.request.call(callCtx, connection)
	cancel(nil)
	monitors.Wait()
	if cause := context.Cause(callCtx); err != nil && !errors.Is(cause, context.Canceled) {
		return cause
	}
	return err
}

func (a *attempt) sendProbes(ctx context.Context) {
	for wakeup.SleepFor(ctx, a.router.timeouts.probeInterval) {
		receivedSize := a.traffic.ReceivedSize.Load()
		err := a.probeController(ctx)
		switch {
		case errors.Is(err, errSilent) && a.traffic.ReceivedSize.Load() > receivedSize:
			// The probe waits behind other data on a slow link, and the controller is alive.
		case errors.Is(err, errSilent) || errors.Is(err, errReplaced):
			a.abandon(status.Errorf(codes.Unavailable, "%s: %v", a.route.address, err))
		case ctx.Err() == nil && status.Code(err) != codes.Unavailable && !a.needsNodes():
			a.wasHealthy.Store(true)
			a.router.endOutage()
		}
	}
}

// probeController returns errSilent if the controller does not answer in time, and errReplaced if the pool
// gives the build to another controller while the answer is overdue.
func (a *attempt) probeController(ctx context.Context) error {
	r, build := a.router, a.request.build
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 2)
	go func() {
		_, err := r.requestStatus(ctx, a.route.address, noBuild)
		results <- err
	}()
	go func() {
		for build != noBuild && !a.route.hasBuildEnded && wakeup.SleepFor(ctx, r.timeouts.overdue) {
			if current, err := r.lookUpRoute(ctx, build, r.listControllers()); err == nil && current.address != a.route.address {
				results <- fmt.Errorf("%w, and %s has replaced it", errReplaced, current.address)
				return
			}
		}
	}()
	return <-results
}

func (a *attempt) getTrafficSize() int64 {
	return a.traffic.SentSize.Load() + a.traffic.ReceivedSize.Load()
}

// announceProgress does not depend on the controller's reports, which can wait behind a whole download on a slow link.
func (a *attempt) announceProgress(ctx context.Context, startSize int64) {
	timeouts := a.router.timeouts
	for delay := timeouts.notice; wakeup.SleepFor(ctx, delay); {
		delay = timeouts.probeInterval
		if size := a.getTrafficSize() - startSize; size >= progressSize || a.wasHealthy.Load() {
			delay = timeouts.noticeRepetition
			a.router.announceWait(fmt.Sprintf("Waiting for %s: %.1f MiB so far.", a.request.transfer, float64(size)/(1<<20)))
		}
	}
}

// readReports abandons a call that makes no progress while the controller reports a problem, and a
// transfer that makes none for the stall timeout.
func (a *attempt) readReports(reports grpc.ServerStreamingClient[pb.ControllerReport]) {
	timeouts, transfer := a.router.timeouts, a.request.transfer
	lastSize, lastTime := a.getTrafficSize(), time.Now()
	var stallDuration time.Duration
	for {
		report, err := reports.Recv()
		if err != nil {
			return
		}
		size, now := a.getTrafficSize(), time.Now()
		stallDuration += min(now.Sub(lastTime), timeouts.silence)
		if size-lastSize >= progressSize {
			stallDuration = 0
		}
		lastSize, lastTime = size, now
		switch {
		case report.NodeProblem != "" && stallDuration > 0:
			a.abandon(status.Error(codes.Unavailable, report.NodeProblem))
		case transfer != "" && stallDuration > timeouts.stall:
			a.abandon(status.Errorf(codes.DeadlineExceeded, "%s made no progress for %s at the controller %s", transfer, timeouts.stall, a.route.address))
		case report.Checked && report.NodeProblem == "":
			a.wasHealthy.Store(true)
		}
	}
}
