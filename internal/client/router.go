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
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// noBuild is the build id of requests that any controller serves. No build has it, so LocateBuild for
// it is the cheapest request that proves that a controller is alive.
const noBuild = 0

type timeouts struct {
	// firstContact bounds retries while no controller has ever accepted a connection.
	firstContact time.Duration
	// failover bounds retries after the failure of a controller that was healthy.
	failover time.Duration
	// silence is the time after which a controller that has not answered a probe is abandoned.
	silence time.Duration
	// overdue is the time after which an unanswered probe makes the router look for a new coordinator.
	overdue time.Duration
	// probeInterval separates the probes that accompany a long call.
	probeInterval time.Duration
	// retryInterval separates attempts, and the hedged requests within one lookup.
	retryInterval time.Duration
	// stall bounds a transfer without progress on a controller that reports no problem. It allows for
	// the verification and replication of the largest artifact.
	stall time.Duration
	// notice is the duration after which the user is told the reason for a wait, and noticeRepetition separates repetitions.
	notice, noticeRepetition time.Duration
}

var defaultTimeouts = timeouts{
	firstContact:     2 * time.Second,
	failover:         30 * time.Second,
	silence:          3 * time.Second,
	overdue:          250 * time.Millisecond,
	probeInterval:    time.Second,
	retryInterval:    100 * time.Millisecond,
	stall:            5 * time.Minute,
	notice:           2 * time.Second,
	noticeRepetition: 10 * time.Second,
}

// router chooses the controller for each call, and repeats the call when that controller fails.
type router struct {
	// controllersMutex guards controllers, which only grows.
	controllersMutex sync.Mutex
	controllers      []string
	// reloadControllers returns the addresses that are configured now. It may be nil.
	reloadControllers func() []string
	connect           func(address string) (grpc.ClientConnInterface, error)
	// callEarly is as revocationFetcher.callEarly.
	callEarly  func(address string, call earlyCall) error
	getTraffic func(address string) *transport.Traffic
	// isOwnRevocation is as identity.Credentials.IsOwnRevocation.
	isOwnRevocation func(errorText string) bool
	// announceWait receives a line for the user with the reason for a long wait.
	announceWait func(text string)
	timeouts     timeouts
	*poolKnowledge
	// poolIdentity excludes the controllers of other pools from routes.
	poolIdentity *PoolIdentity
	outage       sharedOutage
	// isTemporary is as in Config.
	isTemporary bool
}

// poolKnowledge is shared by a client and its clones.
type poolKnowledge struct {
	// hasContact is set once any controller has accepted a connection.
	hasContact atomic.Bool
	// routes maps a routeKey to the route that last served it.
	routes sync.Map
}

// route names the controller that serves a build.
type route struct {
	address string
	// hasBuildEnded is set if any controller could serve the build, from what the nodes have stored.
	hasBuildEnded bool
}

// request is a call together with what the router must know about it.
type request struct {
	build ids.Build
	// affinity selects the controller that is asked first, so that requests for noBuild can use all of them.
	affinity uint64
	// transfer describes a call that moves artifacts to or from the nodes. It is empty for any other.
	transfer string
	call     Call
}

type routeKey struct {
	build           ids.Build
	controllerIndex int
}

func newRouter(controllers []string, connect func(string) (grpc.ClientConnInterface, error), getTraffic func(string) *transport.Traffic) *router {
	// A random order spreads the clients of a pool over its controllers.
	shuffled := slices.Clone(controllers)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	callEarly := func(address string, call earlyCall) error {
		connection, err := connect(address)
		if err == nil {
			_, _ = call(connection) // The caller keeps both results.
		}
		return err
	}
	return &router{
		controllers: shuffled, connect: connect, callEarly: callEarly, getTraffic: getTraffic, announceWait: func(string) {}, timeouts: defaultTimeouts,
		poolIdentity: &PoolIdentity{}, poolKnowledge: &poolKnowledge{}, isOwnRevocation: func(string) bool { return false },
	}
}

func (r *router) listControllers() []string {
	r.controllersMutex.Lock()
	defer r.controllersMutex.Unlock()
	return r.controllers
}

// addReloadedControllers lets a client outlast the replacement of all controllers of its start.
func (r *router) addReloadedControllers() {
	if r.reloadControllers != nil {
		r.addControllers(r.reloadControllers()...)
	}
}

// addControllers does nothing without a pool id, since addresses cannot then be verified.
func (r *router) addControllers(addresses ...string) {
	if r.poolIdentity.id.Load() == 0 {
		return
	}
	r.controllersMutex.Lock()
	defer r.controllersMutex.Unlock()
	for _, address := range addresses {
		if !slices.Contains(r.controllers, address) {
			r.controllers = append(r.controllers, address)
		}
	}
}

