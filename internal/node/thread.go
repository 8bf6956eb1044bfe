package node

import (
	"context"
	"fmt"
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/executor"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/trace"
)

// maxCrashCount is the number of node failures without progress after which a thread is taken to be their cause.
const maxCrashCount = 5

// thread is the life of one virtual thread on this node: its attempts, its waits and its end. The build's lock guards its fields, unless noted.
type thread struct {
	build *build
	host  *shardHost
	id    ids.Thread
	// image is the thread's logged state, which only the shard changes.
	image *pb.ThreadImage
	// interpreter is nil until the thread has started.
	interpreter *interpreter.Thread

	task *scheduler.Task
	// cancelOperation ends the operation of a thread whose task is scheduler.InOperation.
	cancelOperation context.CancelFunc
	activity        pb.Activity
	// condition is what a parked thread waits for, in addition to the gate.
	condition condition
	// isBlocked is set while only another thread can wake this one, and needsBuild while it cannot
	// proceed unless the whole build runs.
	isBlocked, needsBuild bool
	// waker is that of the last wakeup, until the thread has had its turn.
	waker waker
	turn  turn

	storedState threadState
	// isInterpreting is set during interpreter.RunEntry.
	isInterpreting bool
	// move is the order that the thread is carrying out. isPinned is set once it cannot move.
	move     *pb.MoveOrder
	isPinned bool
	// memoryError is the failure that the thread is yet to take. hasExceededMemory stays set until its next run.
	memoryError                          error
	hasExceededMemory, isReplaySuspended bool
	// loadedSize is the content that read_artifact has loaded, and has yet to return.
	loadedSize int
	catchUp    catchUpState
	// Only the thread's goroutine changes replay.
	replay replay

	// hit is the unconsumed hit that holds the thread.
	hit *pb.Hit
	// mustRepeatHit is set while only the event log has hit.
	mustRepeatHit bool
	// isPassConcurrent is set while the coordinator counts a pass that the thread has made in its first time slice since a wakeup.
	isPassConcurrent bool
	// stepID is the last debugger step that the thread has begun.
	stepID uint64
	// lastTimeReadingNs is the highest result of get_time_ms, which does not decrease even if the node's clock is set back.
	lastTimeReadingNs int64
	// frames caches the stack until the thread runs again.
	frames []uint32
	// isPositionRecorded is set from recordPosition until the thread runs again.
	isPositionRecorded bool
	// isPositionDue is set from a new breakpoint until the event log has a position after that.
	isPositionDue bool
	// queryCount is the number of debugger queries that keep the thread from running. queryMutex serializes them.
	queryCount int
	queryMutex sync.Mutex
	// job is the thread's native command, if it has one. failedJob is the last one, until releaseFailedJob.
	// fatalJob is the one whose failure ends the thread.
	job, failedJob, fatalJob *executor.Job
	// isJobWithdrawn is set if a handover has cancelled job before its start.
	isJobWithdrawn bool
	// isArriving is set until the end of the thread's first time slice.
	isArriving, hasRunCommand bool
	span                      *pb.Span
	// commandRunCount is the first run count of the gate at which reports show the command of job as started.
	commandRunCount uint64
	// lastWakeup is zero once the trace has it.
	lastWakeup tracedWakeup
	client     clientCallState
	crashes    crashState
	// joinedFailures has the errors that join_thread has returned.
	joinedFailures interpreter.FailureIndex
	// archivedMessages is the spilled start of the mailbox of a thread that is about to end with a failure.
	archivedMessages []*pb.PendingMessage
}

func (b *build) startThread(host *shardHost, image *pb.ThreadImage, isRecovered bool) {
	t := &thread{
		build: b, host: host, id: shard.GetThreadID(image), image: image,
		isArriving: true, activity: pb.Activity_ACTIVITY_QUEUED, stepID: image.PassedStepId,
	}
	t.catchUp.isRecovered, t.mustRepeatHit = isRecovered, image.UnconsumedHit != nil
	t.task = b.scheduler.NewTask(t.runGoroutine, t.wakeIfRunnable)
	t.beginAttemptState()
	t.span = host.trace.StartThreadSpan(image.Info)
	b.executor.BeginArrival(t.id)
	b.threads[t.id], host.threads[t.id] = t, t
	b.threadCount.Add(1)
	t.wakeIfRunnable()
}

