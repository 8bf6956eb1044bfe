package membership

import (
	"fmt"
	"log/slog"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// duplicateCheckDuration is below UnreachableTimeout, after which an agent abandons its hello.
const duplicateCheckDuration = 1500 * time.Millisecond

func newDuplicateError(node ids.Node, address string) error {
	return fmt.Errorf("another agent with the credentials of node %s runs at %s; give each machine its own credentials", node, address)
}

// handleDuplicateRefusal records and returns the refusal in favor of the agent at address. If this agent was
// accepted earlier, it still has links to the dedicated routers, and each redial would replace a link of that agent.
func (a *Agent) handleDuplicateRefusal(address string) error {
	a.mu.Lock()
	if a.source == nil && a.config.DisconnectDedicatedRouters != nil {
		a.config.DisconnectDedicatedRouters()
	}
	a.mu.Unlock()
	return a.recordRefusal(newDuplicateError(a.config.Self.Peer.Name, address))
}

// refuseDuplicateAgent reports whether an earlier agent with the name in hello still has a session. If that agent answers, it says so on link.
// Two such agents would otherwise replace each other's sessions, and each change counts as a crash. After a
// restart the earlier session ends at once, or when it has been silent for UnreachableTimeout.
func (r *Registry) refuseDuplicateAgent(link *transport.Link, hello *pb.SessionHello) bool {
	name := hello.Record.Peer.Name
	r.mu.RLock()
	entry := r.nodes[name]
	if entry == nil || entry.session == nil || entry.session.startTimeUnixNs >= hello.StartTimeUnixNs || entry.announced.Peer.Incarnation == hello.Record.Peer.Incarnation {
		r.mu.RUnlock()
		return false
	}
	earlier, address := entry.session, entry.announced.Peer.Address
	r.mu.RUnlock()
	r.PingNode(name, transport.LaneControl) // A machine without that process answers with a reset.
	select {
	case <-earlier.closed:
		return false
	case <-time.After(duplicateCheckDuration):
	}
	if time.Duration(entry.silence.silence.Load()) >= duplicateCheckDuration/2 {
		return true // The earlier agent is probably gone, and this one tries again.
	}
	slog.Warn("refused node session", "node", name, "address", hello.Record.Peer.Address, "error", newDuplicateError(name, address))
	link.SendMessage(&pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_EarlierAgentAddress{EarlierAgentAddress: address}})
	return true
}
