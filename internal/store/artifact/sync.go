package artifact

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

const (
	// eagerSize bounds the artifacts whose third copy starts together with the first two.
	eagerSize = 64 << 10
	// thirdCopyDelay is the hedge delay of a third copy that the sync does not need, and which repair would make anyway.
	// It is also the least time for which a sync waits for its last copy before it asks for a spare one.
	thirdCopyDelay = 25 * time.Millisecond
	// maxThirdCopyDelay bounds that delay for large artifacts.
	maxThirdCopyDelay = 2 * time.Second
	// spareDelayFactor times the duration of two copies is how long a sync waits for the third before it asks for a spare one.
	spareDelayFactor = 2
	// extraCopyDelay is the hedge delay of each further copy, which is for disks that hang. It is long, since
	// further copies would add to the load of a slow pool. A node that is silent is replaced without it.
	extraCopyDelay = 5 * time.Second
	// maxPendingCopyCount bounds the unanswered requests for one artifact.
	maxPendingCopyCount = 5
	// lingerDuration is how long the requests of a completed sync go on, so that repair need not repeat them.
	lingerDuration = 250 * time.Millisecond
	// maxSlowdown times the expected duration is how long a node that answers pings counts as making progress.
	maxSlowdown = 500
	// timePerFile is what a healthy node takes at most to store a small file.
	timePerFile = time.Millisecond
	// syncCacheSize bounds the entries of a syncCache.
	syncCacheSize = 100_000
)

type attemptState uint8

const (
	attemptPending attemptState = iota
	attemptConfirmed
	attemptUnreachable // may be repeated
	attemptRefused     // the node's disk failed
)

// attempt is the request to one node for one artifact.
type attempt struct {
	task   *syncTask
	target *member
	state  attemptState
}

// syncTask is the progress of one artifact towards a sufficient set of holders.
type syncTask struct {
	replica  *pb.ArtifactReplica
	name     digest
	attempts []*attempt
	// goal is the number of pending and confirmed attempts to maintain. Each hedge raises it.
	goal int
	// isOverdue is set by the first hedge.
	isOverdue bool
	// hasSpare is set once the last missing copy has taken much longer than the others.
	hasSpare bool
	// isComplete is the last result of isSynced.
	isComplete bool
	refusal    string
}

func (t *syncTask) listTargets(states ...attemptState) (targets []*member) {
	for _, a := range t.attempts {
		if slices.Contains(states, a.state) {
			targets = append(targets, a.target)
		}
	}
	return targets
}

// countPromising returns the number of attempts that are confirmed, or pending on a responsive node.
func (t *syncTask) countPromising(r *Remote) int {
	return len(t.listTargets(attemptConfirmed)) + len(slices.DeleteFunc(t.listTargets(attemptPending), func(m *member) bool { return !r.isResponsive(m) }))
}

// getCopyCount returns the number of confirmations that t needs.
func (t *syncTask) getCopyCount(view *poolView) int {
	return t.getCensus(view).GetCopyCount()
}

// getCensus returns the nodes over whose failure domains t must spread. An empty census asks for any two nodes.
func (t *syncTask) getCensus(view *poolView) membership.Census {
	if t.replica.GetIsLastResort() {
		return membership.Census{}
	}
	return view.census
}

// isSufficient reports whether t would be complete if all its attempts in states were confirmed.
func (t *syncTask) isSufficient(view *poolView, states ...attemptState) bool {
	return isSufficient(t.getCensus(view), t.listTargets(states...))
}

// isSynced first discards the answers of nodes that have since died or restarted.
func (t *syncTask) isSynced(view *poolView) bool {
	t.attempts = slices.DeleteFunc(t.attempts, func(a *attempt) bool { return !view.isCurrent(a.target) })
	return t.isSufficient(view, attemptConfirmed)
}

// needsAttempt reports whether t is below its goal, or could not complete even if all its attempts were confirmed.
func (t *syncTask) needsAttempt(r *Remote, view *poolView) bool {
	goal := max(t.goal, t.getCopyCount(view))
	if t.hasSpare {
		goal = max(goal, t.getCopyCount(view)+1)
	}
	return t.countPromising(r) < goal && len(t.listTargets(attemptPending)) < maxPendingCopyCount || !t.isSufficient(view, attemptPending, attemptConfirmed)
}

