package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

// noBuild is the build id of requests that any controller serves. No build has it, so GetBuild for
// it is the cheapest request that proves that a controller is alive.
const noBuild = 0

type timeouts struct {
	// firstContact bounds retries while no controller has ever accepted a connection.
	firstContact time.Duration
	// failover bounds retries after the last sign of life of the chosen controller.
	failover time.Duration
	// silence is the time after which a controller that has not answered a probe is abandoned.
	silence time.Duration
	// overdue is the time after which an unanswered probe makes the router look for a new coordinator.
	overdue time.Duration
	// probeInterval separates the probes that accompany a long call.
	probeInterval time.Duration
	// retryInterval separates attempts, and the hedged requests within one lookup.
	retryInterval time.Duration
}

var defaultTimeouts = timeouts{
	firstContact:  2 * time.Second,
	failover:      30 * time.Second,
	silence:       3 * time.Second,
	overdue:       250 * time.Millisecond,
	probeInterval: time.Second,
	retryInterval: 100 * time.Millisecond,
}

var errSilent = errors.New("controller is silent")

// router chooses the controller for each call, and repeats the call when that controller fails.
type router struct {
	controllers []string
	connect     func(address string) (grpc.ClientConnInterface, error)
	timeouts    timeouts
	// hasContact is set once any controller has accepted a connection.
	hasContact atomic.Bool
	// routes maps a build id, or noBuild, to the address that last served it.
	routes sync.Map
}

func newRouter(controllers []string, connect func(string) (grpc.ClientConnInterface, error), timeouts timeouts) *router {
	// A random order spreads the clients of a pool over its controllers.
	shuffled := slices.Clone(controllers)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return &router{controllers: shuffled, connect: connect, timeouts: timeouts}
}

// routeCall runs call against the controller that serves build until the result is not UNAVAILABLE.
func (r *router) routeCall(ctx context.Context, build uint64, call Call) error {
	lastAliveTime := time.Now()
	for {
		address, err := r.findAddress(ctx, build)
		if err == nil {
			err = r.callWithProbes(ctx, build, address, call, &lastAliveTime)
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case status.Code(err) != codes.Unavailable:
			return &callError{err}
		}
		r.routes.Delete(build)
		elapsed := time.Since(lastAliveTime)
		if !r.hasContact.Load() && elapsed > r.timeouts.firstContact {
			return &callError{fmt.Errorf("cannot connect to the cluster: %w", err)}
		}
		if elapsed > r.timeouts.failover {
			return &callError{fmt.Errorf("the cluster has been unavailable for %s: %w", r.timeouts.failover, err)}
		}
		wakeup.SleepFor(ctx, r.timeouts.retryInterval)
	}
}

// callWithProbes runs call, and cancels it if the controller stops answering: a paused process or a
// partition closes no connection. Each answered probe advances lastAliveTime.
func (r *router) callWithProbes(ctx context.Context, build uint64, address string, call Call, lastAliveTime *time.Time) error {
	connection, err := r.connect(address)
	if err != nil {
		return err
	}
	callCtx, cancel := context.WithCancelCause(ctx)
	var prober sync.WaitGroup
	prober.Go(func() {
		for wakeup.SleepFor(callCtx, r.timeouts.probeInterval) {
			err := r.probeController(callCtx, build, address)
			if errors.Is(err, errSilent) {
				cancel(err)
			} else if callCtx.Err() == nil && status.Code(err) != codes.Unavailable {
				*lastAliveTime = time.Now()
			}
		}
	})
	err = call(callCtx, connection)
	cancel(nil)
	prober.Wait()
	if cause := context.Cause(callCtx); err != nil && errors.Is(cause, errSilent) {
		return status.Errorf(codes.Unavailable, "%s: %v", address, cause)
	}
	return err
}

// probeController returns errSilent if the controller at address does not answer in time or, while
// its answer is overdue, the pool gives build to another controller.
func (r *router) probeController(ctx context.Context, build uint64, address string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 2)
	go func() {
		_, err := r.requestStatus(ctx, address, noBuild)
		results <- err
	}()
	go func() {
		for build != noBuild && wakeup.SleepFor(ctx, r.timeouts.overdue) {
			if current, err := r.lookUpAddress(ctx, build); err == nil && current != address {
				results <- fmt.Errorf("%w, and %s has replaced it", errSilent, current)
				return
			}
		}
	}()
	return <-results
}

// requestStatus asks the controller at address for the status of build.
func (r *router) requestStatus(ctx context.Context, address string, build uint64) (*pb.BuildStatus, error) {
	connection, err := r.connect(address)
	if err != nil {
		return nil, err
	}
	requestCtx, cancel := context.WithTimeout(ctx, r.timeouts.silence)
	defer cancel()
	var controller peer.Peer
	buildStatus, err := pb.NewPoolServiceClient(connection).GetBuild(requestCtx, &pb.BuildRequest{Build: build}, grpc.Peer(&controller))
	if controller.Addr != nil {
		r.hasContact.Store(true)
	}
	if status.Code(err) == codes.DeadlineExceeded {
		return nil, fmt.Errorf("%w for %s", errSilent, r.timeouts.silence)
	}
	return buildStatus, err
}

type lookupResult struct {
	address string
	status  *pb.BuildStatus
	err     error
}

// findAddress returns the address that last served build, or else looks it up.
func (r *router) findAddress(ctx context.Context, build uint64) (string, error) {
	if address, found := r.routes.Load(build); found {
		return address.(string), nil
	}
	address, err := r.lookUpAddress(ctx, build)
	if err == nil {
		r.routes.Store(build, address)
	}
	return address, err
}

// lookUpAddress asks one controller which address serves build, and the next as soon as the
// previous has failed or has taken retryInterval.
func (r *router) lookUpAddress(ctx context.Context, build uint64) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan lookupResult, len(r.controllers))
	var failures []string
	for askedCount := 0; len(failures) < len(r.controllers); {
		var hedge <-chan time.Time
		if askedCount < len(r.controllers) {
			address := r.controllers[askedCount]
			askedCount++
			hedge = time.After(r.timeouts.retryInterval)
			go func() {
				buildStatus, err := r.requestStatus(ctx, address, build)
				results <- lookupResult{address, buildStatus, err}
			}()
		}
		select {
		case <-hedge:
		case result := <-results:
			if !errors.Is(result.err, errSilent) && status.Code(result.err) != codes.Unavailable {
				return deriveAddress(build, result)
			}
			failures = append(failures, fmt.Sprintf("\n  %s: %v", result.address, result.err))
		}
	}
	slices.Sort(failures)
	// gRPC keeps only the text of the error of a dial.
	isOutage := func(failure string) bool { return !strings.Contains(failure, transport.ErrRefused.Error()) }
	if !slices.ContainsFunc(failures, isOutage) {
		return "", status.Errorf(codes.PermissionDenied, "no controller accepts the connection:%s", strings.Join(failures, ""))
	}
	return "", status.Errorf(codes.Unavailable, "no controller is available:%s", strings.Join(failures, ""))
}

// deriveAddress returns the address that serves build, according to one controller's answer.
func deriveAddress(build uint64, result lookupResult) (string, error) {
	switch {
	case build == noBuild && status.Code(result.err) == codes.NotFound:
		return result.address, nil
	case result.err != nil:
		return "", result.err
	case result.status.End != nil:
		return result.address, nil
	case result.status.CoordinatorAddress == "":
		return "", status.Errorf(codes.Unavailable, "build %s has no coordinator", FormatBuildID(build))
	default:
		return result.status.CoordinatorAddress, nil
	}
}
