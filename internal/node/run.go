package node

import (
	"errors"
	"fmt"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/buildclock"
	"allstop/internal/threads/shard"
)

// threadRun is one run of the interpreter, from the thread's entry. A retry, a restart and continue_as each begin another.
// It implements interpreter.Host, and so the builtins. It waits through its thread, which knows nothing of builtins.
type threadRun struct {
	*thread
	// timeReadingNs is the result of get_time_ms until the thread's next call, and otherwise 0. A sleep counts
	// from it, so sleep_ms(deadline - get_time_ms()) ends on time although the process was descheduled between the calls.
	timeReadingNs int64
	// timeReadingInstant is the moment of the last get_time_ms that was not repeated from a history.
	timeReadingInstant buildclock.Instant
	// timeReadingStepCount and failedJobStepCount are the interpreter's step counts when it got timeReadingNs and failedJob.
	timeReadingStepCount, failedJobStepCount uint64
	// waitSet is nil until the run calls wait_any_thread.
	waitSet *shard.WaitSet
	// maxCPUCount and maxMemoryMiB cover all commands of the run, since a retry may repeat them after a move.
	maxCPUCount, maxMemoryMiB uint32
	// matcher relates the calls of the run to those of earlier attempts.
	matcher shard.Matcher
}

// runUntilExit repeats a run whose replay has been discarded.
func (t *thread) runUntilExit() interpreter.Exit {
	if t.storedState == stateQueued {
		t.beginAttemptState()
	}
	for {
		exit := (&threadRun{thread: t, matcher: shard.NewMatcher(t.image, threadStore{t})}).runInterpreter()
		if !t.catchUp.isDiscarded {
			return exit
		}
		t.catchUp.isDiscarded = false
	}
}

func (t *threadRun) runInterpreter() interpreter.Exit {
	b := t.build
	if !b.admitOnHost(t.host, nil) {
		_ = t.waitForRelocation(pb.Activity_ACTIVITY_QUEUED)
		return interpreter.Exit{Aborted: true}
	}
	if t.storedState == stateCatchingUp && t.waitForReplayMemory(0) != nil {
		return interpreter.Exit{Aborted: true}
	}
	isFirstRun := t.interpreter == nil && t.image.Position == nil
	t.interpreter = b.program.NewThread(shard.GetAddress(t.image), t.getEntry(), t)
	t.interpreter.DelegateHeapLimit(func() { b.node.heap.RequestMemory(t.interpreter.GetRequestedSize()) })
	t.hasExceededMemory, t.isInterpreting = false, true
	t.beginReplay()
	t.beginEntryStep(isFirstRun)
	b.Unlock()
	exit := t.interpreter.RunEntry()
	b.Lock()
	t.waitSet.Close()
	t.frames, t.replay, t.memoryError, t.isInterpreting = t.frames[:0], replay{}, nil, false
	if t.storedState == stateClosed || exit.Aborted || exit.Continued || exit.Error != "" {
		return exit
	}
	if err := t.prepareResult(exit.Value); errors.Is(err, errInterrupted) {
		return interpreter.Exit{Aborted: true}
	} else if err != nil {
		return t.failAtReturn(exit, err.Error())
	}
	return exit
}

// failAtReturn stops for a debugger, as a failure inside the interpreter does.
func (t *threadRun) failAtReturn(exit interpreter.Exit, reason string) interpreter.Exit {
	if b := t.build; b.breakpoints.GetStopOnFailure() {
		defer t.interpreter.ShowReturnedFrame(exit)()
		b.Unlock()
		t.HandleTrap(interpreter.Trap{Reason: pb.HitReason_HIT_REASON_FAILURE, Text: reason})
		if b.Lock(); t.isInterrupted() {
			return interpreter.Exit{Aborted: true}
		}
	}
	return interpreter.Exit{Error: reason}
}

// prepareResult does for the thread's return what performCall does for a call.
func (t *threadRun) prepareResult(result *pb.Value) error {
	if match, err := t.matcher.MatchCall(shard.Call{}); err != nil {
		return t.checkStoreError(err)
	} else if match.Verdict == shard.Diverged {
		return errors.New(t.describeDivergence(match.Redo.Step, "ended"))
	}
	artifacts := result.GetArtifacts()
	if t.id != ids.MainThread || len(artifacts) == 0 {
		return nil
	}
	if err := t.syncArtifacts(artifacts...); err != nil {
		return fmt.Errorf("sync the build's result: %w", err)
	}
	return nil
}
