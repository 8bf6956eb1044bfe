package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"allstop/test/faults/record"
	"allstop/test/harness/testnet"
)

// Kinds of network fault. Each concerns the links of one member, unless its name says otherwise.
const (
	kindIsolate           = "isolate"
	kindCutNodes          = "cut-nodes"
	kindCutControllers    = "cut-controllers"
	kindCutOneNode        = "cut-one-node"
	kindCutOneController  = "cut-one-controller"
	kindKeepOneController = "keep-one-controller"
	kindCutNodesThenKill  = "cut-nodes-then-kill"
	kindBlockDials        = "block-dials"
	kindLoss              = "loss"
	kindLimitBandwidth    = "limit-bandwidth"
	kindLossEverywhere    = "loss-everywhere"
	kindLatencyEverywhere = "latency-everywhere"
)

var (
	cutKinds = []string{
		kindIsolate, kindCutNodes, kindCutControllers, kindCutOneNode, kindCutOneController, kindKeepOneController, kindCutNodesThenKill,
	}
	networkKinds = slices.Concat(cutKinds, []string{kindBlockDials, kindLoss, kindLimitBandwidth, kindLossEverywhere, kindLatencyEverywhere})
	// nodeOnlyKinds would repeat another kind on a controller, or would not concern it.
	nodeOnlyKinds = []string{kindKeepOneController, kindCutNodesThenKill, kindLossEverywhere, kindLatencyEverywhere, kindReadOnlyDisk, kindRestartLoop}
)

// Directions of a cut, as the member sees them.
const (
	directionBoth     = "both"
	directionOutgoing = "outgoing"
	directionIncoming = "incoming"
)

// parseNetworkKinds parses the value of --network or --machine, which selects from allKinds.
func parseNetworkKinds(text string, allKinds []string) ([]string, error) {
	if text == "all" {
		return allKinds, nil
	}
	kinds := strings.Split(text, ",")
	for _, kind := range kinds {
		if !slices.Contains(allKinds, kind) {
			return nil, fmt.Errorf("unknown kind %q, expected all or a list of %s", kind, strings.Join(allKinds, ","))
		}
	}
	return kinds, nil
}

// drawNetworkPlans is drawPlans for network faults. Three faults of a kind cover its directions and lengths.
func drawNetworkPlans(random *rand.Rand, count int, kinds []string) []plan {
	drawKind := createShuffledCycle(random, kinds...)
	drawTarget := createShuffledCycle(random, targetNode, targetNode, targetMainNode, targetCoordinator, targetCoordinator, targetLeader, targetFollower)
	drawNodeTarget := createShuffledCycle(random, targetNode, targetNode, targetMainNode)
	drawPhase := createShuffledCycle(random, phases...)
	drawDirection, drawLength := map[string]func() string{}, map[string]func() string{}
	for _, kind := range kinds {
		drawDirection[kind] = createShuffledCycle(random, directionBoth, directionOutgoing, directionIncoming)
		drawLength[kind] = createShuffledCycle(random, "short", "long", "lasting")
	}
	plans := make([]plan, count)
	for index := range plans {
		p := plan{kind: drawKind(), target: drawTarget(), phase: drawPhase(), delay: drawDelay(random), outage: longOutage}
		if slices.Contains(nodeOnlyKinds, p.kind) {
			p.target = drawNodeTarget()
		}
		if slices.Contains(cutKinds, p.kind) {
			p.direction = drawDirection[p.kind]()
		}
		if p.kind == kindCutNodesThenKill { // The debugger stops the build about once a second, so it sees what the node did alone.
			p.outage = time.Second + drawDuration(random, 2*time.Second)
		} else if length := drawLength[p.kind](); length == "short" {
			p.outage = drawShortOutage(random)
		} else {
			p.isLasting = length == "lasting"
		}
		plans[index] = p
	}
	return plans
}

