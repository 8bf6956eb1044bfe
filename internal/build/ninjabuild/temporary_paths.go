package ninjabuild

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A temporary path of a run is an undeclared one that a prerequisite has created, and that the run has used or seen in a listing.
// It is consumed once a later edge may have removed or overwritten it. Another run would lack that input, and repeating its
// creator can destroy edits, so only Ninja's rule applies to the edge until all consumed paths have been written again.

// commandInterval bounds when a command has run, in Unix nanoseconds.
type commandInterval struct{ startTime, endTime int64 }

// listPrerequisiteIntervals returns those of the last commands of the edges that edge needs, directly or not.
func (s *scan) listPrerequisiteIntervals(edge *ninja.Edge) (intervals []commandInterval) {
	prerequisites := map[*ninja.Edge]bool{}
	s.addNeededEdges(edge, prerequisites)
	for prerequisite := range prerequisites {
		if interval := s.findLastInterval(prerequisite); interval.endTime != 0 {
			intervals = append(intervals, interval)
		}
	}
	return intervals
}

// findLastInterval returns that of the last successful command of edge, or the zero value if that is unknown.
func (s *scan) findLastInterval(edge *ninja.Edge) commandInterval {
	if run := s.state.findRun(edge, s.logs.build); run.GetEndTimeNs() != 0 {
		return commandInterval{run.InputTimeNs, run.EndTimeNs}
	}
	entry := s.logs.build.Entries[edge.GetName()]
	switch output, duration := s.getNode(edge.Outputs[0]).status, getMaxDurationNs(entry); {
	case entry.TimeNs == 0:
	case s.logs.build.Version > ninja.OldestLogVersion && (!output.exists() || entry.TimeNs < output.time):
		// The logged time is that of the start.
		return commandInterval{entry.TimeNs, entry.TimeNs + duration}
	case output.exists():
		return commandInterval{output.changeTime - duration, output.changeTime + duration}
	}
	return commandInterval{}
}

// isCreatedDuring reports whether the path name, which has status, was created or overwritten in one of intervals.
func (d *directory) isCreatedDuring(name string, status fileStatus, intervals []commandInterval) bool {
	birthTime := cmp.Or(readBirthTime(d.descriptor, name), status.changeTime)
	if status.kind == kindLink {
		birthTime = status.changeTime // readBirthTime follows links.
	}
	return status.exists() && slices.ContainsFunc(intervals, func(interval commandInterval) bool {
		containsTime := func(timeNs int64) bool { return interval.startTime <= timeNs && timeNs <= interval.endTime }
		return containsTime(birthTime) || status.kind != kindDirectory && containsTime(status.changeTime)
	})
}

// listTemporaryPaths returns pb.NinjaRun.TemporaryPaths for the job of t, which has just succeeded.
func (s *scan) listTemporaryPaths(t *task) (paths [][]byte) {
	intervals := s.listPrerequisiteIntervals(t.Edge)
	if len(intervals) == 0 {
		return nil
	}
	// Ninja's rule covers the declared and discovered inputs.
	isVisited, hasSources := map[string]bool{}, map[string]bool{s.files.path: true}
	for _, name := range slices.Concat(ninja.ListPaths(slices.Concat(t.Inputs, t.ImplicitInputs)), t.run.discovered) {
		node := s.graph.FindNode(name)
		if name = ninja.ResolvePath(s.files.path, name); node == nil || node.Producer == nil {
			hasSources[path.Dir(name)] = true
		}
		for ; !isVisited[name]; name = path.Dir(name) {
			isVisited[name] = true
		}
	}
	// A prerequisite that runs again, such as `mkdir -p`, may keep what it has created before.
	wasTemporary, previousRun := map[string]bool{}, s.state.runs[t.GetName()]
	for _, name := range slices.Concat(previousRun.GetTemporaryPaths(), previousRun.GetConsumedPaths()) {
		wasTemporary[path.Clean(string(name))] = s.files.statLink(string(name)).exists()
	}
	visitPath := func(name string) (isSource bool) {
		if isVisited[name] || s.isGenerated(name) {
			return false
		}
		isVisited[name] = true
		status := s.files.statLink(name)
		if !wasTemporary[name] && !s.files.isCreatedDuring(name, status, intervals) {
			return status.kind == kindRegular
		}
		if status.kind == kindDirectory {
			name += "/"
		}
		paths = append(paths, []byte(name))
		return false
	}
	for _, version := range t.run.versions {
		if version.fingerprint != 0 && !strings.HasSuffix(version.path, searchedSuffix) && visitPath(version.path) {
			hasSources[path.Dir(version.path)] = true
		}
	}
	listings := t.run.inheritedListings
	if t.run.result.IsRemote {
		listings = applyChanges(t.run.result.Listings, nil)
	} else {
		// A local run inherits no listing of the build directory.
		for name := range wasTemporary {
			visitPath(name)
		}
	}
	for directory, kinds := range listings {
		visitPath(path.Clean(directory))
		for entry := range kinds {
			// Editors and concurrent commands also create and remove files: hidden ones, beside sources, and in the working directory.
			if !strings.HasPrefix(entry, ".") && !hasSources[path.Clean(directory)] && !s.isDeclaredPath(directory+entry) {
				visitPath(directory + entry)
			}
		}
	}
	return paths
}

