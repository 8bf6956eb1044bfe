package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	reachabilityInterval = 2 * time.Second
	// reachabilityTimeout covers a call and the call back, with their handshakes.
	reachabilityTimeout = 1500 * time.Millisecond
	// isolationTimeout is how long all probe targets must fail. It exceeds the time after which a node that has failed is no longer alive.
	isolationTimeout = 4 * time.Second
	probeTargetCount = 3
)

// MonitorReachability checks, until ctx ends, that some other node and the node self can dial each other.
// It calls report with the reason if none can, and with "" if one can. A check is one call while it succeeds.
func MonitorReachability(ctx context.Context, peers *transport.Peers, directory transport.Directory, self ids.Node, report func(reason string)) {
	var failureTime time.Time // zero after a success
	for delay := reachabilityInterval; wakeup.SleepFor(ctx, delay); {
		startTime, targets := time.Now(), selectProbeTargets(directory, self)
		if len(targets) > 1 && failureTime.IsZero() {
			targets = targets[:1]
		} else if len(targets) < 2 {
			// With one other node, either may be at fault.
			targets = nil
		}
		reason := pingTargets(ctx, peers, targets)
		switch delay = reachabilityInterval; {
		case reason == "":
			failureTime = time.Time{}
			report("")
		case failureTime.IsZero():
			failureTime, delay = startTime, 0
		// The probe targets must have been alive all along, and this process must not have been paused.
		case time.Since(startTime) > 2*reachabilityTimeout || !slices.EqualFunc(targets, selectProbeTargets(directory, self), (*pb.Peer).EqualVT):
			failureTime = time.Time{}
		case time.Since(failureTime) >= isolationTimeout:
			report(reason)
		default:
			delay = reachabilityTimeout/2 - time.Since(startTime)
		}
	}
}

// selectProbeTargets returns the live nodes that rank first for self. If one failure domain has them all, it adds the first node outside
// that domain, because a node can notice the loss of a zone long before the controllers do.
func selectProbeTargets(directory transport.Directory, self ids.Node) (targets []*pb.Peer) {
	nodes := slices.DeleteFunc(slices.Clone(directory.ListNodes()), func(node *pb.NodeStatus) bool {
		return node.GetHealth() != pb.NodeHealth_NODE_HEALTH_ALIVE || getNodeName(node) == self
	})
	selfHash, scores := HashName(self), make(map[*pb.NodeStatus]uint64, len(nodes))
	for _, node := range nodes {
		scores[node] = NewCandidate(HashName(getNodeName(node))).ComputeScore(selfHash)
	}
	slices.SortFunc(nodes, func(left, right *pb.NodeStatus) int { return cmp.Compare(scores[right], scores[left]) })
	var holders Holders
	for _, node := range nodes {
		if added := holders.AddHolder(GetFailureDomains(node.Record)); holders.Count < probeTargetCount || added.CountRisks(added.Count) < holders.CountRisks(holders.Count) {
			holders, targets = added, append(targets, node.Record.Peer)
		}
	}
	return targets
}

// pingTargets returns "" unless targets is not empty and every ping has failed.
func pingTargets(ctx context.Context, peers *transport.Peers, targets []*pb.Peer) (reason string) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	results := make(chan error, len(targets))
	var names []ids.Node
	for _, target := range targets {
		names = append(names, target.GetName())
		go func() { results <- peers.PingDirectly(ctx, target.GetName(), true) }()
	}
	for range targets {
		switch code := status.Code(<-results); {
		case code == codes.OK:
			return ""
		case code == codes.Aborted:
			reason = fmt.Sprintf("other nodes cannot dial it (%s were asked)", ids.JoinNodes(names))
		case reason == "":
			reason = fmt.Sprintf("it reaches no other node (%s were tried)", ids.JoinNodes(names))
		}
	}
	return reason
}
