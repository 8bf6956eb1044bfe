package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"allstop/internal/base/pb"
)

// A controller counts as isolated if more than minIsolationCount nodes, and more than one in isolationDivisor, are silent towards it but not
// towards another controller.
const (
	minIsolationCount = 8
	isolationDivisor  = 20
	// isolationTimeout ends the wait for a handover that never comes, because no other controller reaches more nodes.
	isolationTimeout = 30 * time.Second
)

// isolationTracker holds since when the controller has been isolated.
type isolationTracker struct{ startTime time.Time }

// waitsForHandover reports whether repairs must wait because this controller is isolated. The build then moves to another controller,
// which needs no recovery. Nodes that no controller hears are never waited for, however many they are.
func (p *plan) waitsForHandover(now time.Time) bool {
	unheardCount := 0
	for _, node := range p.poolNodes {
		unheardCount += countTrue(node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE && p.nodes.isSilent(node.Record.Peer))
	}
	if unheardCount <= max(minIsolationCount, len(p.nodes.all)/isolationDivisor) {
		p.isolation = isolationTracker{}
		return false
	}
	if p.isolation.startTime = cmp.Or(p.isolation.startTime, now); now.Sub(p.isolation.startTime) >= isolationTimeout {
		return false
	}
	p.waitingReason = fmt.Sprintf("waiting for another controller, because its own cannot reach %d live nodes", unheardCount)
	return true
}
