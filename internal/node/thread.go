package node

import (
	"context"
	"fmt"
	"sync"

	"allstop/internal/ids"
	"allstop/internal/interpreter"
	"allstop/internal/node/executor"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// maxCrashCount is the number of node failures without progress after which a thread is taken to be their cause.
const maxCrashCount = 5

// thread is the goroutine of one virtual thread. The build's lock guards its fields, unless noted.
type thread struct {
	build *build
	host  *shardHost
	// image is the thread's logged state, which only the shard changes.
	image *pb.ThreadImage
	// interpreter is nil until the thread has started.
	interpreter *interpreter.Thread

	status runStatus
	// wake carries the signal that makes a parked thread active; nil until the goroutine exists.
	wake chan struct{}
	// cancelOperation ends the operation of a thread in statusOperation.
	cancelOperation context.CancelFunc
	activity        pb.Activity
	// condition is what a parked thread waits for, beside the gate.
	condition condition
	// blocked is set while only another thread can wake this one, and needsBuild while it cannot
	// proceed unless the whole build runs.
	blocked, needsBuild bool
	// wokenByPeer is set during the time slice that follows a wait in receive_message or a join.
	wokenByPeer bool
	// hasWholeSlice is set from a yield to the next wait. The interpreter counts a wait towards its
	// time slice, so it may yield immediately after one.
	hasWholeSlice bool
	// timeReadingNs is the result of get_time_ms until the thread's next call or yield, and otherwise 0. A sleep counts
	// from it, so sleep_ms(deadline - get_time_ms()) ends on time although the process was descheduled between the calls.
	timeReadingNs int64
	// fresh, deferred and throttled record whether the thread is counted or listed under that name by its gate or shard host.
	fresh, deferred, throttled bool
	hasSlot                    bool
	slotGrant                  slotGrant

	// closed is set once the thread no longer belongs to its shard.
	closed           bool
	restartRequested bool
	// move is the order that the thread is carrying out. pinned is set once it cannot move.
	move   *pb.MoveOrder
	pinned bool
	// memoryError is the failure that the thread is yet to take. hasExceededMemory stays set until its next run.
	memoryError                          error
	hasExceededMemory, isReplaySuspended bool
	// recovering is set until a recovered thread has replayed its history.
	recovering bool
	// waitSet is nil until the present run of the interpreter calls wait_any_thread.
	waitSet *waitSet
	// replay and outputs belong to the thread's goroutine.
	replay  replay
	outputs outputState

	// hit is the unconsumed hit that holds the thread.
	hit *pb.Hit
	// stepID is the last debugger step that the thread has begun.
	stepID uint64
	// frames caches the stack until the thread runs again.
	frames []uint32
	// queryCount is the number of debugger queries that keep the thread from running. queryMutex serializes them.
	queryCount int
	queryMutex sync.Mutex
	// job is the thread's native command, if it has one.
	job *executor.Job
	// isArriving is set until the end of the thread's first time slice.
	isArriving, hasRunCommand bool
	span                      *pb.Span
}

func (h *shardHost) addThread(image *pb.ThreadImage, recovering bool) {
	t := &thread{build: h.build, host: h, image: image, recovering: recovering, activity: pb.Activity_ACTIVITY_QUEUED}
	t.isArriving = true
	h.build.executor.BeginArrival(ids.Thread(t.getID()))
	h.threads[t.getID()], h.build.threads[t.getID()] = t, t
	h.build.threadCount.Add(1)
	liveThreadCount.Inc()
	t.span = h.build.trace.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, t.getID(), image.Info.Name)
	t.wakeIfRunnable()
}

func (t *thread) getID() uint32 { return t.image.Info.Id }

func (t *thread) getEntry() *pb.Entry {
	if t.image.Entry == nil {
		return t.build.program.GetMainEntry()
	}
	return t.image.Entry
}

// close removes the thread from its shard host. Its goroutine ends without any further effect.
func (t *thread) close() {
	t.closed = true
	t.endArrival()
	t.setBlocked(false)
	delete(t.host.threads, t.getID())
	delete(t.build.threads, t.getID())
	t.build.threadCount.Add(-1)
	liveThreadCount.Dec()
	t.build.trace.EndSpan(t.span, "left the node")
	if t.wake != nil {
		t.wakeIfRunnable()
	}
}

// runGoroutine is the thread's goroutine.
func (t *thread) runGoroutine() {
	b := t.build
	b.mu.Lock()
	defer b.unlock()
	defer t.markInactive(statusEnded)
	t.waitUntil(pb.Activity_ACTIVITY_QUEUED, condition{isMet: func() bool { return b.program != nil }})
	for !t.closed {
		if result := t.runAttempt(); result != nil {
			t.endWithResult(result)
		}
	}
}

