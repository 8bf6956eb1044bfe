package main

import (
	"math/rand/v2"
	"time"

	"allstop/internal/base/pb"
	"allstop/test/simulation/kernel"
)

// Tests on real processes must accept a partial stop, because a loaded host can delay any node. Virtual time has no such delay,
// so this file requires that a healthy pool completes each stop in time, without a refresh.

const (
	// stopAnnouncementTimeout is the promised time from a pause to its stop.
	stopAnnouncementTimeout = 300 * time.Millisecond
	// maxAwaitedComputationDuration is how long after the start of a stop a thread may reach its safe point, and must still be shown as stopped.
	maxAwaitedComputationDuration = 150 * time.Millisecond
	// faultFreeStopCount is the number of checked stops for each seed.
	faultFreeStopCount = 20
)

// checkStopsWithoutFaults waits for the repair of all faults, and then pauses new builds.
func (d *driver) checkStopsWithoutFaults() {
	d.waitForHealthyPool()
	d.checkCompleteStops("check: stop without a fault")
}

// checkCompleteStops pauses new builds until counts[key] has reached faultFreeStopCount.
func (d *driver) checkCompleteStops(key string) {
	for counts[key] < faultFreeStopCount {
		d.build = launchBuild(d.pool, func(*pb.BuildStatus) {})
		for d.build.startBuild(); !d.build.hasEnded(); d.build.resumeBuild() {
			if !d.build.waitUntil(kernel.DrawDuration(300*time.Millisecond), d.build.isStopped) {
				d.build.checkPauseIsComplete(key)
			}
		}
		d.finishBuild()
	}
}

// checkPauseIsComplete stalls the disk of a node during some pauses, which must not delay its report.
func (b *build) checkPauseIsComplete(key string) {
	requestTime := time.Now()
	// The kernel cannot freeze a command that waits for its disk.
	if b.workload.jobCount+b.workload.taskCount == 0 && rand.N(2) == 0 {
		extendTime(&drawElement(b.pool.nodes).DiskResumeTime, requestTime.Add(stopAnnouncementTimeout))
	}
	if b.pauseBuild(); !b.isStopped() {
		return
	}
	if duration := time.Since(requestTime); duration > stopAnnouncementTimeout {
		reportViolation("P3 late stop", "a pause without a fault took %v, expected at most %v", duration, stopAnnouncementTimeout)
	}
	// A hit may have opened the epoch before the pause.
	if openTime := time.Unix(0, b.stop.revision.GetSnapshot().Timing.GetOpenUnixNs()); b.computationEndTime.Sub(openTime) > maxAwaitedComputationDuration {
		return
	}
	if counts[key]++; b.stop.completionTime.IsZero() {
		reportViolation("P1 partial stop", "a stop without a fault was not complete when it was announced: %s", describeRevision(b.stop.revision))
	}
}
