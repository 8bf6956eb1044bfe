package artifact

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

const (
	// predictionTimeout bounds the wait for the nodes where replicas belong.
	predictionTimeout = time.Second
	// locateTimeout bounds one Locate call in a search of all nodes, which then repeats it.
	locateTimeout = 5 * time.Second
	// likelyHolderTimeout is how long a search waits for live nodes that should have a copy before it
	// asks all the others. When the pool is slow, such searches on every node would overwhelm it.
	likelyHolderTimeout = 8 * time.Second
	// maxSearchCallCount bounds the Locate calls of one process's searches of all nodes.
	maxSearchCallCount = 8
	// lossGracePeriod delays a loss report if the pool view itself is uncertain; see isLossUncertain.
	lossGracePeriod = 10 * time.Second
)

var searchCallSlots = semaphore.NewWeighted(maxSearchCallCount)

// holder is a node that has an acceptable copy.
type holder struct {
	path route
	size int64
}

// search finds a holder for each of several digests. One goroutine uses it.
type search struct {
	remote  *Remote
	digests []digest
	// hint applies to all digests.
	hint locationHint
	// buildLimit and build are as in pb.LocateRequest.
	buildLimit uint32
	build      uint64
	// accept filters the copies of digests[index].
	accept func(index int, location *pb.ArtifactLocation) bool

	holders map[int]holder // by index into digests
}

func (s *search) isComplete() bool { return len(s.holders) == len(s.digests) }

// queryPredictedNodes asks the nodes where replicas belong, for at most predictionTimeout.
func (s *search) queryPredictedNodes(ctx context.Context) {
	view := s.remote.getView()
	queries := map[*member][]int{}
	for index, name := range s.digests {
		for _, m := range view.selectReplicas(name, s.hint.group, (*member).acceptsReplicas) {
			if s.remote.isResponsive(m) {
				queries[m] = append(queries[m], index)
			}
		}
	}
	s.queryMembers(ctx, queries, predictionTimeout, nil)
}

// queryLikelyNodes asks the node of the hint and those where replicas belong, until the search is complete,
// each has answered or is dead, or likelyHolderTimeout has passed. The search has one digest.
func (s *search) queryLikelyNodes(ctx context.Context) {
	view := s.remote.getView()
	queries := map[*member][]int{}
	for _, m := range append(view.selectReplicas(s.digests[0], s.hint.group, (*member).acceptsReplicas), view.membersByName[s.hint.node]) {
		if m != nil && !m.isDead() {
			queries[m] = []int{0}
		}
	}
	s.queryMembers(ctx, queries, likelyHolderTimeout, nil)
}

// queryAllNodes returns once the search is complete, or at least two nodes and every node that is not
// dead have answered. Dead nodes are asked once too, since the verdict may be out of date.
func (s *search) queryAllNodes(ctx context.Context) error {
	answered := map[uint64]bool{} // by fingerprint, so that a new incarnation is asked again
	for isFirstRound := true; !s.isComplete(); isFirstRound = false {
		var indexes []int
		for index := range s.digests {
			if _, found := s.holders[index]; !found {
				indexes = append(indexes, index)
			}
		}
		queries := map[*member][]int{}
		for _, m := range s.remote.getView().members {
			if !answered[computeFingerprint(m)] && (isFirstRound || !m.isDead()) {
				queries[m] = indexes
			}
		}
		if len(queries) == 0 && len(answered) >= 2 {
			return nil
		}
		if !isFirstRound {
			if !wakeup.SleepFor(ctx, retryInterval) {
				return ctx.Err()
			}
		}
		for _, m := range s.queryMembers(ctx, queries, locateTimeout, searchCallSlots) {
			answered[computeFingerprint(m)] = true
		}
	}
	return nil
}

// queryMembers asks each member about the digests with the given indexes, until the search is
// complete. It returns the members that answered. Each call holds one of slots, unless that is nil,
// and has timeout from then on.
func (s *search) queryMembers(ctx context.Context, queries map[*member][]int, timeout time.Duration, slots *semaphore.Weighted) (answered []*member) {
	type answer struct {
		source   *member
		response *pb.LocateResponse
		path     route
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(queries))
	for m, indexes := range queries {
		go func() {
			if slots != nil {
				if err := slots.Acquire(ctx, 1); err != nil {
					answers <- answer{err: err}
					return
				}
				defer slots.Release(1)
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			digests := make([][]byte, len(indexes))
			for position, index := range indexes {
				digests[position] = s.digests[index][:]
			}
			response, path, err := callNode(ctx, s.remote, m, 0,
				func(ctx context.Context, client pb.ArtifactStoreServiceClient, forwardTo string) (*pb.LocateResponse, error) {
					return client.Locate(ctx, &pb.LocateRequest{ForwardTo: forwardTo, Digests: digests, BuildLimit: s.buildLimit, Build: s.build})
				})
			answers <- answer{m, response, path, err}
		}()
	}
	if s.holders == nil {
		s.holders = map[int]holder{}
	}
	for range queries {
		next := <-answers
		if next.err != nil {
			continue
		}
		answered = append(answered, next.source)
		indexes := queries[next.source]
		for _, location := range next.response.GetLocations() {
			if position := int(location.GetIndex()); position < len(indexes) && s.accept(indexes[position], location) {
				s.holders[indexes[position]] = holder{next.path, location.GetSize()}
			}
		}
		if s.isComplete() {
			break
		}
	}
	return answered
}

// findHolder asks all nodes for id. It returns ErrLost if none has a copy.
func (r *Remote) findHolder(ctx context.Context, id contentID, hint locationHint) (route, error) {
	for startTime := time.Now(); ; {
		s := &search{remote: r, digests: []digest{id.digest}, hint: hint, buildLimit: 1,
			accept: func(_ int, location *pb.ArtifactLocation) bool { return location.GetSize() == id.size }}
		s.queryLikelyNodes(ctx)
		if err := s.queryAllNodes(ctx); err != nil {
			return route{}, err
		}
		if s.isComplete() {
			return s.holders[0].path, nil
		}
		if !isLossUncertain(r.getView(), id.digest, hint) || time.Since(startTime) > lossGracePeriod {
			lostArtifacts.Inc()
			return route{}, newLostError(id.digest)
		}
		if !wakeup.SleepFor(ctx, 10*retryInterval) {
			return route{}, ctx.Err()
		}
	}
}

// isLossUncertain reports whether the producing node may be newer than view, or two likely holders
// are dead at once, as while a whole pool restarts.
func isLossUncertain(view *poolView, name digest, hint locationHint) bool {
	likely := view.selectReplicas(name, hint.group, func(*member) bool { return true })
	if hint.node != "" {
		producer := view.membersByName[hint.node]
		if producer == nil {
			return true
		}
		if !slices.Contains(likely, producer) {
			likely = append(likely, producer)
		}
	}
	return len(slices.DeleteFunc(likely, func(m *member) bool { return !m.isDead() })) >= 2
}