func (t *thread) getEntry() *pb.Entry {
	if t.image.Entry == nil {
		return t.build.program.GetMainEntry()
	}
	return t.image.Entry
}

// close removes the thread from its shard host. Its goroutine ends without any further effect.
func (t *thread) close() {
	t.setState(stateClosed)
	t.endArrival()
	t.setBlocked(false)
	delete(t.host.threads, t.id)
	delete(t.build.threads, t.id)
	t.build.threadCount.Add(-1)
	t.recordWakeup()
	t.host.trace.EndSpan(t.span, trace.MigrationDetail)
	if t.task.HasStarted() {
		t.wakeIfRunnable()
	}
}

// runGoroutine is the thread's goroutine.
func (t *thread) runGoroutine() {
	b := t.build
	b.Lock()
	defer b.Unlock()
	defer t.enterSafePoint(scheduler.Ended)
	defer t.task.ReleaseMemory()
	for isFirstRun := true; t.storedState != stateClosed; isFirstRun = false {
		// A restart interrupts this wait, so the program may still be loading in a later run.
		if isFirstRun || b.program == nil {
			_ = t.waitUntil(pb.Activity_ACTIVITY_QUEUED, condition{isMet: func() bool { return b.program != nil }})
		}
		if result := t.runAttempt(); result != nil {
			t.endWithResult(result)
		}
		t.resetClientCalls()
		t.crashes.isShown = false
	}
}

// runAttempt runs the interpreter once, from the thread's entry. It returns nil if the thread is
// closed, or is to run again because of continue_as, a retry or a restart.
func (t *thread) runAttempt() *pb.ThreadResult {
	image := t.image
	var exit interpreter.Exit
	switch {
	case t.isInterrupted():
	case t.getStartError() != "":
		return t.failWithoutRunning(t.getStartError())
	default:
		exit = t.runUntilExit()
		isFatal := exit.Error != "" && image.RetriesLeft == 0
		if isFatal && !t.isInterrupted() {
			// After an error the recording has fewer messages, and the thread's own failure stays the cause of its end.
			t.archivedMessages, _ = shard.ReadArchivedMessages(image, threadStore{t})
		}
		_ = t.releaseFailedJob(isFatal && !t.isInterrupted())
		if t.isInterrupted() {
			t.archivedMessages = nil
		}
	}
	if !exit.Continued && t.move == nil {
		t.waitForSpill()
	}
	switch {
	case t.storedState == stateClosed:
		return nil
	case image.Cancelled:
		return &pb.ThreadResult{Thread: t.image.Info.Id, Cancelled: true, Error: t.describeThread() + " was cancelled"}
	case image.IsRestartRequested:
		t.restartAttempt("")
		return nil
	case t.move != nil:
		t.moveToShard()
		return nil
	case exit.Continued || exit.Aborted:
		return nil
	case exit.Error == "":
		return &pb.ThreadResult{Thread: t.image.Info.Id, Value: exit.Value}
	case image.RetriesLeft > 0:
		t.restartAttempt(exit.Error)
		return nil
	}
	return t.recordFailure(exit.Error)
}

// getStartError returns why the thread must fail instead of running, or "".
func (t *thread) getStartError() string {
	// The code of a Ninja or test build is Allstop's own. Only its commands can crash a node, so runJob does the check.
	if err := t.checkCrashCount(); err != nil && t.image.StartError == "" && t.build.source.GetTargetMap() == nil {
		return err.Error()
	}
	return t.image.StartError
}

