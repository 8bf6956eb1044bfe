package artifact

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

const (
	// pingDelay is how long a call may stay unanswered before a ping tells a slow node from a broken route.
	pingDelay = 250 * time.Millisecond
	// pingTimeout is how long a ping may take. It is also how long its result serves all calls on its route.
	pingTimeout = 750 * time.Millisecond
	// suspicionDuration is how long a node is tried last after a route to it failed.
	suspicionDuration = 5 * time.Second
	// tunnelRetryDelay is how long a tunnel that has failed is not dialled again.
	tunnelRetryDelay = time.Second
	// directRetryInterval is how often a member that uses a tunnel pings the node directly.
	directRetryInterval = 5 * time.Second
)

var errNodeGone = errors.New("node is dead or has restarted")

// expiringSet is a set whose elements each have a lifetime. The zero value is empty.
type expiringSet[Key comparable] struct {
	deadlines sync.Map // Key -> time.Time
}

func (s *expiringSet[Key]) addKey(key Key, lifetime time.Duration) {
	s.deadlines.Store(key, time.Now().Add(lifetime))
}

func (s *expiringSet[Key]) removeKey(key Key) { s.deadlines.Delete(key) }

func (s *expiringSet[Key]) containsKey(key Key) bool {
	deadline, found := s.deadlines.Load(key)
	return found && time.Now().Before(deadline.(time.Time))
}

// route leads to target: through a tunnel at the controller with tunnelAddress, or directly if that is empty.
type route struct {
	target        *member
	tunnelAddress string
}

func (path route) isTunnel() bool { return path.tunnelAddress != "" }

func (path route) getTarget() transport.Target {
	return transport.Target{Address: path.target.GetAddress(), Role: identity.RoleNode, Name: path.target.GetName(), TunnelAddress: path.tunnelAddress}
}

// isResponsive reports whether a call to m is expected to succeed at once.
func (r *Remote) isResponsive(m *member) bool {
	return m.isAlive() && !r.suspects.containsKey(m.GetName())
}

// disputeVerdict returns a copy of m that is called through tunnels even if it is dead.
func (m *member) disputeVerdict() *member {
	disputed := *m
	disputed.isVerdictDisputed = true
	return &disputed
}

// isVerdictRefuted reports whether m has answered within lossGracePeriod, although it had been declared dead.
func (r *Remote) isVerdictRefuted(m *member) bool {
	return r.refutedVerdicts.containsKey(computeFingerprint(m))
}

// isVerdictInDoubt reports whether there is a reason to believe that m, if it was declared dead, is alive.
func (r *Remote) isVerdictInDoubt(m *member) bool {
	return m.isVerdictDisputed || r.isVerdictRefuted(m)
}

// listRoutes returns the routes to target, the most promising one first.
func (r *Remote) listRoutes(target *member) []route {
	routes := []route{{target: target}}
	// A controller's verdict may stem from its own isolation, so it asks the others for a dead node too.
	// A node does so only with a reason to doubt the verdict, because all nodes would otherwise load the controllers after a failure.
	workingAddress, hasTunnel := r.workingTunnels.Load(target.GetName())
	if target.isDead() && r.local != nil && !r.isVerdictInDoubt(target) && !hasTunnel {
		return routes
	}
	addresses := r.pool.ListControllerAddresses()
	for index := range addresses {
		path := route{target, addresses[(uint64(index)+target.nameHash>>1)%uint64(len(addresses))]}
		if !r.failedTunnels.containsKey(path.getTarget()) {
			routes = append(routes, path)
		}
	}
	const networkImpairment = pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK
	if self := r.findSelf(); target.isDead() || target.impairment == networkImpairment || self != nil && self.impairment == networkImpairment {
		routes = append(routes[1:], routes[0])
	}
	if hasTunnel {
		if index := slices.Index(routes, route{target, workingAddress.(string)}); index > 0 {
			routes[0], routes[index] = routes[index], routes[0]
		}
	}
	return routes
}

// recordSuccess makes a tunnel the first route to its node, until a ping shows that the direct one works.
func (r *Remote) recordSuccess(path route) {
	name := path.target.GetName()
	if path.target.isDead() {
		r.refutedVerdicts.addKey(computeFingerprint(path.target), lossGracePeriod)
	}
	if !path.isTunnel() {
		r.workingTunnels.Delete(name)
		return
	}
	r.failedTunnels.removeKey(path.getTarget())
	r.workingTunnels.Store(name, path.tunnelAddress)
	if !r.directRetries.containsKey(name) && !path.target.isDead() {
		r.directRetries.addKey(name, directRetryInterval)
		go func() {
			if r.pingRoute(route{target: path.target}) == nil {
				r.workingTunnels.Delete(name)
			}
		}()
	}
}