// selectTarget returns the next node to ask, or nil. The node that has the content comes first, then the placement. A node
// is useful if it removes a risk of the holders so far, or if enough copies remain to be made for all those risks.
func (t *syncTask) selectTarget(r *Remote, view *poolView) *member {
	isHedge, holders := t.isSufficient(view, attemptPending, attemptConfirmed), countHolders(t.listTargets(attemptPending, attemptConfirmed))
	if isHedge {
		holders = countHolders(t.listTargets(attemptConfirmed))
	}
	census := t.getCensus(view)
	riskCount := census.CountAvoidableRisks(holders)
	isAnyUseful := riskCount == 0 || holders.Count+riskCount < t.getCopyCount(view)
	isUseful := func(m *member) bool {
		return m.acceptsReplicas() && (isAnyUseful || census.CountAvoidableRisks(holders.AddHolder(m.domains)) < riskCount) &&
			!slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.target.nameHash == m.nameHash })
	}
	isPreferred := func(m *member) bool { return isUseful(m) && r.isResponsive(m) && !m.isImpaired() }
	hint := getHint(t.replica.GetArtifact())
	if source := view.membersByName[hint.node]; source != nil && isPreferred(source) {
		return source
	}
	group := view.resolveGroup(t.name, hint.group)
	placement := view.selectReplicas(t.name, group, (*member).acceptsReplicas)
	if index := slices.IndexFunc(placement, isPreferred); index >= 0 {
		return placement[index]
	}
	if target := view.selectMember(group, isPreferred); target != nil {
		return target
	}
	// A node that is slow or impaired is asked only if the sync needs it.
	if isHedge && !t.isOverdue {
		return nil
	}
	if target := view.selectMember(group, func(m *member) bool { return isUseful(m) && !m.isImpaired() }); target != nil {
		return target
	}
	// While three other nodes may still confirm, an impaired one is not asked before extraCopyDelay.
	if isHedge && len(t.listTargets(attemptPending, attemptConfirmed)) >= replicaCount && t.goal <= replicaCount {
		return nil
	}
	return view.selectMember(group, isUseful)
}

// persistOutcome is the answer of one node to a batch of attempts.
type persistOutcome struct {
	attempts []*attempt
	response *pb.PersistResponse
	err      error
}

