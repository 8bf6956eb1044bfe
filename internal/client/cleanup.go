package client

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Cleanup is what must happen in the pool if this process dies now. At most one field is set.
type Cleanup struct {
	// Submission may have started a build, which must be killed.
	Submission *pb.SubmitBuildRequest
	// Build must be killed.
	Build ids.Build
	// Detach must be sent.
	Detach *pb.DetachRequest
}

// ObserveCleanups passes observe each argument of SetCleanup. It must precede the first call.
func (c *Client) ObserveCleanups(observe func(Cleanup)) { c.observeCleanup = observe }

// SetCleanup replaces the previous cleanup. It has no effect on a client without an observer.
func (c *Client) SetCleanup(cleanup Cleanup) {
	if c.observeCleanup != nil {
		c.observeCleanup(cleanup)
	}
}
