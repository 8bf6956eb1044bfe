package node

// threadState says how far a thread's interpreter agrees with its logged state. The gate and reports depend on it only through stateRules.
//
//	spawn:             Queued ──► Live
//	move and recovery: CatchingUp ──► CaughtUp ──► Live, or as a spawn if the log has no position
//	lack of memory:    CaughtUp ──► CatchingUp
//	restart:           any state ──► Restarting, and then as a recovery
//	end:               any state ──► Closed
type threadState uint8

const (
	// stateQueued has no run of the interpreter in the present attempt, or one that has abandoned its replay.
	stateQueued threadState = iota
	// stateCatchingUp replays the history up to the logged position, or waits for the memory to do so.
	stateCatchingUp
	// stateCaughtUp waits for the gate at the logged position.
	stateCaughtUp
	// stateRestarting reads the history to plan a new attempt. The request for that restart does not interrupt it.
	stateRestarting
	// stateLive makes new calls. It is the only state in which the interpreter has effects.
	stateLive
	// stateClosed no longer belongs to its shard. It is final.
	stateClosed
)

// stackSource is where a report gets the stack of a thread.
type stackSource uint8

const (
	noStack stackSource = iota
	stackFromLog
	stackFromInterpreter
)

type stateRule struct {
	// bypassesGate lets the thread go on during a stop, which does not wait for it. Only a replay may, because it has no effects.
	bypassesGate bool
	stack        stackSource
	// hasVariables is set if a debugger may read the interpreter.
	hasVariables bool
}

var stateRules = [...]stateRule{
	stateQueued:     {},
	stateCatchingUp: {bypassesGate: true, stack: stackFromLog},
	stateCaughtUp:   {stack: stackFromLog, hasVariables: true},
	stateRestarting: {},
	stateLive:       {stack: stackFromInterpreter, hasVariables: true},
	// No report lists a closed thread, and its recording has the point at which it ended.
	stateClosed: {stack: stackFromInterpreter, hasVariables: true},
}

// setState is the only writer of storedState.
func (t *thread) setState(next threadState) {
	if t.storedState == stateClosed {
		return
	}
	if t.storedState == stateCatchingUp && t.catchUp.isRecovered {
		t.host.set.recoveries.RecordWork()
	}
	t.storedState = next
	t.task.SetBackground(stateRules[next].bypassesGate)
	if next != stateCatchingUp {
		t.build.replays.finishReplay(t)
	}
}

// bypassesGate is false for an interrupted replay, because a cancellation, restart or failure is an effect.
func (t *thread) bypassesGate() bool {
	return stateRules[t.storedState].bypassesGate && !t.isInterrupted()
}

func (t *thread) isAtLoggedPosition() bool { return stateRules[t.storedState].stack == stackFromLog }

// hasCurrentStack reports whether a debugger may see the interpreter.
func (t *thread) hasCurrentStack() bool {
	return t.interpreter != nil && stateRules[t.storedState].hasVariables
}

// isInterrupted reports whether the present run must end.
func (t *thread) isInterrupted() bool {
	return t.storedState == stateClosed || t.image.Cancelled || t.image.IsRestartRequested && t.storedState != stateRestarting ||
		t.move != nil || t.memoryError != nil
}
