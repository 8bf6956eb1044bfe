package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"allstop/test/faults/record"
)

// Kinds of group fault.
const (
	kindTwoNodes = "two-nodes"
	kindZone     = "zone"
	kindSpot     = "spot"
)

var groupKinds = []string{kindTwoNodes, kindZone, kindSpot}

const (
	zoneCount = controllerCount
	// minGroupNodeCount gives the pool spot nodes, and leaves three nodes for the replicas after each fault.
	minGroupNodeCount = 5
	// maxGroupSpread exceeds the time to detect and repair a failure, so that later members of a group fail during that repair.
	maxGroupSpread = 6 * time.Second
)

// assignGroups gives the member with index its zone, and returns its flags. The first node of each zone is no spot node.
func (m *member) assignGroups(index int) []string {
	m.zone, m.isSpot = fmt.Sprint("zone-", index%zoneCount), m.Role == "node" && index >= zoneCount
	if m.Role == "controller" {
		return []string{"--zone", m.zone}
	}
	return []string{"--label", "zone=" + m.zone, fmt.Sprint("--spot=", m.isSpot)}
}

// drawGroupPlans is drawPlans for group faults. The methods have the names of the faults of one member.
func drawGroupPlans(random *rand.Rand, count int, kinds []string) []plan {
	drawKind, drawPhase := createShuffledCycle(random, kinds...), createShuffledCycle(random, phases...)
	drawMethod := createShuffledCycle(random, kindKillOutage, kindEmptyDisk, kindPauseLong, kindIsolate)
	drawLength := createShuffledCycle(random, "short", "long", "long", "lasting", "lasting")
	plans := make([]plan, count)
	for index := range plans {
		p := plan{kind: drawKind(), method: drawMethod(), phase: drawPhase(), delay: drawDelay(random), outage: longOutage}
		if p.target = drawElement(random, []string{targetNode, targetMainNode}); p.kind == kindZone {
			p.target = drawElement(random, []string{targetMainNode, targetCoordinator, targetLeader})
		}
		length := drawLength()
		if p.isLasting = length == "lasting"; length == "short" {
			p.outage = drawShortOutage(random)
		}
		if random.IntN(3) == 0 {
			p.spread = drawDuration(random, maxGroupSpread)
		}
		plans[index] = p
	}
	return plans
}

// selectGroup returns the members that fail, in a random order.
func (i *injector) selectGroup(armed *trigger) []member {
	target, members := armed.getMember(), slices.Clone(armed.members)
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	switch armed.plan.kind {
	case kindZone:
		return slices.DeleteFunc(members, func(m member) bool { return m.zone != target.zone })
	case kindSpot:
		return slices.DeleteFunc(members, func(m member) bool { return !m.isSpot })
	}
	return []member{target, members[slices.IndexFunc(members, func(m member) bool { return m.Role == "node" && m.Name != target.Name })]}
}

func listNames(members []member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

// failGroup records one fault for each member, so that the checker applies its rules to each.
func (i *injector) failGroup(ctx context.Context, armed *trigger) error {
	plan, group, start := armed.plan, i.selectGroup(armed), time.Now()
	faults := make([]record.Fault, len(group))
	for index, m := range group {
		faults[index] = record.Fault{Kind: plan.kind + ", " + plan.method, Target: plan.target, Phase: plan.phase, Member: m.Name, IsNode: m.Role != "controller", IsCompanion: index > 0}
		defer func() { i.recorder.AppendEntry(record.Entry{Start: start, Fault: &faults[index]}) }()
	}
	dropCount := i.network.GetDropCount()
	if err := i.haltGroup(ctx, armed, group, faults); err != nil {
		return err
	}
	outage := &record.NetworkFault{Peers: strings.Join(listNames(group), " "), IsLasting: plan.isLasting, Start: time.Now()}
	var observers sync.WaitGroup
	observers.Go(func() { i.downloadAffectedArtifacts(ctx, listNames(group)...) })
	if sleepFor(ctx, plan.outage); plan.isLasting { // The checker reports the builds that have not ended in time.
		waitUntil(ctx, hangTimeout, func() bool { return i.haveBuildsEndedSince(outage.Start) })
	}
	outage.End, outage.DropCount, faults[0].Network = time.Now(), i.network.GetDropCount()-dropCount, outage
	for index := range faults {
		faults[index].DownEnd = outage.End
	}
	err := i.restoreGroup(ctx, plan.method, group)
	if observers.Wait(); err != nil {
		return err
	}
	return i.waitUntilHealed(ctx, start, &faults[0])
}

// haltGroup sets the DownStart of faults, which parallels group.
func (i *injector) haltGroup(ctx context.Context, armed *trigger, group []member, faults []record.Fault) error {
	plan, signal := armed.plan, syscall.SIGKILL
	if plan.method == kindPauseLong {
		signal = syscall.SIGSTOP
	}
	reportApplied := sync.OnceFunc(func() { close(armed.applied) })
	defer reportApplied()
	if plan.method == kindIsolate {
		names := listNames(group)
		i.network.CutTraffic(strings.Join(names, " "), "* !"+strings.Join(names, " !"))
		for index := range faults {
			faults[index].DownStart = time.Now()
		}
		return nil
	}
	errs := make([]error, len(group))
	var halts sync.WaitGroup
	for index, m := range group {
		if index > 0 && plan.spread > 0 {
			reportApplied()
			sleepFor(ctx, plan.spread/time.Duration(len(group)-1))
		}
		halts.Go(func() {
			errs[index] = haltProcess(m.PID, signal)
			faults[index].DownStart = time.Now()
		})
	}
	halts.Wait()
	return errors.Join(errs...)
}

func (i *injector) restoreGroup(ctx context.Context, method string, group []member) (err error) {
	i.network.HealFaults()
	for _, m := range group {
		switch method {
		case kindPauseLong:
			err = errors.Join(err, syscall.Kill(m.PID, syscall.SIGCONT))
		case kindEmptyDisk:
			err = errors.Join(err, wipeDirectory(m.DataDirectory))
		}
	}
	return errors.Join(err, i.cluster.startMembers(ctx))
}

// isSpread reports whether each of digests has a copy outside each zone and outside the spot nodes. A cluster without groups has neither.
func (r *replicaIndex) isSpread(digests []string) bool {
	groups := map[string][]string{}
	for _, m := range r.cluster.members {
		if m.zone != "" {
			groups[m.zone] = append(groups[m.zone], m.Name)
		}
		if m.isSpot {
			groups[kindSpot] = append(groups[kindSpot], m.Name)
		}
	}
	for _, names := range groups {
		counts := r.countCopies(names...)
		if slices.ContainsFunc(digests, func(digest string) bool { return counts[digest] == 0 }) {
			return false
		}
	}
	return true
}