// checkCrashCount returns an error if the thread is taken to be the cause of its nodes' failures.
func (t *thread) checkCrashCount() error {
	if t.image.CrashCount >= maxCrashCount {
		return fmt.Errorf("%d nodes in a row failed while they ran this thread at the same point", t.image.CrashCount)
	}
	return nil
}

// failWithoutRunning stops for a debugger, as any failure does. Retries do not apply. It returns nil
// if the thread is interrupted during that stop.
func (t *thread) failWithoutRunning(reason string) *pb.ThreadResult {
	if t.build.breakpoints.GetStopOnFailure() {
		t.setState(stateQueued)
		if !t.image.IsFailureTrapped {
			t.holdAtHit(&pb.Hit{Thread: t.image.Info.Id, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: reason}, pb.Activity_ACTIVITY_FAILED)
		}
		if t.passGate(pb.Activity_ACTIVITY_FAILED) != nil {
			return nil
		}
	}
	return t.recordFailure(reason)
}

// restartAttempt uses one of the thread's retries, unless failure is empty.
func (t *thread) restartAttempt(failure string) {
	t.move = nil
	t.setState(stateRestarting)
	attempt, err := shard.PlanAttempt(t.image, threadStore{t})
	err = t.checkStoreError(err)
	if t.setState(stateQueued); err != nil {
		return
	}
	if attempt.UsesRetry = failure != ""; attempt.UsesRetry {
		t.recordDiagnostic(pb.SpanKind_SPAN_KIND_RETRY, failure)
		t.attachSpans()
	}
	t.host.applyEffects(t.host.shard.BeginAttempt(t.id, attempt))
	t.catchUp.isRecovered = false
	t.beginAttemptState()
	if !t.task.HasPermit() {
		_ = t.passGate(pb.Activity_ACTIVITY_QUEUED)
	}
}

func (t *thread) endWithResult(result *pb.ThreadResult) {
	b := t.build
	result.EndClockNs = b.clock.ReadNs()
	t.host.trace.EndSpan(t.span, describeResult(result))
	t.close()
	t.attachSpans()
	recording := t.newRecording(result.Error)
	recording.Mailbox = t.archivedMessages
	t.keepFirstCrash(recording)
	t.host.applyEffects(t.host.shard.EndThread(result, recording))
	if step := b.participant.GetStep(); t.isSubjectOfStep(step) {
		b.stepper = nil
		t.addHit(&pb.Hit{Thread: t.image.Info.Id, Reason: pb.HitReason_HIT_REASON_STEP_ENDED, StepId: step.Id, Text: result.Error})
		t.host.commitHit()
	}
}

func (t *thread) describeThread() string {
	location := t.build.node.record.Peer.Name
	if t.image.IsLastCommandOnClient {
		location = ids.ClientNode
	}
	return fmt.Sprintf("thread %d (%s) on %s", t.id, t.image.Info.Name, location)
}

// recordFailure returns the result of the thread, and adds reason to the trace unless it quotes the failure of another thread.
func (t *thread) recordFailure(reason string) *pb.ThreadResult {
	text := interpreter.FormatFailure(t.describeThread(), t.image.Attempt, reason)
	if !t.joinedFailures.QuotesOtherFailure(t.image.Info.Id, text) {
		t.recordDiagnostic(pb.SpanKind_SPAN_KIND_FAILURE, reason)
	}
	return &pb.ThreadResult{Thread: t.image.Info.Id, Error: text}
}

func (t *thread) endArrival() {
	if t.isArriving {
		t.isArriving = false
		t.build.executor.EndArrival()
	}
}

// moveToShard hands the thread to another shard, where it replays its history and calls run_command again.
func (t *thread) moveToShard() {
	// Only an open gate lets the thread travel.
	t.setNeedsBuild(true)
	t.close()
	t.attachSpans()
	t.host.applyEffects(t.host.shard.MoveThread(t.id, ids.Shard(t.move.ToShard)))
}

func describeResult(result *pb.ThreadResult) string {
	switch {
	case result.Cancelled:
		return "cancelled"
	case result.Error != "":
		return "failed"
	}
	return trace.SucceededDetail
}
