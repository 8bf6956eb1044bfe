package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"allstop/internal/base/ids"
	"allstop/internal/net/identity"
)

const (
	// pingTimeout is how long a path may take to answer before the next one is tried beside it. It doubles up to
	// maxSwitchCount times while calls change their path and none completes, as on a saturated link.
	pingTimeout    = 750 * time.Millisecond
	maxSwitchCount = 3
	// suspicionDuration is how long a node is not responsive after its path has failed.
	suspicionDuration = 5 * time.Second
	// directRetryInterval is how often a member that uses a tunnel pings the node directly.
	directRetryInterval = 5 * time.Second
	// After all paths have failed, no tunnel is tried for tunnelRetryDelay. Nodes wait for deadRetryDelay if
	// the target is dead, since all of them would otherwise load the controllers.
	tunnelRetryDelay = time.Second
	deadRetryDelay   = time.Minute
	// livenessOverrideDuration is how long an answer from a node overrides its health state "dead".
	livenessOverrideDuration = 10 * time.Second
)

// nodeState is what the Directory says about a node.
type nodeState struct {
	direct         Target
	incarnation    uint64
	isDeclaredDead bool
}

// pathSelector chooses the path to a node for as long as its nodeState holds. ErrNodeDead therefore follows
// only attempts that began after the node was declared dead.
type pathSelector struct {
	nodeState
	peers  *Peers
	probes singleflight.Group // By the arguments of checkPath.
	// hasStreamFailed is the outcome of the last stream.
	hasStreamFailed atomic.Bool

	mutex       sync.Mutex
	path        Target
	switchCount int
	// avoidedPaths holds the paths that streams have left since a probe last found no other.
	avoidedPaths []Target
	// failureTime is zero once the node has answered.
	failureTime, answerTime, tunnelRetryTime, directRetryTime time.Time
}

func (s *pathSelector) getPath() (path Target, isResponsive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.path, time.Since(s.failureTime) > suspicionDuration
}

func (s *pathSelector) isDead() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDeclaredDead && time.Since(s.answerTime) > livenessOverrideDuration
}

func (s *pathSelector) isReplaced() bool {
	current, _ := s.peers.getSelector(ids.Node(s.direct.Name))
	return current != s
}

func (s *pathSelector) recordFailure(path Target) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if path == s.path {
		s.failureTime = time.Now()
	}
}

// recordAnswer makes path the chosen one, if that is still replacedPath. Beside a tunnel, it keeps trying the direct path.
func (s *pathSelector) recordAnswer(path, replacedPath Target, isCall bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answerTime, s.failureTime, s.tunnelRetryTime = time.Now(), time.Time{}, time.Time{}
	if isCall {
		s.switchCount = 0
	} else if s.path == replacedPath && path != replacedPath {
		s.path, s.switchCount = path, min(s.switchCount+1, maxSwitchCount)
	}
	if isCall && s.path != s.direct && s.answerTime.After(s.directRetryTime) {
		s.directRetryTime = s.answerTime.Add(directRetryInterval)
		go s.retryDirectPath(path)
	}
}

// retryDirectPath leaves tunnel if the direct path serves both a new connection and the existing one.
func (s *pathSelector) retryDirectPath(tunnel Target) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*pingTimeout)
	defer cancel()
	if c, err := s.peers.dialer.dialLane(ctx, s.direct, laneStream); err == nil {
		if c.Close(); s.peers.dialer.sendPing(ctx, s.direct) == nil {
			s.recordAnswer(s.direct, tunnel, false)
		}
	}
}

// checkPath returns errPathChanged if a call on path should be repeated, ErrNodeDead, the error of ctx, or nil.
// With avoidsPath, a path that streams have not yet left replaces it.
func (s *pathSelector) checkPath(ctx context.Context, path Target, avoidsPath bool) error {
	select {
	case result := <-s.probes.DoChan(fmt.Sprint(path.TunnelAddress, avoidsPath), func() (any, error) { return nil, s.probePaths(path, avoidsPath) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listPaths returns first and its alternatives, and how long each may take before the next is tried.
func (s *pathSelector) listPaths(first Target, avoidsFirst bool) (paths []Target, timeout time.Duration) {
	addresses := s.peers.directory.ListControllerAddresses()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := []Target{first, s.path, s.direct}
	for _, index := range rand.Perm(len(addresses)) {
		if time.Now().After(s.tunnelRetryTime) {
			candidates = append(candidates, Target{s.direct.Address, s.direct.Role, s.direct.Name, addresses[index]})
		}
	}
	if avoidsFirst {
		s.avoidedPaths = append(s.avoidedPaths, first)
	}
	for _, path := range candidates {
		if !slices.Contains(paths, path) && (!avoidsFirst || !slices.Contains(s.avoidedPaths, path)) {
			paths = append(paths, path)
		}
	}
	return paths, pingTimeout << s.switchCount
}

// probePaths chooses the path that answers a ping first. It adds a ping when the previous one has failed or is overdue, or
// at once for a dead node. A pending tunnel to that node may still prove it alive, but the direct path has only its timeout.
func (s *pathSelector) probePaths(first Target, avoidsFirst bool) error {
	type result struct {
		path Target
		err  error
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	paths, timeout := s.listPaths(first, avoidsFirst)
	results := make(chan result, len(paths))
	var pending []Target
	// A tunnel that waits for a node whose session has since ended would not tell the next probe so.
	defer func() { s.peers.dialer.closePendingTunnels(pending) }()
	for startedCount, pingTime := 0, time.Now(); !s.isReplaced(); {
		isOverdue := time.Since(pingTime) >= timeout
		if isOverdue {
			s.recordFailure(first)
		}
		if startedCount < len(paths) && (startedCount == 0 || isOverdue || s.isDeclaredDead || !slices.Contains(pending, paths[startedCount-1])) {
			path := paths[startedCount]
			startedCount, pending, pingTime = startedCount+1, append(pending, path), time.Now()
			go func() { results <- result{path, s.peers.dialer.sendPing(ctx, path)} }()
			continue
		}
		if len(pending) == 0 || s.isDeclaredDead && isOverdue && slices.Equal(pending, []Target{s.direct}) {
			return s.failProbe(len(paths) > 1)
		}
		select {
		case next := <-results:
			if pending = slices.DeleteFunc(pending, func(path Target) bool { return path == next.path }); next.err != nil {
				s.recordFailure(next.path)
			} else if s.recordAnswer(next.path, first, false); next.path == first {
				return nil
			} else {
				return errPathChanged
			}
		case <-time.After(pingDelay):
		}
	}
	return errPathChanged
}

func (s *pathSelector) failProbe(hasTriedTunnels bool) (err error) {
	delay := tunnelRetryDelay
	if s.isDead() {
		if err = ErrNodeDead; s.peers.dialer.credentials.GetIdentity().Role == identity.RoleNode {
			delay = deadRetryDelay
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.path, s.failureTime, s.avoidedPaths = s.direct, time.Now(), nil; hasTriedTunnels {
		s.tunnelRetryTime = time.Now().Add(delay)
	}
	return err
}
