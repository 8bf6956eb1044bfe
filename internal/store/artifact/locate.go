package artifact

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	// predictionTimeout bounds the wait for the nodes where replicas belong.
	predictionTimeout = time.Second
	// locateTimeout bounds one Locate call in a search of all nodes, which then repeats it.
	locateTimeout = 5 * time.Second
	// maxSearchDelay bounds the delay between the rounds of a search.
	maxSearchDelay = time.Second
	// maxSearchCallCount bounds the Locate calls of one process's searches of all nodes.
	maxSearchCallCount = 8
	// lossGracePeriod delays a loss report if the pool view itself is uncertain; see isAbsenceUncertain.
	lossGracePeriod = 10 * time.Second
)

var searchCallPermits = semaphore.NewWeighted(maxSearchCallCount)

// holder is a node that has an acceptable copy.
type holder struct {
	node *member
	size int64
}

// search finds a holder for each of several digests. One goroutine uses it.
type search struct {
	remote  *Remote
	digests []digest
	// hint applies to all digests.
	hint locationHint
	// refs, if set, parallels digests, and overrides the group of hint.
	refs []*pb.ArtifactRef
	// includesMissing, buildLimit and build are as in pb.LocateRequest.
	includesMissing bool
	buildLimit      uint32
	build           ids.Build
	// accept filters the copies of digests[index].
	accept func(index int, location *pb.ArtifactLocation) bool

	// failedHolder is as in readOptions.
	failedHolder ids.Node

	holders map[int]holder // by index into digests
	// silent lists the nodes that have not answered queryAllNodes.
	silent []*member
}

func (s *search) isComplete() bool { return len(s.holders) == len(s.digests) }

// queryPredictedNodes asks the nodes where replicas belong, for at most predictionTimeout.
func (s *search) queryPredictedNodes(ctx context.Context) {
	view := s.remote.getView()
	queries := map[*member][]int{}
	for index, name := range s.digests {
		group := s.hint.group
		if s.refs != nil {
			group = getHint(s.refs[index]).group
		}
		for _, m := range view.selectReplicas(name, group, (*member).acceptsReplicas) {
			if s.remote.isResponsive(m) {
				queries[m] = append(queries[m], index)
			}
		}
	}
	s.queryMembers(ctx, queries, predictionTimeout, nil)
}

// queryAllNodes returns once the search is complete, or its failure is proved: at least two nodes have
// answered, and all others are dead. Dead nodes are asked too, since their health state may be out of date. If they
// could hold all copies, they are asked for lossGracePeriod after the last new answer.
func (s *search) queryAllNodes(ctx context.Context) error {
	answered := map[uint64]bool{} // by fingerprint, so that a new incarnation is asked again
	var answerTime time.Time
	// hasStaleHealth is set once a dead node has answered, so that the others may be alive too.
	hasStaleHealth := false
	var wait waitState
	wait.recordProgress()
	for delay := time.Duration(0); !s.isComplete(); delay = min(2*delay+retryInterval, maxSearchDelay) {
		view := s.remote.getView()
		s.silent = slices.DeleteFunc(slices.Clone(view.members), func(m *member) bool { return answered[computeFingerprint(m)] })
		isUncertain := hasStaleHealth && len(s.silent) > 0 || s.isAbsenceUncertain(view)
		mayAnswer := func(m *member) bool {
			return m.GetName() != s.failedHolder && (!m.isDead() || !s.remote.peers.GetStatus(m.GetName()).IsDead)
		}
		if delay > 0 && len(answered) >= 2 && !slices.ContainsFunc(s.silent, mayAnswer) && (!isUncertain || time.Since(answerTime) > lossGracePeriod) {
			return nil
		}
		if err := wait.checkDeadline(s.remote, "the search for "+s.digests[0].String(), s.silent); err != nil {
			return err
		}
		if !wakeup.SleepFor(ctx, delay) {
			return ctx.Err()
		}
		var indexes []int
		for index := range s.digests {
			if _, found := s.holders[index]; !found {
				indexes = append(indexes, index)
			}
		}
		queries := map[*member][]int{}
		for _, m := range s.silent {
			queries[m] = indexes
		}
		for _, m := range s.queryMembers(ctx, queries, locateTimeout, searchCallPermits) {
			answered[computeFingerprint(m)], answerTime = true, time.Now()
			hasStaleHealth = hasStaleHealth || m.isDead()
			wait.recordProgress()
		}
	}
	return nil
}

// isAbsenceUncertain reports whether the producing node may be newer than view, or two nodes that may be
// holders are silent at once, as while a pool restarts or a partition heals.
func (s *search) isAbsenceUncertain(view *poolView) bool {
	producer := view.membersByName[s.hint.node]
	if s.hint.node != "" && producer == nil {
		if since, _ := s.remote.unlistedTimes.LoadOrStore(s.hint.node, time.Now()); time.Since(since.(time.Time)) < lossGracePeriod {
			return true
		}
	}
	// One zone, or the spot nodes, cannot have had all copies of an artifact that has several.
	if view.census.CountAvoidableRisks(countHolders(s.silent)) > 0 {
		return false
	}
	candidates := s.silent
	// A node has the handle, and must not wait for unrelated dead nodes before it has the artifact regenerated.
	if s.remote.local != nil && 2*len(s.silent) < len(view.members) {
		// Nodes that have stayed dead for the grace period have had it.
		if s.remote.local.pool.CheckHealth() == nil && time.Since(view.changeTime) > lossGracePeriod {
			return false
		}
		likely := append(view.selectReplicas(s.digests[0], s.hint.group, func(*member) bool { return true }), producer)
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return !slices.Contains(likely, m) })
	}
	return len(candidates) >= 2
}

