package ninjabuild

import (
	"path"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// removalLog finds the recorded versions that a removal or rename ends during a plan while no script runs. Neither has a time of its own,
// so the log looks whenever the first script starts or the last one ends. Only the engine's goroutine uses it.
type removalLog struct {
	runningScripts map[*jobRun]bool
	// directories has the first versionCount of state.versions, by the directory whose entries they depend on.
	directories  map[string]*recordedDirectory
	versionCount int
	// removals has the versions that have ended while no script ran.
	removals map[pathVersion]removal
	// hasRunScript is set from the start of the first script on. scriptEndTime is the latest jobRun.endFileTime of a script.
	hasRunScript  bool
	scriptEndTime int64
}

// removal applies to the runs that have started within it. An earlier run may have overlapped a script, and a later one has seen another file.
type removal period

func (r removal) appliesToRun(run *pb.NinjaRun) bool {
	return r.start <= run.InputTimeNs && run.InputTimeNs < r.end
}

// recordedDirectory holds versions that matched when the directory had signature, and newVersions those that have not been examined.
type recordedDirectory struct {
	signature             uint64
	versions, newVersions []pathVersion
}

func newRemovalLog() *removalLog {
	return &removalLog{runningScripts: map[*jobRun]bool{}, directories: map[string]*recordedDirectory{}, removals: map[pathVersion]removal{}}
}

// beginScript must precede the start of the script of run.
func (r *scheduler) beginScript(run *jobRun) {
	if len(r.removals.runningScripts) == 0 {
		r.findRemovals()
	}
	r.removals.runningScripts[run], r.removals.hasRunScript = true, true
}

// endScript accepts any run.
func (r *scheduler) endScript(run *jobRun) {
	if !r.removals.runningScripts[run] {
		return
	}
	if r.removals.scriptEndTime = max(r.removals.scriptEndTime, run.endFileTime); len(r.removals.runningScripts) == 1 {
		r.findRemovals()
	}
	delete(r.removals.runningScripts, run)
}

// listRemovals returns removalLog.removals at the end of the plan.
func (r *scheduler) listRemovals() map[pathVersion]removal {
	if r.removals.hasRunScript {
		r.findRemovals()
	}
	return r.removals.removals
}

func (r *scheduler) findRemovals() {
	l := r.removals
	for _, version := range r.state.versions[l.versionCount:] {
		if version.fingerprint > changedFingerprint && !strings.HasSuffix(version.path, searchedSuffix) {
			parent := ninja.ResolvePath(r.files.path, path.Clean(version.path))
			if !isListing(version.path) {
				parent = path.Dir(parent)
			}
			if l.directories[parent] == nil {
				l.directories[parent] = &recordedDirectory{}
			}
			l.directories[parent].newVersions = append(l.directories[parent].newVersions, version)
		}
	}
	l.versionCount = len(r.state.versions)
	for parent, directory := range l.directories {
		status := r.files.statFile(parent)
		signature := status.computeSignature()
		if status.exists() && status.getStamp().IsRacy() {
			signature = unreliableSignature
		}
		if signature != directory.signature || signature == unreliableSignature {
			directory.versions = r.dropEndedVersions(directory.versions, 0)
		}
		directory.versions = append(directory.versions, r.dropEndedVersions(directory.newVersions, l.scriptEndTime)...)
		directory.signature, directory.newVersions = signature, nil
	}
}

// dropEndedVersions takes startTime as that of a removal.
func (r *scheduler) dropEndedVersions(versions []pathVersion, startTime int64) []pathVersion {
	now := sync.OnceValue(func() int64 { return r.clock.readTime().UnixNano() })
	return slices.DeleteFunc(versions, func(version pathVersion) bool {
		status := r.files.statLink(version.path)
		// The content of a file has its own time, and is not read here.
		hasEnded := isListing(version.path) && !r.matchesVersion(version, status) || !isListing(version.path) && computeFingerprint(status) != version.fingerprint
		if hasEnded && len(r.removals.runningScripts) == 0 {
			r.removals.removals[version] = removal{startTime, now()}
		}
		return hasEnded
	})
}
