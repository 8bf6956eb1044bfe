package ninjabuild

import (
	"path"

	"allstop/internal/language/ninja"
)

// removalLog finds the recorded paths that vanish during a plan while no script runs. A removal has no time of its own, so the log looks
// whenever the first script starts or the last one ends. Only the engine's goroutine uses it.
type removalLog struct {
	runningScripts map[*jobRun]bool
	// directories has the first versionCount of state.versions, by the parent of their paths.
	directories  map[string]*recordedDirectory
	versionCount int
	// removalTimes has the time at which each such version was found missing.
	removalTimes map[pathVersion]int64
	// hasRunScript is set from the start of the first script on.
	hasRunScript bool
}

// recordedDirectory holds versions whose paths existed when the directory had signature.
type recordedDirectory struct {
	signature uint64
	versions  []pathVersion
}

func newRemovalLog() *removalLog {
	return &removalLog{runningScripts: map[*jobRun]bool{}, directories: map[string]*recordedDirectory{}, removalTimes: map[pathVersion]int64{}}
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
	if r.removals.runningScripts[run] && len(r.removals.runningScripts) == 1 {
		r.findRemovals()
	}
	delete(r.removals.runningScripts, run)
}

// listRemovals returns removalLog.removalTimes at the end of the plan.
func (r *scheduler) listRemovals() map[pathVersion]int64 {
	if r.removals.hasRunScript {
		r.findRemovals()
	}
	return r.removals.removalTimes
}

func (r *scheduler) findRemovals() {
	l := r.removals
	for _, version := range r.state.versions[l.versionCount:] {
		if version.fingerprint > changedFingerprint {
			parent := path.Dir(ninja.ResolvePath(r.files.path, path.Clean(version.path)))
			if l.directories[parent] == nil {
				l.directories[parent] = &recordedDirectory{}
			}
			l.directories[parent].signature, l.directories[parent].versions = 0, append(l.directories[parent].versions, version)
		}
	}
	l.versionCount = len(r.state.versions)
	for parent, directory := range l.directories {
		status := r.files.statFile(parent)
		if status.computeSignature() == directory.signature {
			continue
		}
		if directory.signature = status.computeSignature(); status.exists() && status.getStamp().IsRacy() {
			directory.signature = 0
		}
		remaining := directory.versions[:0]
		for _, version := range directory.versions {
			if r.files.statLink(version.path).exists() {
				remaining = append(remaining, version)
			} else if len(l.runningScripts) == 0 {
				l.removalTimes[version] = r.clock.readTime().UnixNano()
			}
		}
		directory.versions = remaining
	}
}
