package artifact

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// relayDelay is how long a direct call may stay unanswered before it is also sent through a relay.
	relayDelay = 500 * time.Millisecond
	// suspicionDuration is how long a node is tried last after its direct link failed.
	suspicionDuration = 5 * time.Second
)

var errNodeGone = errors.New("node is dead or has restarted")

// expiringSet is a set of node names, each with a lifetime. The zero value is empty.
type expiringSet struct {
	deadlines sync.Map // name -> time.Time
}

func (s *expiringSet) addMember(m *member, lifetime time.Duration) {
	s.deadlines.Store(m.GetName(), time.Now().Add(lifetime))
}

func (s *expiringSet) containsMember(m *member) bool {
	deadline, found := s.deadlines.Load(m.GetName())
	return found && time.Now().Before(deadline.(time.Time))
}

func (s *expiringSet) listMembers(view *poolView) (members []*member) {
	for name := range s.deadlines.Range {
		if m := view.membersByName[name.(string)]; m != nil && s.containsMember(m) {
			members = append(members, m)
		}
	}
	return members
}

// route leads to target, through relay unless that is nil.
type route struct {
	target, relay *member
}

// getFirstHop also returns the forward_to of requests on the route.
func (path route) getFirstHop() (target transport.Target, forwardTo string) {
	hop := path.target
	if path.relay != nil {
		hop, forwardTo = path.relay, path.target.GetName()
	}
	return transport.Target{Address: hop.GetAddress(), Role: identity.RoleNode, Name: hop.GetName()}, forwardTo
}

// connectRoute returns the client of the first hop, and the forward_to of requests on the route.
func (r *Remote) connectRoute(path route) (client pb.ArtifactStoreServiceClient, forwardTo string, err error) {
	target, forwardTo := path.getFirstHop()
	connection, err := r.dialer.GetConnection(target)
	if err != nil {
		return nil, "", err
	}
	return pb.NewArtifactStoreServiceClient(connection), forwardTo, nil
}

// isResponsive reports whether a direct call to m is expected to succeed.
func (r *Remote) isResponsive(m *member) bool {
	return m.isAlive() && !r.suspects.containsMember(m)
}

// selectRelay returns a third node, a responsive one if possible, or nil. A slow pool must not get new
// connections for every call, so it is mostly a node of this member's first replica groups. Generation n
// or above has a probability of 1/(n+1), so repeated calls reach any node.
func (r *Remote) selectRelay(target *member) *member {
	var nameHash uint64
	if r.local != nil {
		nameHash = r.local.groups.nameHash
	}
	key := newReplicaGroup(nameHash, uint16(math.MaxUint16/(1+rand.IntN(math.MaxUint16))-1))
	view := r.getView()
	isThird := func(m *member) bool { return m.isAlive() && !r.isSelf(m) && m.GetName() != target.GetName() }
	if relay := view.selectMember(key, func(m *member) bool { return isThird(m) && r.isResponsive(m) }); relay != nil {
		return relay
	}
	return view.selectMember(key, isThird)
}

// callNode runs an idempotent call on target. If the direct call fails or is slower than
// relayDelay plus expectedDuration, it races with calls through relays. callNode aborts when all
// calls have failed, or when the pool view shows that target is gone.
func callNode[T any](ctx context.Context, r *Remote, target *member, expectedDuration time.Duration,
	call func(ctx context.Context, client pb.ArtifactStoreServiceClient, forwardTo string) (T, error),
) (response T, path route, err error) {
	const maxCallCount = 3
	type result struct {
		response T
		path     route
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, maxCallCount)
	startedCount, failedCount := 0, 0
	startCall := func(path route) {
		startedCount++
		go func() {
			var response T
			client, forwardTo, err := r.connectRoute(path)
			if err == nil {
				response, err = call(ctx, client, forwardTo)
			}
			results <- result{response, path, err}
		}()
	}
	startCall(route{target: target})
	ticker := time.NewTicker(relayDelay)
	defer ticker.Stop()
	for startTime := time.Now(); ; {
		select {
		case outcome := <-results:
			if outcome.err == nil {
				if outcome.path.relay != nil {
					r.suspects.addMember(target, suspicionDuration)
				}
				return outcome.response, outcome.path, nil
			}
			failedCount, err = failedCount+1, outcome.err
		case <-ticker.C:
			if !r.getView().isCurrent(target) {
				return response, path, errNodeGone
			}
			if time.Since(startTime) < expectedDuration {
				continue
			}
		case <-ctx.Done():
			return response, path, ctx.Err()
		}
		if startedCount < maxCallCount && !target.isDead() {
			if relay := r.selectRelay(target); relay != nil {
				startCall(route{target, relay})
			}
		}
		if failedCount == startedCount {
			return response, path, err
		}
	}
}
