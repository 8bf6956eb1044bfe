package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/pb"
	"allstop/test/simulation/kernel"
	"allstop/test/simulation/report"
)

const maxCarriedFaultCount = 3

// phase is a point of a schedule at which faults start.
type phase int

const (
	phaseRunning phase = iota
	phaseStopping
	phaseStopped
	phaseStepping
	phaseResuming
)

// plannedFault starts a random delay after its phase.
type plannedFault struct {
	kind     faultKind
	target   *member
	phase    phase
	duration time.Duration
	// group, unless it is nil, begins with target and fails together.
	group []*member
}

// driver is the user of the pool, and the source of its faults.
type driver struct {
	pool               *pool
	build              *build
	hasUndebuggedBuild bool
	// One in failureInterval schedules has a failure. The others have only disturbances, and cost a tenth as much.
	failureInterval int

	activeFaults     sync.WaitGroup
	activeFaultCount int
	// plan belongs to the present schedule. repairDuration is 0 if it has no failure.
	plan           []plannedFault
	repairDuration time.Duration
}

// runSchedule stops, inspects, steps and resumes a build under a random plan of faults, and waits for their repair.
func (d *driver) runSchedule() {
	stopCount := 0
	if d.build == nil || d.build.hasEnded() {
		d.finishBuild()
		d.build = launchBuild(d.pool, d.beginFaults)
		d.build.startBuild()
	} else {
		stopCount = d.build.stopCount
		status, _ := d.pool.client.GetBuild(context.Background(), d.build.id) // After an error, any controller stands for the coordinator.
		d.beginFaults(status)
		d.build.resumeBuild()
	}
	b := d.build
	if !d.hasUndebuggedBuild && (rand.N(32) == 0 || d.repairDuration > 0 && rand.N(3) == 0) {
		d.hasUndebuggedBuild = true
		go func() {
			runUndebuggedBuild(d.pool)
			d.hasUndebuggedBuild = false
		}()
	}
	d.enterPhase(phaseRunning)
	b.waitUntil(kernel.DrawDuration(300*time.Millisecond), b.isStopped)
	d.enterPhase(phaseStopping)
	b.stopBuild()
	b.refreshPartialStop()
	b.inspectStop()
	d.enterPhase(phaseStopped)
	if b.inspectStop(); b.isStopped() && rand.N(32) == 0 {
		b.replaceSession()
	}
	d.enterPhase(phaseStepping)
	for range rand.N(2) * rand.N(4) {
		b.stepThread()
		b.inspectStop()
	}
	if d.repairDuration > 0 {
		d.waitForRepair()
		b.inspectStop()
		d.pool.isDepartureAlone = false
	}
	// A build without a debugger would exceed hangTimeout.
	if b.agent != nil && !d.hasUndebuggedBuild && rand.N(32) == 0 {
		d.suspendAgent()
	}
	if b.stopCount > stopCount {
		counts[report.Schedules]++
	}
}

func (d *driver) beginFaults(status *pb.BuildStatus) {
	logEvent("SCHEDULE %d", counts[report.Schedules]+1)
	d.drawPlan(cmp.Or(d.pool.findMember(status.GetCoordinator()), drawElement(d.pool.controllers)))
	if isLaunch := d.build == nil || d.build.hasEnded(); isLaunch && rand.N(2) == 0 {
		d.plan[0].phase = phaseResuming // This fault coincides with the placement of main.
	}
	// Disturbances may last into the following schedules.
	if d.repairDuration > 0 || d.activeFaultCount >= maxCarriedFaultCount {
		d.activeFaults.Wait()
	}
	d.enterPhase(phaseResuming)
}

