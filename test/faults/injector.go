package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"allstop/test/faults/record"
)

const (
	// logRepairTime exceeds the second that event logs need for new backups, which no client can observe.
	logRepairTime = 1500 * time.Millisecond
	// affectedArtifactCount is the number of artifacts that are downloaded right after a fault on a node.
	affectedArtifactCount = 8
)

// injector applies faults to a local cluster, each after the cluster has healed from the last.
type injector struct {
	*trial
	random   *rand.Rand
	replicas replicaIndex
}

func (i *injector) injectFault(ctx context.Context, plan plan) error {
	members, err := i.cluster.listMembers(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(members, func(m member) bool { return !m.Running }); index >= 0 {
		return fmt.Errorf("%s has exited without a fault", members[index].Name)
	}
	armed := &trigger{plan: plan, lane: i.lanes[0], members: members, fired: make(chan struct{}), applied: make(chan struct{})}
	armed.lane.armed.Store(armed)
	select {
	case <-armed.fired:
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(i.options.buildTimeout):
		return i.recordTimeout(ctx, "", "the debugged build reaches the phase "+plan.phase)
	}
	if time.Sleep(plan.delay); i.options.hasGroupFaults {
		return i.failGroup(ctx, armed)
	}
	start, faultedMember := time.Now(), armed.getMember()
	fault := record.Fault{Kind: plan.kind, Target: plan.target, Phase: plan.phase, Member: faultedMember.Name, IsNode: plan.isOnNode()}
	defer func() { i.recorder.AppendEntry(record.Entry{Start: start, Fault: &fault}) }()
	switch {
	case i.network != nil:
		err = i.disturbNetwork(ctx, armed, &fault)
	case i.options.hasDepartures:
		err = i.departNode(ctx, armed, &fault)
	case plan.kind == kindCorrupt || plan.kind == kindTruncate:
		err = i.damageArtifacts(ctx, armed)
	default:
		err = i.interruptMember(ctx, armed, &fault)
	}
	if err != nil {
		return err
	}
	return i.waitUntilHealed(ctx, start, &fault)
}

func (i *injector) damageArtifacts(ctx context.Context, armed *trigger) error {
	damaged, err := i.replicas.damageObjects(armed.getMember(), armed.plan.kind == kindTruncate, i.random)
	close(armed.applied)
	synced := i.auditor.listDigests()
	i.auditor.recordDownloads(ctx, slices.DeleteFunc(damaged, func(digest string) bool { return !slices.Contains(synced, digest) }))
	return err
}

// interruptMember kills or pauses the member, observes the cluster without it, and brings it back.
func (i *injector) interruptMember(ctx context.Context, armed *trigger, fault *record.Fault) error {
	plan, faultedMember, signal := armed.plan, armed.getMember(), syscall.SIGKILL
	if plan.kind == kindPauseShort || plan.kind == kindPauseLong {
		signal = syscall.SIGSTOP
	}
	if err := haltProcess(faultedMember.PID, signal); err != nil {
		return err
	}
	fault.DownStart = time.Now()
	close(armed.applied)

	var observers sync.WaitGroup
	defer observers.Wait()
	if plan.isOnNode() {
		observers.Go(func() { i.downloadAffectedArtifacts(ctx, faultedMember.Name) })
	}
	if plan.outage == longOutage && plan.isOnNode() {
		digests := i.auditor.listDigests()
		observers.Go(func() {
			if waitUntil(ctx, longOutage, func() bool { return i.replicas.isReplicated(digests, faultedMember.Name) }) {
				fault.Repair = time.Since(fault.DownStart)
			}
		})
	}
	if plan.outage == longOutage && armed.coordinatedBuild != "" {
		observers.Go(func() { fault.Failover = i.measureFailover(ctx, armed, fault.DownStart) })
	}
	sleepFor(ctx, plan.outage)

	var err error
	switch plan.kind {
	case kindKillOutage:
		err = i.cluster.saveDisk(faultedMember)
	case kindEmptyDisk:
		err = wipeDirectory(faultedMember.DataDirectory)
	case kindOldDisk:
		err = i.cluster.restoreDisk(faultedMember)
	}
	fault.DownEnd = time.Now()
	switch {
	case err != nil:
		return err
	case signal == syscall.SIGSTOP:
		return syscall.Kill(faultedMember.PID, syscall.SIGCONT)
	}
	return i.cluster.startMembers(ctx)
}

func (i *injector) downloadAffectedArtifacts(ctx context.Context, faultedMembers ...string) {
	for _, lane := range i.lanes {
		if lines, err := i.client.readLog(ctx, lane.getBuild()); err == nil {
			i.auditor.addLog(lines)
		}
	}
	i.auditor.recordDownloads(ctx, i.replicas.selectAffectedArtifacts(i.auditor.listDigests(), affectedArtifactCount, faultedMembers...))
}

// measureFailover returns the time until a new client sees another coordinator and reads the log, or 0 if
// the build ends or the member returns first.
func (i *injector) measureFailover(ctx context.Context, armed *trigger, start time.Time) time.Duration {
	var coordinator string
	if !waitUntil(ctx, longOutage, func() bool {
		var err error
		if coordinator, err = i.client.getCoordinator(ctx, armed.coordinatedBuild); err != nil || coordinator == armed.memberName {
			return false
		}
		_, err = i.client.readLog(ctx, armed.coordinatedBuild)
		return err == nil
	}) || coordinator == "" {
		return 0
	}
	return time.Since(start)
}

// waitUntilHealed waits for the repair that docs/guarantees.md requires before the next failure.
func (i *injector) waitUntilHealed(ctx context.Context, start time.Time, fault *record.Fault) error {
	if !waitUntil(ctx, hangTimeout, func() bool { return i.client.areMembersReady(ctx, len(i.cluster.members)) }) {
		return i.recordTimeout(ctx, "", "all members are ready after the fault on "+fault.Member)
	}
	readyTime, digests := time.Now(), i.auditor.listDigests()
	for _, lane := range i.lanes {
		lane.requireRecovery(readyTime)
	}
	if !waitUntil(ctx, hangTimeout, func() bool { return i.replicas.isReplicated(digests) && i.replicas.isSpread(digests) }) {
		i.auditor.recordDownloads(ctx, i.replicas.selectAffectedArtifacts(digests, affectedArtifactCount))
		return i.recordTimeout(ctx, "", "all synced artifacts have three intact copies, outside each group too, after the fault on "+fault.Member)
	}
	if fault.Repair == 0 && fault.IsNode && fault.Network == nil && fault.Kind != kindKillRestart && fault.Kind != kindPauseShort {
		fault.Repair = time.Since(start)
	}
	for _, lane := range i.lanes {
		if !waitUntil(ctx, hangTimeout, lane.isRecovered) {
			return i.recordTimeout(ctx, lane.getBuild(), "a stop is complete after the fault on "+fault.Member)
		}
	}
	sleepFor(ctx, time.Until(readyTime.Add(logRepairTime)))
	return nil
}
