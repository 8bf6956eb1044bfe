package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Hundreds of handshakes at once keep a small node from its heartbeats. It is then declared dead,
// and the recovery causes more handshakes everywhere. journal/overload.md describes that collapse.
const (
	// maxDialCount bounds the handshakes in progress, other than those of node sessions and between controllers.
	maxDialCount = 16
	// dialPermitTimeout releases the permit of a dial to a silent peer, which uses no processor time.
	dialPermitTimeout = 500 * time.Millisecond
)

// limitedLanes are those whose dials need a permit. Liveness depends on the others.
var limitedLanes = []Lane{laneGRPC, laneStream, LanePeer, LaneShortcut}

// dialLane waits, in order of arrival, until a handshake may start, and then dials target.
func (d *Dialer) dialLane(ctx context.Context, target Target, lane Lane) (*connection, error) {
	if slices.Contains(limitedLanes, lane) {
		if err := d.dialPermits.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("wait to dial %s: %w", target.Address, err)
		}
		releasePermit := sync.OnceFunc(func() { d.dialPermits.Release(1) })
		defer releasePermit()
		dialThrottle.waitForAdmission()
		defer time.AfterFunc(dialPermitTimeout, releasePermit).Stop()
	}
	return d.dialProtocol(ctx, target, formatProtocol(ProtocolVersion, lane))
}
