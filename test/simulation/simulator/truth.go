package main

import (
	"hash/crc64"
	"slices"
	"time"

	"allstop/test/simulation/kernel"
)

var eventChecksumTable = crc64.MakeTable(crc64.ECMA)

// threadTruth is what a thread has really done, on any node. The workload reports it directly to the simulator.
type threadTruth struct {
	name string
	// runs has an element for the first execution, and for each replay, move and restart.
	runs []*threadRun
	// knownStates holds every value that the checksum of a run has had. A replay reaches only known states.
	knownStates map[uint64]bool
	// leadingRun is the last run that has reached a new state.
	leadingRun *threadRun
	// hasTrapped is set once the thread has passed breakpoint(), and isHitShown once a stop has shown that hit.
	hasTrapped, isHitShown bool
	isCancelled            bool
}

// threadRun is one execution of a thread from its first statement.
type threadRun struct {
	build   *build
	thread  *threadTruth
	process *kernel.Process
	// checksum covers all events of the run.
	checksum                          uint64
	children, sent, received, printed []string
	hasEnded                          bool
	// lastPassKey is the argument of the last call of record_pass.
	lastPassKey string
	wait        timedWait
}

func (b *build) getThread(name string) *threadTruth {
	if b.threads[name] == nil {
		b.threads[name] = &threadTruth{name: name, knownStates: map[uint64]bool{}}
	}
	return b.threads[name]
}

// beginRun is called by the thread, on its node.
func (b *build) beginRun(name string, isInReplay bool) *threadRun {
	thread := b.getThread(name)
	run := &threadRun{build: b, thread: thread, process: kernel.GetProcess()}
	if len(thread.runs) > 0 && thread.runs[len(thread.runs)-1].process != run.process {
		counts["threads moved or recovered"]++
	}
	if !run.process.IsKilled {
		thread.runs = append(thread.runs, run)
	}
	run.recordEvent("start", "", isInReplay)
	return run
}

func (r *threadRun) recordEvent(kind, detail string, isInReplay bool) {
	logDetail("build %d %s: %s %s", r.build.id, r.thread.name, kind, detail)
	if !isInReplay && !r.process.IsKilled {
		r.build.checkReplayEnd(r, kind+" "+detail)
	}
	switch kind {
	case "spawn":
		r.children = append(r.children, detail)
	case "send":
		r.sent = append(r.sent, detail)
	case "receive":
		if detail != "" {
			r.received = append(r.received, detail)
		}
	case "print":
		r.printed = append(r.printed, detail)
	case "wake":
		r.build.checkBuildClock(r.thread.name, requireValue(time.ParseDuration(detail+"ms")))
	case "sync", "output":
		r.build.checkDurability(kind, detail)
	case "breakpoint":
		r.thread.hasTrapped = true
	case "pass":
		r.lastPassKey, r.build.hits.passKeys[detail] = detail, true
	case "cancel":
		r.build.getThread(detail).isCancelled = true
	case "end":
		r.hasEnded = true
	}
	r.checksum = crc64.Update(r.checksum, eventChecksumTable, []byte(kind+detail))
	isReplay := r.thread.knownStates[r.checksum]
	if r.thread.knownStates[r.checksum] = true; !isReplay {
		r.thread.leadingRun = r
	}
	if !r.process.IsKilled {
		r.build.checkThreadMayRun(r, kind+" "+detail, isReplay)
	}
}

// findLastRun returns nil if no run matches.
func (t *threadTruth) findLastRun(matches func(*threadRun) bool) *threadRun {
	for _, run := range slices.Backward(t.runs) {
		if matches(run) {
			return run
		}
	}
	return nil
}

func (t *threadTruth) findEndedRun() *threadRun {
	return t.findLastRun(func(run *threadRun) bool { return run.hasEnded })
}