// syncReplicas returns once a sufficient set of nodes holds each replica, durably unless it is a backup. It sends each node one
// request at a time for all its replicas, and hedges to further nodes. The references are valid.
func (r *Remote) syncReplicas(ctx context.Context, replicas ...*pb.ArtifactReplica) error {
	callContext, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	var linger time.Duration
	defer func() { time.AfterFunc(linger, cancelCalls) }()
	tasks := make([]*syncTask, len(replicas))
	for index, replica := range replicas {
		tasks[index] = &syncTask{replica: replica, name: digest(replica.GetArtifact().GetDigest())}
		if replica.GetArtifact().GetSize() <= eagerSize && !replica.GetIsBackup() {
			tasks[index].goal = replicaCount
		}
	}
	startTime, expectedDuration := time.Now(), estimatePersistTime(replicas)
	hedgeTimer := time.NewTimer(min(thirdCopyDelay+expectedDuration, maxThirdCopyDelay))
	defer hedgeTimer.Stop()
	retryTicker := time.NewTicker(retryInterval)
	defer retryTicker.Stop()
	// A slow pool gets no spare copies, since their delay grows with the time that the other copies have taken.
	var spareTimeout <-chan time.Time
	outcomes := make(chan persistOutcome)
	wait := waitState{progressTime: startTime}
	// An answer concerns only its own tasks, which in a large pool are few. The timers make all tasks due.
	for hedgedGoal, dueTasks := replicaCount, slices.Clone(tasks); ; {
		view := r.getView()
		dueTasks = slices.DeleteFunc(dueTasks, func(t *syncTask) bool {
			t.isComplete = t.isComplete || t.isSynced(view)
			return t.isComplete
		})
		if tasks = slices.DeleteFunc(tasks, func(t *syncTask) bool { return t.isComplete }); len(tasks) == 0 {
			if !slices.ContainsFunc(replicas, (*pb.ArtifactReplica).GetIsBackup) {
				linger = lingerDuration
				syncDuration.Observe(time.Since(startTime).Seconds())
			}
			return nil
		}
		if err := r.startAttempts(callContext, view, dueTasks, outcomes); err != nil {
			return err
		}
		select {
		case outcome := <-outcomes:
			if err := outcome.updateAttempts(); err != nil {
				return err
			}
			if spareTimeout == nil && slices.ContainsFunc(outcome.attempts, func(a *attempt) bool { return len(a.task.listTargets(attemptConfirmed)) == replicaCount-1 }) {
				spareTimeout = time.After(max(spareDelayFactor*time.Since(startTime), thirdCopyDelay+expectedDuration))
			}
			dueTasks = dueTasks[:0]
			for _, a := range outcome.attempts {
				dueTasks = append(dueTasks, a.task)
			}
			continue
		case <-spareTimeout:
			for _, t := range tasks {
				t.hasSpare = true
			}
		case <-hedgeTimer.C:
			for _, t := range tasks {
				t.goal, t.isOverdue = hedgedGoal, true
			}
			hedgedGoal++
			hedgeTimer.Reset(extraCopyDelay + expectedDuration)
		case <-retryTicker.C:
			isWorking := func(m *member) bool { return r.isSelf(m) || r.isResponsive(m) }
			if time.Since(startTime) < maxSlowdown*expectedDuration && slices.ContainsFunc(tasks[0].listTargets(attemptPending), isWorking) {
				wait.recordProgress()
			}
			if err := wait.checkDeadline(r, "the sync of "+tasks[0].name.String(), tasks[0].listTargets(attemptPending, attemptUnreachable)); err != nil {
				return err
			}
			for _, t := range tasks {
				t.attempts = slices.DeleteFunc(t.attempts, func(a *attempt) bool { return a.state == attemptUnreachable })
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		dueTasks = append(dueTasks[:0], tasks...)
	}
}

// startAttempts brings each task to its goal. It fails if only full or broken disks remain.
func (r *Remote) startAttempts(ctx context.Context, view *poolView, tasks []*syncTask, outcomes chan<- persistOutcome) error {
	batches := map[*member][]*attempt{}
	for _, t := range tasks {
		for t.needsAttempt(r, view) {
			target := t.selectTarget(r, view)
			if target == nil {
				break
			}
			next := &attempt{task: t, target: target}
			t.attempts = append(t.attempts, next)
			batches[target] = append(batches[target], next)
		}
		if len(t.listTargets(attemptRefused)) > 0 && len(t.listTargets(attemptPending, attemptUnreachable)) == 0 {
			return fmt.Errorf("%w %s: %s", ErrDisksRefused, t.name, t.refusal)
		}
	}
	for target, attempts := range batches {
		go func() {
			replicas := make([]*pb.ArtifactReplica, len(attempts))
			for index, a := range attempts {
				replicas[index] = a.task.replica
			}
			response, err := r.persistOnNode(ctx, target, &pb.PersistRequest{Replicas: replicas})
			select {
			case outcomes <- persistOutcome{attempts, response, err}:
			case <-ctx.Done():
			}
		}()
	}
	return nil
}

// updateAttempts returns ErrLost if the node found no copy of an artifact in the pool.
func (o persistOutcome) updateAttempts() error {
	for _, a := range o.attempts {
		a.state = attemptConfirmed
		if o.err != nil {
			a.state = attemptUnreachable
		}
	}
	for _, failure := range o.response.GetFailures() {
		a := o.attempts[failure.GetIndex()]
		if failure.GetLost() {
			return newLostError(a.task.name)
		}
		a.state, a.task.refusal = attemptRefused, string(a.target.GetName())+": "+failure.GetMessage()
	}
	return nil
}

// persistOnNode makes a Persist call, and records its confirmations for repair. The indexes of the response's failures are valid.
func (r *Remote) persistOnNode(ctx context.Context, target *member, request *pb.PersistRequest) (*pb.PersistResponse, error) {
	if r.isSelf(target) {
		// A write to a hung disk ignores ctx.
		return waitForCall(ctx, func() (*pb.PersistResponse, error) { return r.local.persistReplicas(ctx, request) })
	}
	response, err := callStore(ctx, r, target.GetName(), pb.ArtifactStoreServiceClient.Persist, request)
	if err != nil {
		return nil, err
	}
	replicas := request.GetReplicas()
	hasFailed := make([]bool, len(replicas))
	for _, failure := range response.GetFailures() {
		if int(failure.GetIndex()) >= len(replicas) {
			return nil, fmt.Errorf("node %s reported replica %d of %d", target.GetName(), failure.GetIndex(), len(replicas))
		}
		hasFailed[failure.GetIndex()] = true
	}
	for index, replica := range replicas {
		if r.local != nil && !hasFailed[index] && !replica.GetIsBackup() {
			r.local.store.recordConfirmation(replica, target)
		}
	}
	return response, nil
}

func estimatePersistTime(replicas []*pb.ArtifactReplica) time.Duration {
	var size int64
	for _, replica := range replicas {
		size += replica.GetArtifact().GetSize()
	}
	return estimateTransferTime(size) + time.Duration(len(replicas))*timePerFile
}

type syncKey struct {
	pin pinKey
	id  contentID
}

// syncCache remembers completed syncs for as long as the pool view's fingerprint is unchanged,
// that is, until a replica may have been lost. The zero value is empty.
type syncCache struct {
	mutex       sync.Mutex
	fingerprint uint64
	keys        map[syncKey]bool
}

func (c *syncCache) containsKey(key syncKey, fingerprint uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fingerprint == fingerprint && c.keys[key]
}

func (c *syncCache) addKey(key syncKey, fingerprint uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || c.fingerprint != fingerprint || len(c.keys) >= syncCacheSize {
		c.fingerprint, c.keys = fingerprint, map[syncKey]bool{}
	}
	c.keys[key] = true
}