// drawPlan selects at least one fault. Half of them affect the same node or the coordinator, so that they interact.
func (d *driver) drawPlan(coordinator *member) {
	d.plan, d.repairDuration = nil, 0
	node := drawElement(d.pool.nodes)
	addFault := func(kind faultKind, target *member, duration time.Duration) {
		phases := []phase{phaseRunning, phaseRunning, phaseStopping, phaseStopping, phaseStopped, phaseStepping, phaseResuming}
		d.plan = append(d.plan, plannedFault{kind, target, drawElement(phases), duration, nil})
	}
	addFailure := func(target *member) {
		kind, duration := drawElement(failures), rand.N(maxFailureDuration)
		if rand.N(24) == 0 {
			duration = lastingFailureDuration
		}
		if rand.N(16) == 0 {
			kind = drawElement(diskFailures)
		} else if rand.N(3) == 0 {
			kind, duration = failures[0], kernel.DrawDuration(time.Second)
		}
		if *lastingKind != "" {
			kind, duration = findFailure(*lastingKind), lastingFailureDuration
		}
		addFault(kind, target, duration)
		d.repairDuration = logRepairDuration
	}
	if hasFailure := rand.N(d.failureInterval) == 0; hasFailure && *hasGroups {
		group := d.pool.drawGroup(node, coordinator)
		kind, duration := drawGroupFailure(group)
		addFault(kind, group[0], duration)
		d.plan[0].group, d.repairDuration = group, logRepairDuration
	} else if hasFailure {
		controller := drawElement([]*member{coordinator, drawElement(d.pool.controllers)})
		for _, target := range drawElement([][]*member{{node}, {node}, {controller}, {controller}, {node, controller}}) {
			addFailure(target)
		}
	}
	if rand.N(2*d.failureInterval) == 0 {
		d.planDeparture(node, addFault)
	}
	if rand.N(4) == 0 {
		kind, duration := drawAgentFault(d.repairDuration > 0)
		addFault(kind, d.pool.agentHost, duration)
	}
	// Beside a departure, a drain could leave too few nodes in service.
	if rand.N(4*d.failureInterval) == 0 && !slices.ContainsFunc(d.plan, isDeparture) {
		addFault(drain, drawElement(d.pool.nodes), kernel.DrawDuration(2*time.Second))
	}
	for len(d.plan) == 0 || len(d.plan) < 5 && rand.N(2) == 0 {
		duration := kernel.DrawDuration(maxDisturbanceDuration)
		if d.repairDuration > 0 {
			duration = rand.N(maxDisturbanceDuration)
		}
		addFault(drawElement(disturbances), drawElement([]*member{node, node, coordinator, drawElement(d.pool.listMembers())}), duration)
	}
}

// enterPhase starts the faults of a phase, shortly before or after it returns.
func (d *driver) enterPhase(entered phase) {
	const maxDelay = 20 * time.Millisecond
	for _, planned := range d.plan {
		if planned.phase != entered {
			continue
		}
		d.activeFaultCount++
		d.activeFaults.Go(func() {
			defer func() { d.activeFaultCount-- }()
			time.Sleep(kernel.DrawDuration(maxDelay))
			if d.repairDuration > 0 && rand.N(3) == 0 {
				time.Sleep(rand.N(failureDetectionTimeout)) // The fault may coincide with another's failover or recovery.
			}
			if planned.group != nil {
				d.failGroup(planned)
			} else {
				d.runFault(planned.kind, planned.target, planned.duration)
			}
		})
		time.Sleep(kernel.DrawDuration(maxDelay))
	}
}

// runFault returns once the fault has ended.
func (d *driver) runFault(kind faultKind, target *member, duration time.Duration) {
	var detectionTimer *time.Timer
	detectionTimer = time.AfterFunc(failureDetectionTimeout, func() {
		if detectionTimer.Reset(pollInterval); d.build != nil {
			d.build.checkFailureDetection(target)
		}
	})
	defer detectionTimer.Stop()
	repairDuration := d.pool.injectFault(kind, target, duration)
	d.repairDuration = max(d.repairDuration, repairDuration)
}

// waitForRepair returns once the pool tolerates another failure. Meanwhile the user may resume and stop the build again.
func (d *driver) waitForRepair() {
	b := d.build
	for rand.N(2) == 0 {
		time.Sleep(kernel.DrawDuration(3 * time.Second))
		b.inspectStop()
		b.resumeBuild()
		b.waitUntil(kernel.DrawDuration(time.Second), b.isStopped)
		b.stopBuild()
		b.inspectStop()
	}
	if slices.ContainsFunc(d.plan, func(planned plannedFault) bool { return planned.duration == lastingFailureDuration }) {
		waitStartTime := time.Now()
		if d.finishBuild(); d.activeFaultCount == 0 && time.Since(waitStartTime) > lastingFailureDuration/2 && !b.hasTimedOutAgent() {
			reportViolation("P0 no progress", "the build took %v, and ended only after a lasting failure did", time.Since(waitStartTime))
		}
		counts["check: progress beside a lasting failure"]++
	}
	d.activeFaults.Wait()
	d.pool.waitForMembers()
	if err := sendRequest("download", b.downloadSyncedArtifacts); err != nil {
		reportViolation("P4 synced artifact unreadable", "%v", err)
	}
	time.Sleep(d.repairDuration)
}

// finishBuild lets the present build, if any, run to its end, and checks its outcome.
func (d *driver) finishBuild() {
	b := d.build
	if b == nil || b.isChecked {
		return
	}
	for !b.hasEnded() {
		b.resumeBuild()
		if !b.waitUntil(hangTimeout, b.isStopped) {
			reportViolation("P0 hang", "the build did not end within %v", hangTimeout)
		}
	}
	b.checkOutcome()
}
