package gate

import (
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// This file keeps the gate closed for a directive to run that has arrived late. Threads would otherwise read the clock
// and begin sleeps at its stale reading, and the next reading would skip over those sleeps. journal/bugs/stops-13.md has the alternatives.

// maxDirectiveDelay is the delay up to which a directive to run starts the clock. It doubles with each
// round trip that brings no timely directive, so that a node on a congested link runs too.
const maxDirectiveDelay = 50 * time.Millisecond

// runDeferral describes the late directives to run since the gate last opened.
type runDeferral struct {
	// isPending is set if the last directive other than a probe was such a directive.
	isPending bool
	// roundTripCount is the number of round trips that have begun, the last one at requestTime.
	roundTripCount int
	requestTime    time.Time
}

// deferStaleRun closes the gate if directive would start the clock at a stale reading, or has set it back to one.
func (g *Gate) deferStaleRun(directive *pb.Directive, hasDroppedLead bool) {
	d := &g.deferral
	d.isPending = false
	if g.config.Participant.GetGate() != epoch.GateOpen || g.phase == Open && !hasDroppedLead {
		return
	}
	delay := g.config.Host.EstimateDelay(directive)
	if delay <= maxDirectiveDelay<<max(d.roundTripCount-1, 0) {
		*d = runDeferral{}
		return
	}
	if delay <= time.Since(d.requestTime) {
		// Directives that were already queued at the last request do not count.
		d.roundTripCount, d.requestTime = d.roundTripCount+1, time.Now()
	}
	d.isPending = true
	g.config.Participant.CloseGate()
	g.setPhase(Closed)
}

// coalesceDeferredRun gives the threads that a deferred directive would have woken their time slice,
// so that their hits share the epoch of the hit at hitClockNs.
func (g *Gate) coalesceDeferredRun(hitClockNs int64) {
	g.config.Clock.StartAt(hitClockNs)
	g.beginCoalescing(hitClockNs)
	g.config.Scheduler.RetryDeferredTasks()
}
