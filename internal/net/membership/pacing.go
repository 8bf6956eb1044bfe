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
	// The packets a second that a controller writes for directives, and on all bulk links.
	controlPacketRate = 6500
	bulkPacketRate    = 2000
	// Neither one broadcast to a build of the default size nor its start waits.
	controlBurstSize = limits.DefaultNodeCount
	bulkBurstSize    = 3 * limits.DefaultNodeCount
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
	return &pacer{directives: newDirectiveQueue(controlBurstSize), bulkBudget: rate.NewLimiter(rate.Inf, bulkBurstSize)}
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

// isInteractive reports whether frame goes to one node, and a debugger or a thread waits for it. Such frames
// limit their own rate, so they do not wait behind the programs and shard tables of builds that are starting.
func isInteractive(frame *pb.ControllerFrame) bool {
	return frame.GetRequest().GetQuery() != nil || frame.GetLease() != nil || frame.GetHitCountResponse() != nil || frame.GetAssignment().GetIsUrgent()
}
