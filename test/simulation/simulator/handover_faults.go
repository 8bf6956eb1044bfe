package main

import (
	"math/rand/v2"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/simulation/kernel"
	"allstop/test/simulation/report"
)

// maxHandoverFaultDelay bounds the time after the fault's start for which the user may keep the build stopped.
const maxHandoverFaultDelay = 10 * time.Second

var fullDisk = faultKind{"full disk", func(f *fault) { extendTime(&f.target.DiskFullEndTime, f.endTime) }}

// handoverFault is a lasting fault of the member with role, which begins when the handover of the main shard reaches step.
type handoverFault struct {
	step, role string
	isDiskFull bool
}

// checkHandoverFaults runs each handoverFault once. A controller with a full disk exits, which the fault "kill" covers.
func (d *driver) checkHandoverFaults() {
	for _, step := range report.HandoverSteps {
		for _, role := range []string{"owner", "successor", "backup", "coordinator"} {
			d.checkHandoverFault(handoverFault{step, role, false})
			if role != "coordinator" {
				d.checkHandoverFault(handoverFault{step, role, true})
			}
		}
	}
	counts[report.FullDiskAccesses] = kernel.FullDiskCount
}

// checkHandoverFault repeats the scenario until a build has lasted long enough for the fault.
func (d *driver) checkHandoverFault(planned handoverFault) {
	for range maxHandoverBuildCount {
		if d.runHandoverFault(planned) {
			counts[report.GetHandoverKey(planned.step, planned.isDiskFull)]++
			counts[report.Schedules]++
			return
		}
	}
	reportViolation("P0 no handover", "none of %d builds has reached the fault %+v", maxHandoverBuildCount, planned)
}

// runHandoverFault drains or terminates the node of main, in a stop or as the build resumes. The build must end before the fault does,
// which it can only if the handover has been completed or abandoned. The result is false if the fault has not begun before that end.
func (d *driver) runHandoverFault(planned handoverFault) (hasBegun bool) {
	d.waitForHealthyPool()
	coordinator := d.launchBuildAndFindCoordinator()
	b := d.build
	defer d.finishBuild()
	b.startBuild()
	b.waitUntil(kernel.DrawDuration(300*time.Millisecond), b.isStopped)
	if b.pauseBuild(); !b.isStopped() {
		return false
	}
	thread, err := b.stop.revision.GetThread(uint32(ids.MainThread))
	owner := d.pool.findMember(string(thread.Node))
	if err != nil || owner == nil {
		return false
	}

	var faultEndTime time.Time
	kernel.ObserveHandover = func(step string, log *pb.LogConfiguration) {
		if step != planned.step || hasBegun || b.hasEnded() {
			return
		}
		hasBegun, faultEndTime = true, time.Now().Add(lastingFailureDuration)
		backupIndexes := rand.Perm(len(log.Backups))
		findBackup := func(index int) *member { return d.pool.findMember(string(log.Backups[backupIndexes[index]].Name)) }
		d.beginFaultAtOnce(planned.isDiskFull, map[string]*member{
			"owner": owner, "coordinator": coordinator, "successor": d.pool.findMember(string(log.Owner.Name)), "backup": findBackup(0),
		}[planned.role])
		if planned.role == "backup" && planned.isDiskFull {
			// The write quorum does without one backup. A full disk is no failure, so a second one is within the guarantees.
			d.beginFaultAtOnce(true, findBackup(1))
		}
		b.changed.NotifyReceiver()
	}
	defer func() { kernel.ObserveHandover = nil }()

	// The owner returns to service only after the fault, so that no return ends the handover. A paused agent cannot exit in time.
	trigger := drain
	if rand.N(2) == 0 && (planned.role != "owner" || planned.isDiskFull) {
		trigger = completeDeparture
	}
	logEvent("SCHEDULE %d: %+v", counts[report.Schedules]+1, planned)
	d.beginFault(trigger, owner, lastingFailureDuration+maxHandoverFaultDelay)
	if rand.N(2) == 0 {
		b.waitUntil(maxHandoverFaultDelay, func() bool { return hasBegun })
		time.Sleep(kernel.DrawDuration(maxHandoverFaultDelay))
		b.inspectStop()
	}
	if d.finishBuild(); hasBegun && time.Now().After(faultEndTime) && !b.hasTimedOutAgent() {
		reportViolation("P0 handover hangs", "the build ended only after the fault %+v", planned)
	}
	return hasBegun
}

// beginFaultAtOnce fills the disk of target, or silences it, before the calling daemon's next write.
func (d *driver) beginFaultAtOnce(isDiskFull bool, target *member) {
	kind := fullDisk
	if !isDiskFull {
		kind = findFailure(drawElement([]string{"pause", "isolate"}))
	}
	kind.inject(&fault{pool: d.pool, target: target, duration: lastingFailureDuration, endTime: time.Now().Add(lastingFailureDuration)})
	// injectFault records the fault for the checks. It runs on the client, since the caller may be paused.
	d.activeFaults.Add(1)
	d.pool.clientProcess.StartGoroutine(func() {
		defer d.activeFaults.Done()
		d.pool.injectFault(kind, target, lastingFailureDuration)
	})
}
