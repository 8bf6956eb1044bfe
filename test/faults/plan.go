package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"allstop/test/dapclient"
	"allstop/test/faults/workload"
)

// Kinds of fault.
const (
	kindKillRestart = "kill-restart"
	kindKillOutage  = "kill-outage"
	kindPauseShort  = "pause-short"
	kindPauseLong   = "pause-long"
	kindEmptyDisk   = "empty-disk"
	kindOldDisk     = "old-disk"
	kindCorrupt     = "corrupt-artifacts"
	kindTruncate    = "truncate-artifacts"
)

// Targets of a fault. The coordinator and main are those of the debugged build.
const (
	targetNode        = "node"
	targetMainNode    = "main-node"
	targetCoordinator = "coordinator"
	targetLeader      = "leader"
	targetFollower    = "follower"
)

// Phases of the debugged build in which a fault lands.
const (
	phaseRunning  = "running"
	phaseStopping = "stopping"
	phaseStopped  = "stopped"
	phaseStep     = "step"
	phaseResume   = "resume"
)

var phases = []string{phaseRunning, phaseStopping, phaseStopped, phaseStep, phaseResume}

// longOutage exceeds the 5 s within which unreachable threads must be listed.
const longOutage = 6500 * time.Millisecond

// plan describes one fault.
type plan struct {
	kind, target, phase string
	// delay separates the request of a stop, step or resume from the fault.
	delay  time.Duration
	outage time.Duration
	// direction is set for a cut of the network.
	direction string
	// isLasting extends the outage of a network fault until builds have ended beside it.
	isLasting bool
	// method is how the members of a group fail, and spread the time from the first of them to the last.
	method string
	spread time.Duration
}

func (p plan) isOnNode() bool { return p.target == targetNode || p.target == targetMainNode }

// drawPlans deals kinds, targets and phases from shuffled decks, so that a short run covers them evenly too.
func drawPlans(random *rand.Rand, count int) []plan {
	memberKinds := []string{kindKillRestart, kindKillOutage, kindPauseShort, kindPauseLong, kindEmptyDisk, kindOldDisk}
	drawNodeKind := createShuffledCycle(random, slices.Concat(memberKinds, []string{kindCorrupt, kindTruncate})...)
	drawControllerKind := createShuffledCycle(random, memberKinds...)
	drawTarget := createShuffledCycle(random, targetNode, targetNode, targetNode, targetNode, targetMainNode, targetMainNode,
		targetCoordinator, targetCoordinator, targetLeader, targetFollower)
	drawPhase := createShuffledCycle(random, phases...)
	plans := make([]plan, count)
	for index := range plans {
		p := plan{target: drawTarget(), phase: drawPhase()}
		p.delay = drawDelay(random)
		if p.isOnNode() {
			p.kind = drawNodeKind()
		} else {
			p.kind = drawControllerKind()
		}
		switch p.kind {
		case kindKillOutage, kindPauseLong:
			p.outage = longOutage
		case kindPauseShort:
			p.outage = drawShortOutage(random)
		}
		plans[index] = p
	}
	return plans
}

func drawDelay(random *rand.Rand) time.Duration {
	return drawDuration(random, drawElement(random, []time.Duration{time.Millisecond, 4 * time.Millisecond, 30 * time.Millisecond}))
}

// drawShortOutage spans the thresholds of unconfirmed, unreachable and dead.
func drawShortOutage(random *rand.Rand) time.Duration {
	return 100*time.Millisecond + drawDuration(random, 4200*time.Millisecond)
}

func createShuffledCycle(random *rand.Rand, values ...string) func() string {
	var order []int
	return func() string {
		if len(order) == 0 {
			order = random.Perm(len(values))
		}
		value := values[order[0]]
		order = order[1:]
		return value
	}
}

// trigger passes a planned fault to the debugged lane, which alone calls its methods and sets its fields
// until it closes fired. A nil trigger never fires.
type trigger struct {
	plan    plan
	lane    *lane
	members []member
	// memberName is the name of the member that the fault hits.
	memberName string
	// coordinatedBuild is the debugged build if memberName is its coordinator.
	coordinatedBuild string
	fired, applied   chan struct{}
}

// selectMember resolves the plan's target, and reports whether it exists.
func (t *trigger) selectMember(ctx context.Context, build string, snapshot dapclient.Snapshot) bool {
	var candidates []string
	coordinator, err := t.lane.client.getCoordinator(ctx, build)
	if err != nil {
		return false
	}
	switch t.plan.target {
	case targetNode, targetMainNode:
		for _, thread := range snapshot.Threads {
			if t.plan.target == targetNode && thread.Node != workload.ClientNode || thread.Name == "main" {
				candidates = append(candidates, thread.Node)
			}
		}
	case targetCoordinator:
		candidates = []string{coordinator}
	default:
		controllers, _ := t.lane.client.listControllers(ctx)
		for _, controller := range controllers {
			if controller.Role == t.plan.target {
				candidates = append(candidates, controller.Name)
			}
		}
	}
	if candidates = slices.DeleteFunc(candidates, func(name string) bool { return name == "" }); len(candidates) == 0 {
		return false
	}
	t.memberName, t.coordinatedBuild = drawElement(t.lane.random, candidates), ""
	if t.memberName == coordinator {
		t.coordinatedBuild = build
	}
	return true
}

func (t *trigger) isArmedFor(phase string) bool { return t != nil && t.plan.phase == phase }

// fireAt starts the fault if it is planned for phase. It does not wait, so that the fault races with the next request.
func (t *trigger) fireAt(ctx context.Context, phase string) bool {
	if !t.isArmedFor(phase) || ctx.Err() != nil || !t.lane.armed.CompareAndSwap(t, nil) {
		return false
	}
	close(t.fired)
	return true
}

func (t *trigger) waitUntilApplied(ctx context.Context) {
	select {
	case <-t.applied:
	case <-ctx.Done():
	}
}

func (t *trigger) getMember() member {
	return t.members[slices.IndexFunc(t.members, func(m member) bool { return m.Name == t.memberName })]
}
