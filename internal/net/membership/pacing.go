package membership

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const (
	// The packets a second that a controller writes for directives that get no answer, and on all bulk links.
	controlPacketRate = 6500
	bulkPacketRate    = 2000
	// Neither two stops of builds of the default size wait, nor the start of one.
	urgentWindowSize = 2 * limits.DefaultNodeCount
	bulkBurstSize    = 3 * limits.DefaultNodeCount
	// deferrableWindowSize covers a round trip within a pool. The rest of a resume stays in the directive queue,
	// where a stop overtakes it or shares its packets, instead of filling the interface's queue ahead of that stop.
	deferrableWindowSize = 96
	// contentionTimeout is how long the rates apply after frames of two different builds.
	contentionTimeout = time.Second
)

// pacer keeps the broadcasts of several builds from overflowing the queue of a controller's network interface, where a
// lost directive costs a stop 200 ms. One build alone needs no limit, because it waits for its nodes' reports.
// journal/control-isolation.md has the measurements.
type pacer struct {
	directives *directiveQueue
	bulkBudget *rate.Limiter

	mu             sync.Mutex
	lastBuild      ids.Build
	contentionTime time.Time
	isLimiting     bool
}

func newPacer() *pacer {
	return &pacer{directives: newDirectiveQueue(urgentWindowSize, deferrableWindowSize), bulkBudget: rate.NewLimiter(rate.Inf, bulkBurstSize)}
}

// recordFrame precedes the sending of a frame of build.
func (p *pacer) recordFrame(build ids.Build, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if build != p.lastBuild {
		p.lastBuild, p.contentionTime = build, now
	}
	if isContended := now.Sub(p.contentionTime) < contentionTimeout; isContended != p.isLimiting {
		controlRate, bulkRate := rate.Inf, rate.Inf
		if p.isLimiting = isContended; isContended {
			controlRate, bulkRate = controlPacketRate, bulkPacketRate
		}
		p.directives.setRate(controlRate)
		p.bulkBudget.SetLimit(bulkRate)
	}
}

// getAnsweredDirective returns the last directive that the sender of frame had applied. Its sequence is 0 if frame does not say.
func getAnsweredDirective(frame *pb.NodeFrame) directiveID {
	sequence := max(frame.GetReport().GetSequence(), frame.GetGateStatus().GetSequence(), frame.GetStopRequest().GetSequence())
	return directiveID{frame.GetBuild(), frame.GetTerm(), sequence}
}

// isInteractive reports whether frame goes to one node, and a debugger or a thread waits for it. Such frames
// limit their own rate, so they do not wait behind the programs and shard tables of builds that are starting.
func isInteractive(frame *pb.ControllerFrame) bool {
	return frame.GetRequest().GetQuery() != nil || frame.GetLease() != nil || frame.GetHitCountResponse() != nil || frame.GetAssignment().GetIsUrgent()
}
