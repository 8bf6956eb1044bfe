package coordinator

import (
	"context"
	"time"

	"allstop/internal/base/wakeup"
)

// sessionAccessInterval bounds the time for which a debug session outlives the access of its user.
const sessionAccessInterval = 250 * time.Millisecond

// monitorSessionAccess ends the debug sessions that are no longer authorized, until ctx ends.
func (c *Coordinator) monitorSessionAccess(ctx context.Context) {
	for c.isSessionAuthorized != nil && wakeup.SleepFor(ctx, sessionAccessInterval) {
		c.loop.RunEvent(func() { c.debug.RemoveUnauthorizedSessions(c.isSessionAuthorized) })
	}
}
