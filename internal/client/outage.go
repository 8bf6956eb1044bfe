package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"allstop/internal/base/limits"
)

const (
	// longOutageTimeout equals the default time for which the pool keeps the build of a silent client.
	longOutageTimeout = limits.ClientSilenceHours * time.Hour
	// briefOutageTimeout covers a failover.
	briefOutageTimeout = 10 * time.Second
	// longOutageRetryInterval separates the attempts once an outage has outlasted a failover.
	longOutageRetryInterval = time.Second
)

// outagePolicy says for how long a request is repeated while the pool is unavailable. The zero value is timeouts.failover.
type outagePolicy struct {
	// shouldWait, unless nil, extends the timeout to longOutageTimeout while it returns true.
	shouldWait func() bool
	isBrief    bool
}

type outagePolicyKey struct{}

// WithLongOutageTimeout makes the requests with the returned context wait for the controllers as long as the pool waits for a client.
// It is for a client that is attached to a build.
func WithLongOutageTimeout(ctx context.Context) context.Context {
	return WithConditionalOutageTimeout(ctx, func() bool { return true })
}

// WithConditionalOutageTimeout is WithLongOutageTimeout, except that a request has the usual timeout whenever shouldWait returns false.
func WithConditionalOutageTimeout(ctx context.Context, shouldWait func() bool) context.Context {
	return context.WithValue(ctx, outagePolicyKey{}, outagePolicy{shouldWait: shouldWait})
}

// WithBriefOutageTimeout makes the requests with the returned context fail as soon as an outage is known to be no failover,
// also from the client's earlier requests. It is for those that follow an interrupt, or that no interrupt can cancel.
func WithBriefOutageTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, outagePolicyKey{}, outagePolicy{isBrief: true})
}

// getOutageTimeout returns the timeout that applies now to the attempt current, which has failed.
func (r *router) getOutageTimeout(ctx context.Context, current *attempt) (timeout time.Duration, isBrief bool) {
	switch policy, _ := ctx.Value(outagePolicyKey{}).(outagePolicy); {
	case policy.isBrief:
		return briefOutageTimeout, true
	// A controller that answers, and lacks the nodes with some stored data, is no outage of the controllers.
	case policy.shouldWait != nil && !r.isTemporary && (current.route.address == "" || !current.needsNodes()) && policy.shouldWait():
		return longOutageTimeout, false
	}
	return r.timeouts.failover, false
}

// sharedOutage is the present outage, as all requests of a client together have seen it. It is safe for concurrent use.
type sharedOutage struct {
	mutex    sync.Mutex
	duration time.Duration
	// announcedTimeout is the longest timeout that the user has been told, or 0.
	announcedTimeout time.Duration
}

// extendOutage takes the duration that one request has seen, and returns the longest.
func (o *sharedOutage) extendOutage(duration time.Duration) time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.duration = max(o.duration, duration)
	return o.duration
}

// announceOutage tells the user the reason for a wait of up to timeout, unless another request has.
func (r *router) announceOutage(timeout time.Duration, err error) {
	r.outage.mutex.Lock()
	isNew := timeout > r.outage.announcedTimeout
	r.outage.announcedTimeout = max(r.outage.announcedTimeout, timeout)
	if r.outage.mutex.Unlock(); isNew {
		r.announceWait(fmt.Sprintf("Waiting up to %s for the cluster: %v", timeout, &callError{err}))
	}
}

// endOutage follows each proof that a controller serves requests.
func (r *router) endOutage() {
	r.outage.mutex.Lock()
	wasLong := r.outage.announcedTimeout == longOutageTimeout
	r.outage.duration, r.outage.announcedTimeout = 0, 0
	if r.outage.mutex.Unlock(); wasLong {
		r.announceWait("The cluster is available again.")
	}
}

// AssumeContact makes a failure to connect count as an outage, and not as a wrong address.
func (c *Client) AssumeContact() { c.router.hasContact.Store(true) }