// runAttempt runs the interpreter once, from the thread's entry. It returns nil if the thread is
// closed, or is to run again because of continue_as, a retry or a restart.
func (t *thread) runAttempt() *pb.ThreadResult {
	image := t.image
	var exit interpreter.Exit
	switch {
	case t.isInterrupted():
	case image.StartError != "":
		return t.failWithoutRunning(image.StartError)
	case image.CrashCount >= maxCrashCount:
		return t.failWithoutRunning(fmt.Sprintf("%d nodes in a row failed while they ran this thread at the same point", image.CrashCount))
	default:
		exit = t.runInterpreter()
	}
	switch {
	case t.closed:
		return nil
	case image.Cancelled:
		return &pb.ThreadResult{Thread: t.getID(), Cancelled: true, Error: t.describeThread() + " was cancelled"}
	case t.restartRequested:
		t.restartAttempt(false)
		return nil
	case t.move != nil:
		t.moveToShard()
		return nil
	case exit.Continued || exit.Aborted:
		return nil
	case exit.Error == "":
		return &pb.ThreadResult{Thread: t.getID(), Value: exit.Value}
	case image.RetriesLeft > 0:
		t.restartAttempt(true)
		return nil
	}
	return t.newFailure(exit.Error)
}

// failWithoutRunning stops for a debugger, as any failure does. Retries do not apply. It returns nil
// if the thread is interrupted during that stop.
func (t *thread) failWithoutRunning(reason string) *pb.ThreadResult {
	if t.build.breakpoints.GetStopOnFailure() {
		t.recovering = false
		t.hit = &pb.Hit{Thread: t.getID(), Reason: pb.HitReason_HIT_REASON_FAILURE, Text: reason}
		t.build.addHit(t.hit)
		if !t.waitUntil(pb.Activity_ACTIVITY_FAILED, condition{}) {
			return nil
		}
	}
	return t.newFailure(reason)
}

func (t *thread) runInterpreter() interpreter.Exit {
	b := t.build
	isFirstRun := t.interpreter == nil && shard.GetHistorySize(t.image) == 0 && !t.image.Trapped
	t.interpreter = b.program.NewThread(shard.GetAddress(t.image), t.getEntry(), t)
	t.interpreter.DelegateHeapLimit(t.notifyMemoryPressure)
	t.outputs.lost, t.timeReadingNs, t.hasExceededMemory = nil, 0, false
	t.beginReplay()
	t.beginEntryStep(isFirstRun)
	b.unlock()
	exit := t.interpreter.RunEntry()
	b.mu.Lock()
	t.frames, t.replay, t.memoryError = t.frames[:0], replay{}, nil
	t.clearWaitSet()
	if t.closed || exit.Aborted || exit.Continued || exit.Error != "" {
		return exit
	}
	if redo, isRead := t.findRedoStep(pb.Operation_OPERATION_UNSPECIFIED); !isRead {
		return interpreter.Exit{Aborted: true}
	} else if redo != nil {
		return interpreter.Exit{Error: t.describeDivergence(redo.Step, "ended")}
	}
	artifacts := exit.Value.GetArtifacts()
	if !t.verifyOutputs(artifacts) {
		return interpreter.Exit{Aborted: true}
	}
	if t.getID() == shard.MainThreadID && len(artifacts) > 0 {
		if outcome := t.syncArtifacts(artifacts); outcome.GetError() != "" {
			if t.rewindToLostOutput() {
				return interpreter.Exit{Aborted: true}
			}
			return interpreter.Exit{Error: "sync the build's result: " + outcome.Error}
		}
	}
	return exit
}

func (t *thread) restartAttempt(usesRetry bool) {
	t.restartRequested, t.move = false, nil
	rewind := t.planRewind(t.image.CheckpointOffset)
	if rewind == nil {
		return
	}
	rewind.NewAttempt, rewind.UsesRetry = true, usesRetry
	t.host.shard.RewindThread(t.getID(), rewind)
	if !t.hasSlot {
		t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{})
	}
}

func (t *thread) endWithResult(result *pb.ThreadResult) {
	g := &t.build.gate
	t.build.trace.EndSpan(t.span, describeResult(result))
	t.close()
	t.host.shard.EndThread(result)
	if step := g.participant.GetStep(); step != nil && (g.stepper == t || step.Thread == t.getID() && t.stepID != step.Id) {
		g.stepper = nil
		t.build.addHit(&pb.Hit{Thread: t.getID(), Reason: pb.HitReason_HIT_REASON_STEP_ENDED, StepId: step.Id, Text: result.Error})
	}
}

func (t *thread) describeThread() string {
	return fmt.Sprintf("thread %d (%s) on %s", t.getID(), t.image.Info.Name, t.build.node.record.Peer.Name)
}

func (t *thread) newFailure(reason string) *pb.ThreadResult {
	attempt := ""
	if t.image.Attempt > 1 {
		attempt = fmt.Sprintf(" in attempt %d", t.image.Attempt)
	}
	return &pb.ThreadResult{Thread: t.getID(), Error: fmt.Sprintf("%s failed%s: %s", t.describeThread(), attempt, reason)}
}

func (t *thread) endArrival() {
	if t.isArriving {
		t.isArriving = false
		t.build.executor.EndArrival()
	}
}
