package node

import (
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/node/scheduler"
)

// Threads that have needed much memory one after another would need it all at once when their shard is recovered.
// Replays therefore have a budget, which is measured on the heap itself. While the heap is over it, one replay of a build
// has the turn and the others wait; during a stop, only one that a debugger waits for gets it. journal/replay-task.md has the reasons.

const (
	// The budget is the heap limit divided by replayBudgetDivisor. The live heap can double before it is measured again.
	replayBudgetDivisor = 4
	// Beyond the heap limit divided by discardDivisor, the replays that wait are discarded, and begin again later.
	discardDivisor = 2
	// minExclusiveSize is the size of a value from which a replay creates or loads it only with the turn.
	minExclusiveSize = 2 << 20
	// replayProgressInterval separates the frames that keep a request from timing out during a replay.
	replayProgressInterval = time.Second
)

// catchUpState is the part of a thread that replaySet manages. It outlasts a discarded replay.
type catchUpState struct {
	// isAwaited is set in stateCatchingUp if mayCompleteStatement, until a report has shown the position.
	isAwaited bool
	// isDiscarded is set from the abortion of a replay for its memory until its interpreter has returned.
	isDiscarded bool
	// isRecovered is set if the history may name artifacts that only a running build can regenerate.
	isRecovered bool
	// requests holds the debugger's requests that wait for the end of the replay.
	requests []func()
}

// replaySet schedules the replays of one build. The build's lock guards it.
type replaySet struct {
	// interpreters holds the threads whose interpreter is on its way to the logged position, or waits there.
	interpreters map[*thread]bool
	turnHolder   *thread
	waiters      scheduler.WaitList
	// isOverBudget is the last measurement.
	isOverBudget bool
	awaitedCount int
	// progressTime is when reportReplayProgress last sent a frame.
	progressTime time.Time
}

func (s *replaySet) addInterpreter(t *thread) {
	if s.interpreters == nil {
		s.interpreters = map[*thread]bool{}
	}
	s.interpreters[t] = true
}

func (s *replaySet) setAwaited(t *thread, isAwaited bool) {
	s.awaitedCount += toCount(isAwaited) - toCount(t.catchUp.isAwaited)
	t.catchUp.isAwaited = isAwaited
}

// finishReplay is called when t gets any state but stateCatchingUp.
func (s *replaySet) finishReplay(t *thread) {
	if t.storedState != stateCaughtUp {
		delete(s.interpreters, t)
	}
	s.setAwaited(t, false)
	s.releaseTurn(t)
	t.retryRequests()
}

func (s *replaySet) releaseTurn(t *thread) {
	if s.turnHolder == t {
		s.turnHolder = nil
		s.waiters.RetryTasks()
	}
}

// admitReplay reports whether the replay of t may go on, and allocate size bytes at once. It takes or releases the turn.
func (s *replaySet) admitReplay(t *thread, size int) bool {
	isDemanded := t.isReplayDemanded()
	isTurnTaken := s.turnHolder != nil && s.turnHolder != t && (!isDemanded || s.turnHolder.isReplayDemanded())
	if isTurnTaken && s.isOverBudget {
		return false
	}
	liveSize, limit := guard.GetLiveSize(), guard.GetHeapLimit()
	switch s.isOverBudget = liveSize > limit/replayBudgetDivisor; {
	case !s.isOverBudget && size < minExclusiveSize:
		s.releaseTurn(t)
		return true
	case s.isOverBudget && !isDemanded && !t.build.gate.AdmitsEnvelopes():
		s.releaseTurn(t)
		return false
	case isTurnTaken:
		return false
	}
	if s.turnHolder = t; s.isOverBudget && isDemanded || liveSize > limit/discardDivisor {
		s.discardIdleReplays()
	}
	return true
}

func (s *replaySet) discardIdleReplays() {
	for t := range s.interpreters {
		if t != s.turnHolder && t.task.GetStatus() == scheduler.Parked && t.queryCount == 0 && t.build.stepper != t && !t.isInterrupted() &&
			(t.storedState == stateCatchingUp || !t.isReplayDemanded()) {
			delete(s.interpreters, t)
			t.setState(stateCatchingUp)
			t.catchUp.isDiscarded = true
			t.interpreter.AbortExecution()
			t.wakeIfRunnable()
		}
	}
}

// isReplayDemanded reports whether a debugger waits for the interpreter of t.
func (t *thread) isReplayDemanded() bool {
	return len(t.catchUp.requests) > 0 || t.build.gate.IsStepping(t.id)
}

// waitForReplayMemory precedes each time slice of a replay, and its creation or loading of size bytes.
func (t *thread) waitForReplayMemory(size int) error {
	replays := &t.build.replays
	t.reportReplayProgress()
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return replays.admitReplay(t, size) }, waiters: &replays.waiters})
}

// reportReplayProgress is called by the goroutine of the replay, so one that hangs lets its requests time out.
func (t *thread) reportReplayProgress() {
	if replays := &t.build.replays; len(t.catchUp.requests) > 0 && time.Since(replays.progressTime) >= replayProgressInterval {
		replays.progressTime = time.Now()
		t.build.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: &pb.NodeResponse{IsReplaying: true}}})
	}
}

// deferRequest calls retry, with the build's lock held, once the replay of t has ended or been interrupted.
func (t *thread) deferRequest(retry func()) {
	t.catchUp.requests = append(t.catchUp.requests, retry)
	t.wakeIfRunnable()
}

// retryRequests runs once the thread has released the lock, at which point it is parked. Until then its requests protect its interpreter.
func (t *thread) retryRequests() {
	if len(t.catchUp.requests) == 0 {
		return
	}
	go t.build.runLocked(func() {
		requests := t.catchUp.requests
		t.catchUp.requests = nil
		for _, retry := range requests {
			retry()
		}
	})
}

// HasAwaitedReplays implements gate.Host.
func (b *build) HasAwaitedReplays() bool { return b.replays.awaitedCount > 0 }