// queryMembers asks each member about the digests with the given indexes, until the search is
// complete. It returns the members that answered. Each call holds one of permits, unless that is nil,
// and has timeout from then on.
func (s *search) queryMembers(ctx context.Context, queries map[*member][]int, timeout time.Duration, permits *semaphore.Weighted) (answered []*member) {
	type answer struct {
		source   *member
		response *pb.LocateResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(queries))
	for m, indexes := range queries {
		go func() {
			if permits != nil {
				if err := permits.Acquire(ctx, 1); err != nil {
					answers <- answer{err: err}
					return
				}
				defer permits.Release(1)
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			digests := make([][]byte, len(indexes))
			for position, index := range indexes {
				digests[position] = s.digests[index][:]
			}
			response, err := s.remote.locateOnNode(ctx, m, &pb.LocateRequest{Digests: digests, BuildLimit: s.buildLimit, Build: s.build, IncludesMissing: s.includesMissing})
			answers <- answer{m, response, err}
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
			if position := int(location.GetIndex()); position < len(indexes) && next.source.GetName() != s.failedHolder && s.accept(indexes[position], location) {
				s.holders[indexes[position]] = holder{next.source, location.GetSize()}
			}
		}
		if s.isComplete() {
			break
		}
	}
	return answered
}

func (r *Remote) locateOnNode(ctx context.Context, target *member, request *pb.LocateRequest) (*pb.LocateResponse, error) {
	if r.isSelf(target) {
		return r.local.store.locateCopies(request)
	}
	return callStore(ctx, r, target.GetName(), pb.ArtifactStoreServiceClient.Locate, request)
}

// confirmHolder returns the node name if it has a copy of id, and ErrLost if it has none or is dead.
func (r *Remote) confirmHolder(ctx context.Context, id contentID, name ids.Node) (*member, error) {
	holder := r.getView().membersByName[name]
	if holder == nil || r.isSelf(holder) {
		return nil, newLostError(id.digest)
	}
	response, err := r.locateOnNode(ctx, holder, &pb.LocateRequest{Digests: [][]byte{id.digest[:]}, BuildLimit: 1})
	if errors.Is(err, transport.ErrNodeDead) || err == nil && len(response.GetLocations()) == 0 {
		return nil, newLostError(id.digest)
	}
	return holder, ctx.Err()
}

// findIsolatedNode returns the live node that reaches no other, or "" unless there is exactly one. It may answer every
// small request and yet send no content, so a read that has stalled takes it for the pool's one failed node.
func (v *poolView) findIsolatedNode() (name ids.Node) {
	for _, m := range v.members {
		if m.impairment == pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK && !m.isDead() {
			if name != "" {
				return ""
			}
			name = m.GetName()
		}
	}
	return name
}

// findHungHolder returns the one of holders whose disk is impaired, or "" unless there is exactly one. They have sent nothing for
// stallDuration. Such a node answers a search from its index, so only the stall shows that it cannot read its copies.
// Only the first read waits for likelyHolderTimeout, since a build may need many of them in turn.
func (r *Remote) findHungHolder(view *poolView, holders []*member, stallDuration time.Duration) ids.Node {
	impaired := slices.DeleteFunc(slices.Clone(holders), func(m *member) bool {
		return view.membersByName[m.GetName()].impairment != pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
	})
	// If pings fail too, the cause is the network, and the disk may only be full.
	if len(impaired) != 1 || !r.isResponsive(impaired[0]) {
		return ""
	}
	name, timeout := impaired[0].GetName(), likelyHolderTimeout
	if _, isHung := r.hungHolders.Load(name); isHung {
		timeout = hungHolderTimeout
	}
	if stallDuration <= timeout {
		return ""
	}
	r.hungHolders.Store(name, true)
	return name
}

// findHolder asks all nodes for id, unless it is recomputable. It returns ErrLost if none has a copy.
func (r *Remote) findHolder(ctx context.Context, id contentID, options readOptions) (*member, error) {
	if options.isRecomputable && options.failedHolder != "" && options.hint.node == options.failedHolder {
		return nil, newLostError(id.digest)
	} else if options.isRecomputable {
		return r.confirmHolder(ctx, id, options.hint.node)
	}
	s := &search{remote: r, digests: []digest{id.digest}, hint: options.hint, buildLimit: 1, failedHolder: options.failedHolder,
		accept: func(_ int, location *pb.ArtifactLocation) bool { return location.GetSize() == id.size }}
	if err := s.queryAllNodes(ctx); err != nil {
		return nil, err
	}
	if !s.isComplete() {
		lostArtifacts.Inc()
		return nil, newLostError(id.digest)
	}
	return s.holders[0].node, nil
}
