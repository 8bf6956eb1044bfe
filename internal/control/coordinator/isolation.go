package coordinator

import (
	"cmp"
	"time"

	"allstop/internal/net/membership"
)

// isolationTimeout ends the wait for a change of controllers that does not come, because the silent nodes keep returning before they count as dead.
const isolationTimeout = 2 * membership.DeadTimeout

// isolationTracker holds since when the controller has been isolated.
type isolationTracker struct{ startTime time.Time }

// waitsForController reports whether repairs must wait because the build is about to move to a controller that hears its silent nodes,
// and so needs no recovery. Otherwise no silence is waited for, however many nodes it has.
func (p *plan) waitsForController(now time.Time) bool {
	if !p.hasBetterController {
		p.isolation = isolationTracker{}
		return false
	}
	if p.isolation.startTime = cmp.Or(p.isolation.startTime, now); now.Sub(p.isolation.startTime) >= isolationTimeout {
		return false
	}
	p.waitingReason = "waiting for another controller, because its own cannot reach its live nodes"
	return true
}
