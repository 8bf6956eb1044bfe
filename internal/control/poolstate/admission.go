package poolstate

import (
	"cmp"
	"fmt"
	"slices"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// maxOvertakingCount is the number of builds of normal priority that may start before a queued one of low priority.
const maxOvertakingCount = 8

// admissionOrder decides which queued build starts next. Its fields are those of pb.AdmissionState.
//
// A build of normal priority starts while fewer than the limit of those run, so it never waits for one of low priority.
// That starts while fewer than the limit of all builds run or, once maxOvertakingCount others have passed it, of those of its priority.
// Within a priority, the user with the fewest running builds goes first, and equal ones take turns.
type admissionOrder struct {
	isFair          bool
	users           []string
	overtakingCount uint32
}

// updateUser moves user to the end of users, or removes that user unless hasBuilds is set.
func (o *admissionOrder) updateUser(user string, hasBuilds bool) {
	if o.users = slices.DeleteFunc(o.users, func(other string) bool { return other == user }); hasBuilds {
		o.users = append(o.users, user)
	}
}

// priorityClass holds the unended builds of one priority.
type priorityClass struct {
	// queued has the builds of each user, by id.
	queued                    map[string][]*pb.BuildRecord
	runningCounts             map[string]int
	queuedCount, runningCount int
}

func (s *State) classifyBuilds() (normal, low *priorityClass) {
	newClass := func() *priorityClass {
		return &priorityClass{queued: map[string][]*pb.BuildRecord{}, runningCounts: map[string]int{}}
	}
	normal, low = newClass(), newClass()
	for _, record := range listValues(s.unended) {
		class := normal
		if record.Options.GetIsLowPriority() {
			class = low
		}
		if record.Queued {
			class.queued[record.Owner] = append(class.queued[record.Owner], record)
			class.queuedCount++
		} else {
			class.runningCounts[record.Owner]++
			class.runningCount++
		}
	}
	return normal, low
}

// takeBuild removes the next build from the queue of class, which is not empty, and counts it as running.
func (o *admissionOrder) takeBuild(class *priorityClass) (next *pb.BuildRecord) {
	turns := make(map[string]int, len(o.users))
	for index, user := range o.users {
		turns[user] = index + 1
	}
	compareBuilds := func(left, right *pb.BuildRecord) int {
		if !o.isFair {
			return cmp.Compare(left.Id, right.Id)
		}
		return cmp.Or(cmp.Compare(class.runningCounts[left.Owner], class.runningCounts[right.Owner]),
			cmp.Compare(turns[left.Owner], turns[right.Owner]), cmp.Compare(left.Id, right.Id))
	}
	for _, records := range class.queued {
		if len(records) > 0 && (next == nil || compareBuilds(records[0], next) < 0) {
			next = records[0]
		}
	}
	class.queued[next.Owner] = class.queued[next.Owner][1:]
	class.runningCounts[next.Owner]++
	class.queuedCount, class.runningCount = class.queuedCount-1, class.runningCount+1
	o.updateUser(next.Owner, true)
	return next
}

// hasRoom reports whether a build of class, which is normal or low, may start under limit.
func (o *admissionOrder) hasRoom(class, normal, low *priorityClass, limit int) bool {
	if class == normal || o.overtakingCount >= maxOvertakingCount {
		return class.runningCount < limit
	}
	return normal.runningCount+low.runningCount < limit
}

// takeAdmittedBuild returns the next build that may start under limit, or nil.
func (o *admissionOrder) takeAdmittedBuild(normal, low *priorityClass, limit int) *pb.BuildRecord {
	if low.queuedCount == 0 {
		o.overtakingCount = 0
	}
	isLowReady := low.queuedCount > 0 && o.hasRoom(low, normal, low, limit)
	isNormalReady := normal.queuedCount > 0 && o.hasRoom(normal, normal, low, limit)
	switch {
	case isLowReady && (!isNormalReady || o.overtakingCount >= maxOvertakingCount):
		o.overtakingCount = 0
		return o.takeBuild(low)
	case isNormalReady:
		o.overtakingCount = min(o.overtakingCount+1, maxOvertakingCount)
		return o.takeBuild(normal)
	}
	return nil
}

// admitBuilds starts as many queued builds as the limit of running builds allows.
func (s *State) admitBuilds() {
	if s.isHistoryUnconfirmed {
		return
	}
	normal, low := s.classifyBuilds()
	for {
		record := s.admission.takeAdmittedBuild(normal, low, int(s.maxRunningBuilds))
		if record == nil {
			return
		}
		record = copyRecord(record)
		record.Queued = false
		s.storeBuild(record)
	}
}

// checkQueueLimits refuses a submission that would be queued beyond the limit of its priority or of its owner.
func (s *State) checkQueueLimits(submission *pb.BuildSubmission) error {
	normal, low := s.classifyBuilds()
	class, limit := normal, int(submission.MaxRunningBuilds)
	if submission.Request.Options.GetIsLowPriority() {
		class = low
	}
	if queuedCount := class.queuedCount + class.runningCount - limit; queuedCount >= limits.QueuedBuildCount {
		return fmt.Errorf("%w: %d builds are queued, and the limit is %d", ErrLimit, queuedCount, limits.QueuedBuildCount)
	}
	if !s.isHistoryUnconfirmed && class.queuedCount == 0 && s.admission.hasRoom(class, normal, low, limit) {
		return nil
	}
	owner := submission.Owner
	queuedCount, quota := len(normal.queued[owner])+len(low.queued[owner]), s.getQuota(owner).GetQueuedBuildCount()
	if quota >= 0 && int64(queuedCount) >= quota {
		return fmt.Errorf("%w: the build would be queued, and user %s has %d queued builds and a quota of %d; "+
			"wait for builds to end, kill some, or ask an administrator to run `allstop quota set`", ErrLimit, owner, queuedCount, quota)
	}
	return nil
}

// recordSubmission precedes the storage of the submission's build.
func (s *State) recordSubmission(submission *pb.BuildSubmission) {
	if submission.HasFairAdmission && !s.admission.isFair {
		// The snapshots of earlier releases have no users, so the list so far depends on the snapshot from which this controller began.
		s.admission = admissionOrder{isFair: true}
		for _, record := range listValues(s.unended) {
			s.admission.updateUser(record.Owner, true)
		}
	}
	if !slices.Contains(s.admission.users, submission.Owner) {
		s.admission.updateUser(submission.Owner, true)
	}
}

// recordEnd ends the turn of the owner of a build that has just ended.
func (s *State) recordEnd(owner string, wasRunning bool) {
	hasBuilds := false
	for _, record := range s.unended {
		hasBuilds = hasBuilds || record.Owner == owner
	}
	if wasRunning || !hasBuilds {
		s.admission.updateUser(owner, hasBuilds)
	}
}

// ListQueuedBuilds returns the queued builds in the order in which they would start if the limit rose: those of normal priority first.
func (s *State) ListQueuedBuilds() (queue []*pb.BuildRecord) {
	s.mu.RLock()
	normal, low := s.classifyBuilds()
	order := admissionOrder{isFair: s.admission.isFair, users: slices.Clone(s.admission.users)}
	s.mu.RUnlock()
	for _, class := range []*priorityClass{normal, low} {
		for class.queuedCount > 0 {
			queue = append(queue, order.takeBuild(class))
		}
	}
	return queue
}