// routeRequest runs the call against the controller that serves its build until the result is not
// UNAVAILABLE. After a controller has failed the call, it tries all others before that one again.
func (r *router) routeRequest(ctx context.Context, request request) error {
	controllers := r.listControllers()
	key := routeKey{request.build, int(request.affinity % uint64(max(len(controllers), 1)))}
	controllers = slices.Concat(controllers[key.controllerIndex:], controllers[:key.controllerIndex])
	candidates := controllers
	var outage, announcedTimeout time.Duration
	for {
		startTime, current := time.Now(), &attempt{router: r, request: &request}
		var err error
		if current.route, err = r.findRoute(ctx, key, candidates); err != nil {
			r.addReloadedControllers()
			if controllers = append(controllers, r.listControllers()[len(controllers):]...); len(candidates) < len(controllers) {
				candidates = controllers
				current.route, err = r.findRoute(ctx, key, candidates)
			}
		}
		if err == nil {
			err = current.runCall(ctx)
		}
		switch {
		case err == nil:
			r.endOutage()
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case status.Code(err) != codes.Unavailable:
			return &callError{err}
		}
		r.routes.Delete(key)
		// The address of a running build's coordinator is the same whichever controller is asked.
		if request.build == noBuild || current.route.hasBuildEnded {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(address string) bool { return address == current.route.address })
		}
		// An attempt takes longer than this bound only if the process was suspended, which is no outage.
		outage += min(time.Since(startTime), r.timeouts.probeInterval+r.timeouts.silence)
		if current.wasHealthy.Load() {
			outage, announcedTimeout = 0, 0
		}
		timeout, isBrief := r.getOutageTimeout(ctx, current)
		if longestOutage := r.outage.extendOutage(outage); isBrief {
			outage = longestOutage
		}
		switch hasContact := r.hasContact.Load(); {
		case !hasContact && outage > r.timeouts.firstContact:
			return &callError{fmt.Errorf("cannot connect to the cluster: %w", err)}
		case outage > timeout:
			return &callError{fmt.Errorf("the cluster has been unavailable for %s: %w", timeout, err)}
		case hasContact && !isBrief && outage > r.timeouts.notice && timeout > announcedTimeout:
			announcedTimeout = timeout
			r.announceOutage(timeout, err)
		}
		retryInterval := r.timeouts.retryInterval
		if outage > r.timeouts.failover {
			retryInterval = longOutageRetryInterval
		}
		wakeup.SleepFor(ctx, retryInterval)
		outage += retryInterval
	}
}

// requestStatus asks the controller at address where build is served.
func (r *router) requestStatus(ctx context.Context, address string, build ids.Build) (buildStatus *pb.BuildStatus, err error) {
	var trailer metadata.MD
	connectErr := r.callEarly(address, func(connection grpc.ClientConnInterface) (*peer.Peer, error) {
		requestCtx, cancel := context.WithTimeout(ctx, r.timeouts.silence)
		defer cancel()
		var controller peer.Peer
		trailer = nil
		buildStatus, err = pb.NewPoolServiceClient(connection).LocateBuild(requestCtx, &pb.BuildRequest{Build: build}, grpc.Peer(&controller), grpc.Trailer(&trailer))
		if controller.Addr != nil {
			r.hasContact.Store(true)
		}
		return &controller, err
	})
	if connectErr != nil {
		return nil, connectErr
	}
	if status.Code(err) == codes.DeadlineExceeded {
		return nil, fmt.Errorf("%w for %s", errSilent, r.timeouts.silence)
	}
	if status.Code(err) != codes.Unavailable {
		if err := r.poolIdentity.checkTrailer(trailer); err != nil {
			return nil, err
		}
	}
	return buildStatus, err
}

type lookupResult struct {
	address string
	status  *pb.BuildStatus
	err     error
}

// findRoute returns the route that last served key, or else looks it up.
func (r *router) findRoute(ctx context.Context, key routeKey, candidates []string) (route, error) {
	if known, found := r.routes.Load(key); found {
		return known.(route), nil
	}
	found, err := r.lookUpRoute(ctx, key.build, candidates)
	if err == nil {
		r.routes.Store(key, found)
	}
	return found, err
}

// recordCoordinator saves the first request for a build its lookup.
func (r *router) recordCoordinator(buildStatus *pb.BuildStatus) {
	if buildStatus.End == nil && buildStatus.CoordinatorAddress != "" {
		r.routes.LoadOrStore(routeKey{build: buildStatus.Build}, route{address: buildStatus.CoordinatorAddress})
	}
}

// lookUpRoute asks the first of candidates which controller serves build, and the next as soon as the
// previous has failed or has taken retryInterval.
func (r *router) lookUpRoute(ctx context.Context, build ids.Build, candidates []string) (route, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan lookupResult, len(candidates))
	var failures []string
	for askedCount := 0; len(failures) < len(candidates); {
		var hedge <-chan time.Time
		if askedCount < len(candidates) {
			address := candidates[askedCount]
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
				return deriveRoute(build, result)
			}
			failures = append(failures, fmt.Sprintf("\n  %s: %v", result.address, result.err))
		}
	}
	slices.Sort(failures)
	// gRPC keeps only the text of the error of a dial.
	isOutage := func(failure string) bool { return !strings.Contains(failure, transport.ErrRefused.Error()) }
	// A revocation is permanent, so a controller that is down now will refuse the certificate too.
	if !slices.ContainsFunc(failures, isOutage) || slices.ContainsFunc(failures, r.isOwnRevocation) {
		return route{}, status.Errorf(codes.PermissionDenied, "no controller accepts the connection:%s", strings.Join(failures, ""))
	}
	return route{}, status.Errorf(codes.Unavailable, "no controller is available:%s", strings.Join(failures, ""))
}

// deriveRoute returns the route of build, according to one controller's answer.
func deriveRoute(build ids.Build, result lookupResult) (route, error) {
	switch {
	case build == noBuild && status.Code(result.err) == codes.NotFound:
		return route{address: result.address}, nil
	case result.err != nil:
		return route{}, result.err
	case result.status.End != nil:
		return route{address: result.address, hasBuildEnded: true}, nil
	case result.status.CoordinatorAddress == "":
		return route{}, status.Errorf(codes.Unavailable, "build %s has no coordinator", FormatBuildID(build))
	default:
		return route{address: result.status.CoordinatorAddress}, nil
	}
}
