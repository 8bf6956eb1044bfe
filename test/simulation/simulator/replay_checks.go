package main

import (
	"maps"
	"slices"
)

// A stop shows a replaying thread at its logged position, which the thread's run has yet to reach. The run is at that position
// just before its first event outside the replay. The cut is checked then, also if the stop has ended and nobody has inspected it.

// deferCutCheck keeps the ground truth of the newest revision, if that lacks a thread that may be replaying.
func (b *build) deferCutCheck() {
	cut, isIncomplete := &reportedStop{stoppedThreads: maps.Clone(b.stop.stoppedThreads)}, false
	for name, thread := range cut.stoppedThreads {
		if isIncomplete = isIncomplete || thread.mayReplay; thread.run != nil {
			cut.stoppedThreads[name] = thread.freezeRun(thread.run)
		}
	}
	if isIncomplete {
		b.deferredCuts = append(b.deferredCuts, cut)
	}
}

// freezeRun returns t with a copy of run, which later events do not change.
func (t stoppedThread) freezeRun(run *threadRun) stoppedThread {
	return stoppedThread{Thread: t.Thread, run: new(*run)}
}

// checkReplayEnd precedes each event of run that is outside a replay.
func (b *build) checkReplayEnd(run *threadRun, event string) {
	name := run.thread.name
	if b.stop != nil && b.stop.stoppedThreads[name].mayReplay && b.stop.stoppedThreads[name].process == run.process {
		reportViolation("P1 stopped thread ran", "%s is shown as stopped on %s, and had the event %q after its replay", name, run.process.Host.Name, event)
	}
	b.deferredCuts = slices.DeleteFunc(b.deferredCuts, func(cut *reportedStop) bool {
		thread := cut.stoppedThreads[name]
		switch {
		case !thread.mayReplay:
			return false
		case thread.process == run.process:
			counts["check: cut after a replay"]++
			cut.stoppedThreads[name] = thread.freezeRun(run)
			cut.checkCut()
		default:
			// The thread has left that node without an event, or this run is on a node that has been declared dead.
			counts["threads that ran elsewhere before their replay ended"]++
			delete(cut.stoppedThreads, name)
		}
		return !slices.ContainsFunc(slices.Collect(maps.Values(cut.stoppedThreads)), func(thread stoppedThread) bool { return thread.mayReplay })
	})
}
