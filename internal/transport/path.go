package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
)

const (
	// pingTimeout is how long a path may take to answer before the next one is tried beside it.
	pingTimeout = 750 * time.Millisecond
	// maxSwitchCount bounds how often that timeout doubles while calls are moved and none completes, as on a saturated link.
	maxSwitchCount = 3
	// suspicionDuration is how long a node is not responsive after a path to it has failed.
	suspicionDuration = 5 * time.Second
	// directRetryInterval is how often a member that uses a tunnel pings the node directly.
	directRetryInterval = 5 * time.Second
	// After all paths have failed, no tunnel is tried for tunnelRetryDelay. Nodes wait for deadRetryDelay if
	// the target is dead, since all of them would otherwise load the controllers.
	tunnelRetryDelay = time.Second
	deadRetryDelay   = time.Minute
	// refutationLifetime is how long an answer outweighs a verdict of death.
	refutationLifetime = 10 * time.Second
)

// pathSelector holds the choice of a path to one incarnation of a node.
type pathSelector struct {
	peers       *Peers
	incarnation uint64
	direct      Target

	mutex sync.Mutex
	path  Target
	// probes holds the probes in progress, by their first path.
	probes      map[Target]*probe
	switchCount int
	// failureTime is when path last failed, and is zero once it has answered. refutationTime is when the node last answered although it was dead.
	failureTime, refutationTime time.Time
	// These times are when tunnels may be tried again for a live and a dead node, and the direct path beside a tunnel.
	tunnelRetryTime, deadRetryTime, directRetryTime time.Time
}

// probe is one search for a path that answers, which all calls on its first path share.
type probe struct {
	done chan struct{}
	err  error // As for checkPath; valid once done is closed.
}

func (s *pathSelector) getPath() Target {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.path
}

// waitForPath is getPath, after the probe of that path if one is in progress.
func (s *pathSelector) waitForPath(ctx context.Context) Target {
	s.mutex.Lock()
	current := s.probes[s.path]
	s.mutex.Unlock()
	if current != nil && !s.isResponsive() {
		select {
		case <-current.done:
		case <-ctx.Done():
		}
	}
	return s.getPath()
}

func (s *pathSelector) isResponsive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failureTime.IsZero() || s.probes[s.path] == nil && time.Since(s.failureTime) > suspicionDuration
}

func (s *pathSelector) isDeclaredDead() bool {
	node := s.peers.findNode(s.direct.Name)
	return node == nil || node.Health == pb.NodeHealth_NODE_HEALTH_DEAD
}

func (s *pathSelector) isReplaced() bool {
	current, err := s.peers.getSelector(s.direct.Name)
	return err != nil || current != s
}

func (s *pathSelector) hasRefutedVerdict() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.refutationTime) < refutationLifetime
}

func (s *pathSelector) recordFailure(path Target) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if path == s.path {
		s.failureTime = time.Now()
	}
}

// recordAnswer makes path the chosen one if that is still replacedPath.
func (s *pathSelector) recordAnswer(path, replacedPath Target) {
	isDead := s.isDeclaredDead()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.path == replacedPath && path != replacedPath {
		s.path, s.switchCount, s.directRetryTime = path, min(s.switchCount+1, maxSwitchCount), time.Now().Add(directRetryInterval)
	}
	s.failureTime, s.tunnelRetryTime, s.deadRetryTime = time.Time{}, time.Time{}, time.Time{}
	if isDead {
		s.refutationTime = time.Now()
	}
}

// recordCall notes that a call has completed on path. If that is a tunnel, it also tries to return to the direct path.
func (s *pathSelector) recordCall(path Target) {
	s.recordAnswer(path, path)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.switchCount = 0; path == s.direct || time.Now().Before(s.directRetryTime) {
		return
	}
	s.directRetryTime = time.Now().Add(directRetryInterval)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		if s.peers.dialer.sendPing(ctx, s.direct, false) == nil {
			s.recordAnswer(s.direct, path)
		}
	}()
}

