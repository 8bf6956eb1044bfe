package poolsession

import (
	"context"
	"strings"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
)

// If the pool cannot recover some thread, it retires all of them, and starts main again in a new shard. The first call of that main is
// the client's proof that every thread of an earlier batch is gone, and with it whatever it had not reported. Each task then spawns another
// thread. A command on the client goes on meanwhile. journal/lost-threads.md has the reasons.

// maxRememberedFailureCount bounds the failures that main repeats after a loss.
const maxRememberedFailureCount = 20

// adoptMain discards all that earlier mains have been told, and returns true, unless mainShard is that of the present one.
func (d *dispatcher) adoptMain(mainShard ids.Shard) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if mainShard <= d.mainShard {
		return false
	}
	d.mainShard, d.batches, d.firstNumber, d.next = mainShard, nil, 0, batch{}
	for serial, t := range d.threads {
		if t.spawn == nil {
			delete(d.threads, serial)
			close(t.lost)
		}
	}
	d.failedSerials = nil
	clear(d.threadsByID)
	clear(d.unknownEnds)
	return true
}

// recordFailure takes the error of a thread whose failure is that of the build.
func (d *dispatcher) recordFailure(text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.failures) < maxRememberedFailureCount {
		d.failures = append(d.failures, text)
	}
}

// getMainFailureLocked returns the error of main, or "". After a loss, the pool may not know that threads have failed.
func (d *dispatcher) getMainFailureLocked() string {
	if d.failure == "" && d.mainShard != ids.MainShard {
		return strings.Join(d.failures, "\n\n")
	}
	return d.failure
}

// handleThreadLoss uploads the files for debuggers again, which the lost nodes may have held. The new main waits for it, so that
// every later stop, and the cut of a failure, can be opened.
func (s *Session) handleThreadLoss(ctx context.Context, submission *client.PreparedBuild) {
	err := s.pool.RepeatUpload(s.extendOutageTimeout(ctx), submission)
	s.PrintNotice(ctx, "allstop: the pool has lost more nodes than it can recover from. The unfinished commands on nodes start again.")
	if err != nil && ctx.Err() == nil {
		s.PrintNotice(ctx, "allstop: no further debugger may be able to attach: %v", err)
	}
}

// replaceLostThread spawns a thread whose first step is first. It passes the breakpoints of its target if an earlier one has.
func (t *Task) replaceLostThread(first stepKind) {
	t.releaseThread(leaveThread)
	t.thread = t.spawnThread(first, t.IsRepetition || t.hasThreadCalled)
}

// superviseCommand returns once the command of call has ended, which done signals, and reports whether its thread has abandoned it.
// It moves the command to a new thread whenever the present one is lost.
func (t *Task) superviseCommand(ctx, done context.Context, call *ThreadCall, killCommand func()) (isAbandoned bool) {
	defer func() { <-done.Done() }()
	for {
		select {
		case <-done.Done():
			return call.ctx.Err() != nil
		case <-call.ctx.Done():
			// At its own end, the agent decides how the command ends.
			if ctx.Err() == nil && t.agent.Err() == nil {
				killCommand()
			}
			return true
		case <-t.thread.lost:
		}
		t.replaceLostThread(stepLocal)
		next, err := t.takeStep(done, Step{kind: stepLocal})
		if err != nil || t.agent.MoveCommand(done, call.Call, next.Call) != nil {
			// The result counts without a thread, unless the end of the agent has caused it.
			<-done.Done()
			return t.agent.HasEnded()
		}
		call = next
	}
}

func (t *taskThread) isLost() bool { return wakeup.IsClosed(t.lost) }