// markPathsConsumedBeforeScan covers the commands after which no plan has ended: those of Ninja, and those of a killed build.
func (s *scan) markPathsConsumedBeforeScan() {
	s.wasMissing = map[string]bool{}
	clock := s.files.statFile(path.Join(s.graph.LogDirectory, clockName))
	for _, edge := range s.graph.Edges {
		run := s.edges[edge.Index].history.run
		s.markConsumedPaths(run, func(name string) bool {
			if s.wasMissing[name] = !s.files.statLink(name).exists(); !s.wasMissing[name] {
				return false
			}
			// The time of clock is the start of the last command of a killed build.
			return clock.time >= run.InputTimeNs && s.hasDependentCommand(edge) || s.mayBeConsumedByNinja(edge, name)
		})
	}
	// The scan has yet to load the discovered inputs and the dyndep files.
	s.neededEdges = nil
}

func (s *scan) hasDependentCommand(edge *ninja.Edge) bool {
	isDependent := map[*ninja.Edge]bool{edge: true}
	return slices.ContainsFunc(s.graph.Edges, func(other *ninja.Edge) bool {
		return other != edge && !other.IsPhony() && s.markDependents(other, isDependent)
	})
}

func (s *scan) mayBeConsumedByNinja(edge *ninja.Edge, name string) bool {
	// For a directory, path.Dir returns the missing directory itself. Its parent is usually one with many other changes.
	if parent := path.Dir(name); parent != s.files.path && s.files.statFile(parent).changeTime > s.logs.buildFile.status.time {
		return false
	}
	return s.mayBeRemovedByNinja(edge, name)
}

// markPathsConsumedByJobs updates run, the last of edge, at the end of a plan.
func (a *attribution) markPathsConsumedByJobs(edge *ninja.Edge, run *pb.NinjaRun) {
	if len(run.GetTemporaryPaths()) == 0 {
		return
	}
	isEarlierRun := run == a.edges[edge.Index].history.run
	mayBeChangedByCreator := sync.OnceValue(func() bool { return isEarlierRun && a.hasPrerequisiteRunSince(edge, run.EndTimeNs) })
	versions := map[string]pathVersion{}
	for _, version := range listVersions(run, a.state.versions) {
		versions[version.path] = version
	}
	a.markConsumedPaths(run, func(name string) bool {
		status := a.files.statLink(name)
		if !status.exists() {
			return (!isEarlierRun || !a.wasMissing[name]) && a.mayBeRemovedByJob(edge, run, path.Clean(name)) && !mayBeChangedByCreator()
		}
		version, isUsed := versions[name]
		if !isUsed || status.kind == kindDirectory || a.matchesVersion(version, status) || !a.mayBeOverwrittenByJob(edge, name, status) || mayBeChangedByCreator() {
			return false
		}
		run.OverwriteTimeNs = max(run.OverwriteTimeNs, status.changeTime)
		return true
	})
}

func (a *attribution) mayBeRemovedByJob(edge *ninja.Edge, run *pb.NinjaRun, name string) bool {
	// The directory may have changed again since the removal.
	latestTime := a.files.findChangeTime(name, fileStatus{})
	return a.isChangedByRemoteJob(name, fileStatus{}) || slices.ContainsFunc(a.localJobs, func(job *task) bool {
		return job.run.job.StartTime.UnixNano() <= latestTime && job.run.endTime.UnixNano() > run.EndTimeNs && a.mayChangeOutput(job.Edge, edge, name)
	})
}

// mayBeOverwrittenByJob needs more evidence than mayBeRemovedByJob, since users often save files during a build.
func (a *attribution) mayBeOverwrittenByJob(edge *ninja.Edge, name string, status fileStatus) bool {
	return a.isChangedByRemoteJob(name, status) || slices.ContainsFunc(a.localJobs, func(job *task) bool {
		return job.Edge != edge && job.wasRunningAt(status.changeTime) && containsWord(job.run.job.Command, path.Base(name)) &&
			a.markDependents(job.Edge, map[*ninja.Edge]bool{edge: true})
	})
}

func (s *scan) hasPrerequisiteRunSince(edge *ninja.Edge, timeNs int64) bool {
	return slices.ContainsFunc(s.listPrerequisiteIntervals(edge), func(interval commandInterval) bool { return interval.startTime > timeNs })
}

// markConsumedPaths calls isConsumed for each temporary path of run, which may be nil, and records those that it approves.
func (s *scan) markConsumedPaths(run *pb.NinjaRun, isConsumed func(name string) bool) {
	if len(run.GetTemporaryPaths()) == 0 {
		return
	}
	previousCount := len(run.ConsumedPaths)
	run.TemporaryPaths = slices.DeleteFunc(run.TemporaryPaths, func(name []byte) bool {
		if !isConsumed(string(name)) {
			return false
		}
		run.ConsumedPaths = append(run.ConsumedPaths, name)
		return true
	})
	if len(run.ConsumedPaths) > previousCount {
		s.acceptedRuns = append(s.acceptedRuns, run)
	}
}

// lacksConsumedPath reports whether a consumed path of run is still missing or overwritten.
func (s *scan) lacksConsumedPath(run *pb.NinjaRun) bool {
	return slices.ContainsFunc(run.ConsumedPaths, func(name []byte) bool {
		status := s.files.statLink(string(name))
		s.sources.addStatus(string(name), status, false)
		return !status.exists() || status.changeTime <= run.OverwriteTimeNs
	})
}