// checkPath returns errPathChanged if a call on path should be repeated elsewhere, ErrNodeDead, the error of ctx, or nil.
func (s *pathSelector) checkPath(ctx context.Context, path Target) error {
	current := s.startProbe(path)
	select {
	case <-current.done:
		return current.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *pathSelector) startProbe(path Target) *probe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.probes[path]; current != nil {
		return current
	}
	if s.probes == nil {
		s.probes = map[Target]*probe{}
	}
	started := &probe{done: make(chan struct{})}
	s.probes[path] = started
	go func() {
		defer close(started.done)
		started.err = s.runProbe(path)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.probes, path)
	}()
	return started
}

// runProbe starts again if the verdict on the node changes, so that ErrNodeDead follows attempts that began after the verdict.
func (s *pathSelector) runProbe(first Target) error {
	for !s.isReplaced() {
		isDead := s.isDeclaredDead()
		paths, timeout := s.listPaths(first, isDead)
		if answered, found := s.pingPaths(paths, timeout, isDead); found {
			if s.recordAnswer(answered, first); answered == first {
				return nil
			}
			return errPathChanged
		}
		if isDead != s.isDeclaredDead() || s.isReplaced() {
			continue
		}
		isConfirmed := isDead && !s.hasRefutedVerdict()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.path, s.failureTime = s.direct, time.Now(); len(paths) > 1 {
			s.tunnelRetryTime = time.Now().Add(tunnelRetryDelay)
			if isConfirmed && s.peers.dialer.credentials.GetIdentity().Role == identity.RoleNode {
				s.deadRetryTime = time.Now().Add(deadRetryDelay)
			}
		}
		if isConfirmed {
			return ErrNodeDead
		}
		return nil
	}
	return errPathChanged
}

// listPaths returns first and its alternatives, and how long each may take before the next is tried.
func (s *pathSelector) listPaths(first Target, isDead bool) (paths []Target, timeout time.Duration) {
	addresses := s.peers.directory.ListControllerAddresses()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	paths = []Target{first, s.path, s.direct}
	if !isDead && time.Now().After(s.tunnelRetryTime) || isDead && time.Now().After(s.deadRetryTime) {
		for _, index := range rand.Perm(len(addresses)) {
			tunnel := s.direct
			tunnel.TunnelAddress = addresses[index]
			paths = append(paths, tunnel)
		}
	}
	var distinct []Target
	for _, path := range paths {
		if !slices.Contains(distinct, path) {
			distinct = append(distinct, path)
		}
	}
	return distinct, pingTimeout << s.switchCount
}

// pingPaths returns the path that answers first. It adds a ping when the previous one has failed or has taken timeout. It gives
// up when all have failed or the verdict changes, and for a dead node when only the direct path remains and has had its timeout.
func (s *pathSelector) pingPaths(paths []Target, timeout time.Duration, isDead bool) (answered Target, found bool) {
	type result struct {
		path Target
		err  error
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	results := make(chan result, len(paths))
	ticker := time.NewTicker(pingDelay)
	defer ticker.Stop()
	var pending []Target
	// A tunnel that waits for a node whose session has since ended would not tell the next probe so.
	defer func() {
		for _, path := range pending {
			s.peers.dialer.closePendingTunnel(path)
		}
	}()
	var pingTime time.Time
	for startedCount := 0; ; {
		isOverdue := time.Since(pingTime) >= timeout
		if isOverdue && startedCount > 0 {
			s.recordFailure(paths[0])
		}
		if startedCount < len(paths) && (isOverdue || isDead || !slices.Contains(pending, paths[startedCount-1])) {
			path := paths[startedCount]
			startedCount, pending, pingTime = startedCount+1, append(pending, path), time.Now()
			go func() { results <- result{path, s.peers.dialer.sendPing(ctx, path, false)} }()
			continue
		}
		if len(pending) == 0 || isDead && isOverdue && slices.Equal(pending, []Target{s.direct}) {
			return answered, false
		}
		select {
		case next := <-results:
			if pending = slices.DeleteFunc(pending, func(path Target) bool { return path == next.path }); next.err == nil {
				return next.path, true
			}
			s.recordFailure(next.path)
		case <-ticker.C:
			if isDead != s.isDeclaredDead() || s.isReplaced() {
				return answered, false
			}
		}
	}
}
