package ninjabuild

import (
	"path"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Edges may remove a directory that an earlier edge has used.

func (v pathVersion) isDirectory() bool {
	return v.fingerprint == uint64(kindDirectory) && v.signature == 0 || v.fingerprint != 0 && isListing(v.path)
}

// isRemovedByJob reports whether a job may have removed the missing directory name, which edge has used.
func (a *attribution) isRemovedByJob(edge *ninja.Edge, name string) bool {
	if name = path.Clean(name); a.isChangedByRemoteJob(name, fileStatus{}) {
		return true
	}
	for name != path.Dir(name) && !a.files.statLink(path.Dir(name)).exists() {
		name = path.Dir(name)
	}
	return slices.ContainsFunc(a.localJobs, func(job *task) bool {
		return a.mayChangeOutput(job.Edge, edge, name) && (a.files.containsPath(name) || containsWord(job.run.job.Command, path.Base(name)))
	})
}

// replaceVersions substitutes, in run, each value of replacements for the version whose index is its key.
func (s *scan) replaceVersions(run *pb.NinjaRun, replacements map[uint32][]pathVersion) {
	if len(replacements) == 0 {
		return
	}
	var versions []pathVersion
	for index := range listVersionIndexes(run) {
		if replacement, isReplaced := replacements[index]; isReplaced {
			versions = append(versions, replacement...)
		} else {
			versions = append(versions, s.state.versions[index])
		}
	}
	s.state.setVersions(run, versions)
	s.acceptedRuns = append(s.acceptedRuns, run)
}
