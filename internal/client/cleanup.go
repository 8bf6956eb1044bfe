package client

import (
	"context"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Cleanup is what must happen in the pool if this process dies now. At most one of the first three fields is set.
type Cleanup struct {
	// Submission may have started a build, which must be killed.
	Submission *pb.SubmitBuildRequest
	// Build must be killed.
	Build ids.Build
	// Detach must be sent.
	Detach *pb.DetachRequest
	// IsOverdue is set if this process has tried it in vain, so that it must also follow a normal exit.
	IsOverdue bool
}

// BuildKiller is the part of *Client that KillOwnBuild uses.
type BuildKiller interface {
	KillBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error)
	SetCleanup(cleanup Cleanup)
}

// KillOwnBuild kills a build that must end with this process. It waits for no outage, but leaves the kill to the cleanup then.
func KillOwnBuild(ctx context.Context, pool BuildKiller, build ids.Build) (*pb.BuildStatus, error) {
	pool.SetCleanup(Cleanup{Build: build, IsOverdue: true})
	status, err := pool.KillBuild(WithBriefOutageTimeout(ctx), build)
	if err == nil {
		pool.SetCleanup(Cleanup{})
	}
	return status, err
}

// ObserveCleanups passes observe each argument of SetCleanup. It must precede the first call.
func (c *Client) ObserveCleanups(observe func(Cleanup)) { c.observeCleanup = observe }

// SetCleanup replaces the previous cleanup. It has no effect on a client without an observer.
func (c *Client) SetCleanup(cleanup Cleanup) {
	if c.observeCleanup != nil {
		c.observeCleanup(cleanup)
	}
}