// disturbNetwork applies a network or machine fault, observes the cluster beside it, and removes it.
func (i *injector) disturbNetwork(ctx context.Context, armed *trigger, fault *record.Fault) error {
	plan, faultedMember := armed.plan, armed.getMember()
	fault.Network = &record.NetworkFault{Direction: plan.direction, IsLasting: plan.isLasting}
	dropCount := i.network.GetDropCount()
	removeFault := func() error { return nil }
	if i.options.hasMachineFaults {
		var err error
		if removeFault, err = i.applyMachineFault(ctx, armed); err != nil {
			return err
		}
	} else {
		fault.Network.Peers = i.applyNetworkFault(armed)
	}
	fault.Network.Start = time.Now()
	close(armed.applied)

	var observers sync.WaitGroup
	defer observers.Wait()
	observers.Go(func() { i.downloadAffectedArtifacts(ctx, faultedMember.Name) })
	sleepFor(ctx, plan.outage)
	if plan.isLasting { // The checker reports the builds that have not ended in time.
		waitUntil(ctx, hangTimeout, func() bool { return i.haveBuildsEndedSince(fault.Network.Start) })
	}
	fault.Network.End, fault.Network.DropCount = time.Now(), i.network.GetDropCount()-dropCount
	if err := removeFault(); err != nil {
		return err
	}
	if plan.kind == kindIsolate && plan.direction != directionIncoming {
		fault.DownStart, fault.DownEnd = fault.Network.Start, fault.Network.End
	}
	if plan.kind == kindCutNodesThenKill {
		return i.restartDisconnectedNode(ctx, faultedMember)
	}
	i.network.HealFaults()
	// Downloads right after the healing meet members whose view of the pool is still old.
	i.downloadAffectedArtifacts(ctx, faultedMember.Name)
	return nil
}

// restartDisconnectedNode kills node before the network heals, so what it has not sent yet is lost.
func (i *injector) restartDisconnectedNode(ctx context.Context, node member) error {
	if err := haltProcess(node.PID, syscall.SIGKILL); err != nil {
		return err
	}
	waitUntil(ctx, hangTimeout, func() bool {
		members, _ := i.cluster.listMembers(ctx)
		return slices.ContainsFunc(members, func(m member) bool { return m.Name == node.Name && !m.Running })
	})
	i.network.HealFaults()
	return i.cluster.startMembers(ctx)
}

// applyNetworkFault returns the selector of the hosts at the other end of the affected links.
func (i *injector) applyNetworkFault(armed *trigger) (peers string) {
	name, peers := armed.memberName, i.selectPeers(armed)
	switch armed.plan.kind {
	case kindBlockDials:
		i.network.BlockDials(peers, name)
	case kindLoss:
		i.network.SetConditions(name, peers, testnet.Conditions{LossPercent: 10})
	case kindLimitBandwidth:
		i.network.SetConditions(name, peers, testnet.Conditions{BitsPerSecond: 5_000_000})
	case kindLossEverywhere:
		i.network.SetConditions(peers, peers, testnet.Conditions{LossPercent: 2})
	case kindLatencyEverywhere:
		i.network.SetConditions(peers, peers, testnet.Conditions{RoundTrip: 50 * time.Millisecond, Jitter: 50 * time.Millisecond})
	default:
		if armed.plan.direction != directionIncoming {
			i.network.CutOneWay(name, peers)
		}
		if armed.plan.direction != directionOutgoing {
			i.network.CutOneWay(peers, name)
		}
	}
	return peers
}

func (i *injector) selectPeers(armed *trigger) (selector string) {
	drawOther := func(role string) string {
		others := slices.DeleteFunc(slices.Clone(armed.members), func(m member) bool { return m.Role != role || m.Name == armed.memberName })
		return drawElement(i.random, others).Name
	}
	switch armed.plan.kind {
	case kindCutNodes, kindCutNodesThenKill:
		return "node-*"
	case kindCutControllers:
		return "controller-*"
	case kindCutOneNode:
		return drawOther("node")
	case kindCutOneController:
		return drawOther("controller")
	case kindKeepOneController:
		return "controller-* !" + drawOther("controller")
	}
	return "*"
}

// haveBuildsEndedSince reports whether each build that ran at start has ended, and also one that was submitted later.
func (i *injector) haveBuildsEndedSince(start time.Time) bool {
	hasLaterBuildEnded := false
	for _, lane := range i.lanes {
		submissionTime, endTime := lane.getLastOutcomeTimes()
		if endTime.Before(start) {
			return false
		}
		hasLaterBuildEnded = hasLaterBuildEnded || submissionTime.After(start)
	}
	return hasLaterBuildEnded
}
