package transport

import (
	"context"
	"sync"
	"time"
)

// Hundreds of handshakes at once keep a small node from its heartbeats. It is then declared dead,
// and the recovery causes more handshakes everywhere. journal/overload.md describes that collapse.
const (
	// maxDialCount bounds the handshakes in progress, other than those of node sessions and between controllers.
	maxDialCount = 16
	// dialSlotTimeout frees the slot of a dial to a silent peer, which uses no processor time.
	dialSlotTimeout = 500 * time.Millisecond
)

// isUrgent reports whether dials of protocol bypass the limit, because liveness depends on them.
func isUrgent(protocol string) bool {
	for _, service := range []string{grpcService, streamService, LanePeer.String(), LaneShortcut.String()} {
		if protocol == formatProtocol(ProtocolVersion, service) {
			return false
		}
	}
	return true
}

// acquireDialSlot waits, in order of arrival, until a handshake may start.
func (d *Dialer) acquireDialSlot(ctx context.Context) (release func(), err error) {
	select {
	case d.dialSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	dialTurnstile.waitForTurn()
	free := sync.OnceFunc(func() { <-d.dialSlots })
	timer := time.AfterFunc(dialSlotTimeout, free)
	return func() {
		timer.Stop()
		free()
	}, nil
}
