package node

// threadState says how far a thread's interpreter agrees with its logged state. The gate and reports depend on it only through stateRules.
//
//	arrival:  Queued ──► Live, or Arriving ──► Live if the thread has moved here
//	recovery: CatchingUp ──► Live
//	restart:  any state ──► Restarting ──► Queued ──► Replaying ──► Live
//	end:      any state ──► Closed
type threadState uint8

const (
	// stateQueued has no run of the interpreter in the present attempt.
	stateQueued threadState = iota
	// stateCatchingUp replays the history after a recovery, up to the last position that a debugger may have shown.
	stateCatchingUp
	// stateArriving replays the history after a move, up to the call from which the thread has moved.
	stateArriving
	// stateArrivingSlowly is stateArriving after maxAwaitedReplayStepCount.
	stateArrivingSlowly
	// stateRestarting reads the history to plan a new attempt. The request for that restart does not interrupt it.
	stateRestarting
	// stateReplaying replays the history up to the checkpoint, in a new attempt.
	stateReplaying
	// stateLive makes new calls. It is the only state in which the interpreter has effects.
	stateLive
	// stateClosed no longer belongs to its shard. It is final.
	stateClosed

	// getState derives the remaining states from requests, most of which the shard logs. thread.storedState never has them.

	// stateLeaving is stateLive with a pending cancellation, restart, move or failure. That is an effect, so it waits at the gate.
	stateLeaving
	// stateAbandoningReplay is stateLeaving for a thread that was not live, and will not complete its replay.
	stateAbandoningReplay
)

// maxAwaitedReplayStepCount is the computation, about 10 ms, that a stop lets the replay of a moved thread finish.
const maxAwaitedReplayStepCount = 1 << 20

// stopBehavior is what a thread does during a stop. Only a replay may go on, because it has no effects.
type stopBehavior uint8

const (
	// parksAtGate stops at the next safe point, and is then reported as stopped.
	parksAtGate stopBehavior = iota
	// bypassesGate goes on and is reported as lost, so a build that is stopped most of the time recovers as fast as a running one.
	bypassesGate
	// delaysStop enters no safe point. The stop waits for it, or reports it as unconfirmed.
	delaysStop
)

type stateRule struct {
	inStop stopBehavior
	// noStackReason is empty if a debugger may see the interpreter. Otherwise that has no stack, or one from the thread's past.
	noStackReason string
}

const outdatedStackReason = "has moved or restarted, and has no stack until it has replayed its history"

var stateRules = [...]stateRule{
	stateQueued:           {parksAtGate, "has not started"},
	stateCatchingUp:       {bypassesGate, "is being recovered"},
	stateArriving:         {delaysStop, outdatedStackReason},
	stateArrivingSlowly:   {parksAtGate, outdatedStackReason},
	stateRestarting:       {parksAtGate, outdatedStackReason},
	stateReplaying:        {delaysStop, outdatedStackReason},
	stateAbandoningReplay: {parksAtGate, outdatedStackReason},
	stateLive:             {parksAtGate, ""},
	stateLeaving:          {parksAtGate, ""},
	// No report lists a closed thread, and its recording has the point at which it ended.
	stateClosed: {parksAtGate, ""},
}

func (t *thread) getState() threadState {
	switch state := t.storedState; {
	case state == stateLive && t.isInterrupted():
		return stateLeaving
	case stateRules[state].inStop != parksAtGate && (t.isInterrupted() || t.getStartError() != ""):
		return stateAbandoningReplay
	default:
		return state
	}
}

// setState is the only writer of storedState.
func (t *thread) setState(next threadState) {
	if t.storedState != stateClosed {
		t.build.recoveringCount += toCount(next == stateCatchingUp) - toCount(t.storedState == stateCatchingUp)
		t.storedState = next
	}
}

func (t *thread) getStopBehavior() stopBehavior { return stateRules[t.getState()].inStop }

// hasCurrentStack reports whether a debugger may see the interpreter.
func (t *thread) hasCurrentStack() bool {
	return t.interpreter != nil && stateRules[t.getState()].noStackReason == ""
}

// isInterrupted reports whether the present run must end.
func (t *thread) isInterrupted() bool {
	return t.storedState == stateClosed || t.image.Cancelled || t.image.IsRestartRequested && t.storedState != stateRestarting ||
		t.move != nil || t.memoryError != nil
}
