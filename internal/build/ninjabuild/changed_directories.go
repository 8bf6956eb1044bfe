package ninjabuild

import (
	"path"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Edges may remove a directory that an earlier edge has used.

// directoryChange is what the jobs of a plan may have done to the directory of a version.
type directoryChange uint8

const (
	directoryUnchanged directoryChange = iota
	directoryRemoved
)

func (v pathVersion) isDirectory() bool {
	return v.fingerprint == uint64(kindDirectory) && v.signature == 0 || v.fingerprint != 0 && isListing(v.path)
}

// listDirectoryChanges returns a slice that is parallel to state.versions, or nil if no directory has changed.
func (a *attribution) listDirectoryChanges() []directoryChange {
	changes := make([]directoryChange, len(a.state.versions))
	for index, version := range a.state.versions {
		switch {
		case !version.isDirectory():
		case !a.files.statLink(version.path).exists():
			changes[index] = directoryRemoved
		}
	}
	if len(changes) == 0 || slices.Max(changes) == directoryUnchanged {
		return nil
	}
	return changes
}

// acceptDirectoryChanges updates run, the last of edge, for changes, the result of listDirectoryChanges.
func (a *attribution) acceptDirectoryChanges(edge *ninja.Edge, run *pb.NinjaRun, changes []directoryChange) {
	previousRun := a.edges[edge.Index].history.run
	replacements := map[uint32][]pathVersion{}
	for index := range listVersionIndexes(run) {
		switch name := a.state.versions[index].path; changes[index] {
		case directoryUnchanged:
		case directoryRemoved:
			if hasExisted := run != previousRun || int(index) < len(a.versions) && a.versions[index].status.exists(); hasExisted && a.isRemovedByJob(edge, name) {
				replacements[index] = nil
			}
		}
	}
	a.replaceVersions(run, replacements)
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

// acceptRemovalsByNinja deletes from run, the last of edge, the versions of those directories in the build directory that a later
// edge may have removed under Ninja. It reports whether there were any.
func (s *scan) acceptRemovalsByNinja(edge *ninja.Edge, run *pb.NinjaRun) bool {
	// The time of the parent does not date a removal, since .ninja_lock also sets it. Any time since the last write of the state is possible.
	removal := fileStatus{kind: kindDirectory, changeTime: s.state.file.status.time + 1}
	replacements := map[uint32][]pathVersion{}
	for index := range listVersionIndexes(run) {
		version, status := s.state.versions[index], s.versions[index].status
		if version.isDirectory() && !status.exists() && s.files.containsPath(version.path) && s.isChangedByNinja(edge, path.Clean(version.path), removal) {
			replacements[index] = nil
		}
	}
	s.replaceVersions(run, replacements)
	return len(replacements) > 0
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