func (r *Remote) recordFailure(path route) {
	r.suspects.addKey(path.target.GetName(), suspicionDuration)
	if path.isTunnel() {
		r.failedTunnels.addKey(path.getTarget(), tunnelRetryDelay)
		r.workingTunnels.CompareAndDelete(path.target.GetName(), path.tunnelAddress)
	}
}

func sendPing(ctx context.Context, connection grpc.ClientConnInterface) (*pb.Empty, error) {
	return pb.NewArtifactStoreServiceClient(connection).Ping(ctx, &pb.PingRequest{})
}

func (r *Remote) pingRoute(path route) error {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	_, err := callRoute(ctx, r, path, sendPing)
	return err
}

// waitForSilence returns true once path has not answered a ping, or false once ctx has ended.
func (r *Remote) waitForSilence(ctx context.Context, path route) bool {
	for ctx.Err() == nil {
		_, err, _ := r.pings.Do(fmt.Sprint(path.getTarget()), func() (any, error) {
			err := r.pingRoute(path)
			if err == nil {
				r.busyNodes.addKey(path.target.GetName(), 2*pingTimeout)
				wakeup.SleepFor(context.Background(), pingTimeout)
			}
			return nil, err
		})
		if err != nil {
			return ctx.Err() == nil
		}
	}
	return false
}

// nodeCall is an idempotent gRPC call.
type nodeCall[Response any] = func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error)

func callRoute[Response any](ctx context.Context, r *Remote, path route, call nodeCall[Response]) (response Response, err error) {
	connection, err := r.dialer.GetConnection(path.getTarget())
	if err != nil {
		return response, err
	}
	return call(ctx, connection)
}

// CallNode runs an idempotent call on the node with the given name, through a controller if the direct route has failed.
// It does so for a dead node too: the pool view may come from the only controller that cannot reach it.
func CallNode[Response any](ctx context.Context, s *Service, name string, call nodeCall[Response]) (response Response, err error) {
	return CallRemoteNode(ctx, s.remote, name, call)
}

// CallRemoteNode is CallNode for a member without a store.
func CallRemoteNode[Response any](ctx context.Context, r *Remote, name string, call nodeCall[Response]) (response Response, err error) {
	target := r.getView().membersByName[name]
	if target == nil {
		return response, status.Errorf(codes.Unavailable, "the pool view has no node %q", name)
	}
	response, _, err = callNode(ctx, r, target.disputeVerdict(), call)
	return response, err
}

// callNode runs call on target. It adds a call on the next route only when one has failed or its route
// is silent, never because target is slow. It ends when all routes have failed, or when the pool view
// shows that target is gone.
func callNode[Response any](ctx context.Context, r *Remote, target *member, call nodeCall[Response]) (response Response, path route, err error) {
	type result struct {
		response Response
		path     route
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	routes := r.listRoutes(target)
	results, silences := make(chan result, len(routes)), make(chan route, len(routes))
	startTime, startedCount := time.Now(), 0
	var pending []route
	startCall := func() {
		path := routes[startedCount]
		startedCount, pending = startedCount+1, append(pending, path)
		go func() {
			watchContext, stopWatch := context.WithCancel(ctx)
			defer stopWatch()
			defer time.AfterFunc(pingDelay, func() {
				if r.waitForSilence(watchContext, path) {
					silences <- path
				}
			}).Stop()
			response, err := callRoute(ctx, r, path, call)
			results <- result{response, path, err}
		}()
	}
	startCall()
	ticker := time.NewTicker(2 * pingDelay)
	defer ticker.Stop()
	for {
		var failed route
		select {
		case outcome := <-results:
			if code := status.Code(outcome.err); code != codes.Unavailable && code != codes.Canceled && code != codes.DeadlineExceeded {
				r.recordSuccess(outcome.path)
				return outcome.response, outcome.path, outcome.err
			}
			failed, err = outcome.path, outcome.err
			pending = slices.DeleteFunc(pending, func(path route) bool { return path == failed })
		case failed = <-silences:
		case <-ticker.C:
			// A node that was dead from the start is given each route once. A controller refuses a tunnel to
			// a node without a session at once, so a slow tunnel does not confirm a verdict that is in doubt.
			awaitsTunnel := r.isVerdictInDoubt(target) && slices.ContainsFunc(pending, route.isTunnel) && time.Since(startTime) < lossGracePeriod
			if !r.getView().isCurrent(target) && (!target.isDead() || startedCount == len(routes) && !awaitsTunnel) {
				return response, path, errNodeGone
			}
			continue
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return response, path, ctx.Err()
		}
		r.recordFailure(failed)
		if failed == routes[startedCount-1] && startedCount < len(routes) {
			startCall()
		}
		if len(pending) == 0 {
			return response, path, err
		}
	}
}
