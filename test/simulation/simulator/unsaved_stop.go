package main

import "allstop/internal/base/pb"

const (
	unsavedStopCheck = "check: failure of a stop's coordinator and only node"
	// maxUnsavedStopBuildCount is far more than the builds that have a client agent or a second node at their first stop.
	maxUnsavedStopBuildCount = 20
)

// checkUnsavedStop kills the coordinator and the only node of a build as its stop is shown, before that is saved. No thread may run before the resume.
func (d *driver) checkUnsavedStop() {
	for buildCount := 0; counts[unsavedStopCheck] == 0 && buildCount < maxUnsavedStopBuildCount; buildCount++ {
		d.waitForHealthyPool()
		coordinator := d.launchBuildAndFindCoordinator()
		b := d.build
		b.startBuild()
		b.pauseBuild()
		var snapshot *pb.Snapshot
		if b.isStopped() {
			snapshot = b.stop.revision.GetSnapshot()
		}
		if snapshot.GetComplete() && len(snapshot.Nodes) == 1 {
			d.beginFault(findFailure("kill"), coordinator, failureDetectionTimeout)
			d.beginFault(findFailure("kill"), d.pool.findMember(string(snapshot.Nodes[0].Name)), failureDetectionTimeout/2)
			d.waitForHealthyPool()
			counts[unsavedStopCheck]++
		}
		d.finishBuild()
	}
}
