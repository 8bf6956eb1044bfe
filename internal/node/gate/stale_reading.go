package gate

import (
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// This file keeps the gate closed for a directive to run that has arrived late. Threads would otherwise read the clock
// and begin sleeps at its stale reading, and the next reading would skip over those sleeps. journal/bugs/stops-13.md has the alternatives.

// maxDirectiveDelay is the delay, above the sustained delay of its link, up to which a directive to run starts the clock.
const maxDirectiveDelay = 50 * time.Millisecond

// deferralTimeout bounds the wait for a new reading, since the coordinator may have failed without a successor.
const deferralTimeout = time.Second

// runDeferral describes the late directives to run since the gate last opened.
type runDeferral struct {
	// isPending is set if the last directive other than a probe was such a directive.
	isPending bool
	// requestTime is when the node first asked for a new reading.
	requestTime time.Time
	// directive is the last deferred one, which arrived with term at receiveTime.
	directive   *pb.Directive
	term        ids.Term
	receiveTime time.Time
}

// deferStaleRun closes the gate if directive would start the clock at a stale reading, or has set it back to one.
// The answer to its request opens the gate at any delay, because the timeouts of the other nodes run meanwhile.
func (g *Gate) deferStaleRun(directive *pb.Directive, hasDroppedLead bool) {
	d := &g.deferral
	wasPending := d.isPending
	d.isPending = false
	if g.config.Participant.GetGate() != epoch.GateOpen || g.phase == Open && !hasDroppedLead {
		return
	}
	delay := g.config.Host.EstimateDelay(directive)
	// A directive that was already queued at the request is no answer.
	isAnswer := wasPending && delay <= time.Since(d.requestTime)
	hasTimedOut := wasPending && time.Since(d.requestTime) >= deferralTimeout
	if isAnswer || hasTimedOut || delay <= g.config.Host.GetSustainedDelay()+maxDirectiveDelay {
		return
	}
	if !wasPending {
		d.requestTime = time.Now()
		time.AfterFunc(deferralTimeout, func() { g.config.RunLocked(g.expireDeferral) })
	}
	d.isPending, d.directive, d.term, d.receiveTime = true, directive, g.config.Participant.GetTerm(), time.Now()
	g.config.Participant.CloseGate()
	g.setPhase(Closed)
}

// expireDeferral applies the deferred directive after deferralTimeout, with the reading that the clock would have reached without the deferral.
func (g *Gate) expireDeferral() {
	d := &g.deferral
	if !d.isPending || time.Since(d.requestTime) < deferralTimeout {
		return
	}
	directive, elapsedNs := proto.CloneOf(d.directive), int64(time.Since(d.receiveTime))
	directive.ClockNs, directive.SendTimeNs = directive.ClockNs+elapsedNs, directive.SendTimeNs+elapsedNs
	g.ApplyDirective(d.term, directive, false, time.Now())
}

// coalesceDeferredRun gives the threads that a deferred directive would have woken their time slice,
// so that their hits share the epoch of directive. A stop that is older than epoch.StopTimeout has been published without
// this node and may have ended, so messages from after its resume would wake threads at its stale reading.
func (g *Gate) coalesceDeferredRun(directive *pb.Directive) {
	if g.config.Host.EstimateDelay(directive) >= epoch.StopTimeout {
		return
	}
	g.config.Clock.StartAt(directive.ClockNs)
	g.beginCoalescing(directive.ClockNs)
	g.config.Scheduler.RetryDeferredTasks()
}

// startClock starts the clock at the reading of a directive to run, and records the lag that a late one leaves.
func (g *Gate) startClock(directive *pb.Directive) {
	clock := g.config.Clock
	clock.StartAt(directive.ClockNs)
	if lag := time.Duration(directive.ClockNs-clock.ReadNs()) + g.config.Host.EstimateDelay(directive); lag > maxDirectiveDelay {
		clock.RecordLag(int64(lag))
	}
}
