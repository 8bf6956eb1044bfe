package ninjabuild

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A change of a file counts as the build's own only with evidence that a command has made it. A node reports what a command
// has written. A local command is not observed: it must spell out the write, or repeat it in its next run.

// fileIdentity is the part of a status that a new link or mode leaves alone.
type fileIdentity struct {
	device, inode uint64
	size, time    int64
}

func (s fileStatus) getIdentity() fileIdentity {
	return fileIdentity{s.device, s.inode, s.size, s.time}
}

// remoteChanges has what the remote jobs of a plan have installed. The zero value is empty.
type remoteChanges struct {
	files        map[fileIdentity]bool
	removedPaths map[string]bool
}

// listInstalledFiles returns the files among changes that are on disk as the command has left them.
func (d *directory) listInstalledFiles(changes []*pb.FileFact) (files []fileIdentity) {
	for _, change := range changes {
		if status := d.statLink(change.Path); status.exists() && status.time == change.ModifiedNs {
			files = append(files, status.getIdentity())
		}
	}
	return files
}

func (c *remoteChanges) addRun(run *jobRun) {
	if c.files == nil {
		c.files, c.removedPaths = map[fileIdentity]bool{}, map[string]bool{}
	}
	for _, file := range run.installedFiles {
		c.files[file] = true
	}
	for _, change := range run.result.Changes {
		if change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED {
			c.removedPaths[change.Path] = true
		}
	}
}

// isChangedByRemoteJob reports whether a remote job has left the path name with status.
func (s *scan) isChangedByRemoteJob(name string, status fileStatus) bool {
	for name = ninja.ResolvePath(s.files.path, name); !status.exists() && name != "/"; name = path.Dir(name) {
		if s.remoteChanges.removedPaths[name] {
			return true
		}
	}
	return s.remoteChanges.files[status.getIdentity()]
}

// attribution decides whether a job of a plan has changed a file.
type attribution struct {
	*scan
	localJobs []*task
}

// acceptChangesByJobs accepts what later edges have done to the files of earlier ones, as strip does, or both would run in every build.
func (s *scan) acceptChangesByJobs() error {
	if s.files.isStateReadOnly {
		return nil
	}
	a := attribution{scan: s}
	for _, t := range s.tasks {
		if t.run != nil && !t.run.endTime.IsZero() && t.queue == LocalQueue {
			a.localJobs = append(a.localJobs, t)
		}
	}
	for _, t := range s.tasks {
		if t.run != nil && t.isFinished {
			a.acceptRecurringChanges(t)
		}
	}
	statuses := s.files.statNodes(s.graph.Nodes)
	s.finalStatuses = statuses
	getStatus := func(node *ninja.Node) fileStatus {
		if node.Index < len(statuses) {
			return statuses[node.Index]
		}
		return s.files.statFile(node.Path)
	}
	for _, edge := range s.graph.Edges {
		run := s.edges[edge.Index].history.run
		if t := s.edges[edge.Index].task; t != nil && t.run != nil {
			run = s.state.findRun(edge, s.logs.build)
		}
		if run != nil {
			s.acceptOutputChanges(edge, run, getStatus, func(name string, status fileStatus) bool {
				return s.isChangedByRemoteJob(name, status) || a.isChangedByLocalJob(edge, name, status)
			})
		}
	}
	return s.saveAcceptedOutputs()
}

func (t *task) wasRunningAt(timeNs int64) bool {
	return t.run.job.StartTime.UnixNano() <= timeNs && timeNs <= t.run.endTime.UnixNano()
}

// acceptRecurringChanges ends a cycle: t has run because of a path that it uses, and a job has changed such a path again.
func (a *attribution) acceptRecurringChanges(t *task) {
	run := a.state.findRun(t.Edge, a.logs.build)
	if run == nil || !strings.HasSuffix(t.run.job.Reason, hasChanged) {
		return
	}
	var cache versionCache
	versions, isChanged := listVersions(run, a.state.versions), false
	for index, version := range versions {
		status := a.files.statLink(version.path)
		if version.fingerprint == 0 || a.files.matchesVersion(version, status) {
			continue
		}
		current := cache.computeVersion(a.files, version.path, status)
		// No edit is lost if a write during a local job has kept the content.
		isRewritten := version.contentHash != 0 && version.contentHash == current.contentHash && status.time == status.changeTime &&
			slices.ContainsFunc(a.localJobs, func(job *task) bool { return job.wasRunningAt(status.changeTime) })
		if isRewritten || a.isChangedByRemoteJob(version.path, status) {
			versions[index], isChanged = current, true
		}
	}
	if isChanged {
		a.state.setVersions(run, versions)
		a.acceptedRuns = append(a.acceptedRuns, run)
	}
}

// isChangedByLocalJob reports whether a local job has given the output name of producer its status. Without evidence, it makes the
// jobs that may have done so run again after producer. A job that is the cause then repeats its change.
func (a *attribution) isChangedByLocalJob(producer *ninja.Edge, name string, status fileStatus) bool {
	changeTime := a.files.findChangeTime(name, status)
	var candidates []*task
	for _, t := range a.localJobs {
		if t.wasRunningAt(changeTime) && a.mayChangeOutput(t.Edge, producer, name) {
			if candidates = append(candidates, t); hasExplicitWrite(t.run.job.Command, path.Base(name)) {
				return true
			}
		}
	}
	hasProducer := func(run *pb.NinjaRun) bool {
		return slices.ContainsFunc(run.GetAlteredEdges(), func(edge []byte) bool { return string(edge) == producer.GetName() })
	}
	repeaters := slices.DeleteFunc(slices.Clone(candidates), func(t *task) bool { return !hasProducer(a.edges[t.Index].history.run) })
	if len(repeaters) > 0 {
		candidates = repeaters
	}
	for _, t := range candidates {
		run := a.state.findRun(t.Edge, a.logs.build)
		if run == nil || !t.isFinished || hasProducer(run) {
			continue
		}
		if run.AlteredEdges = append(run.AlteredEdges, []byte(producer.GetName())); len(repeaters) == 0 {
			run.ChangedPath = []byte(name)
		}
		a.acceptedRuns = append(a.acceptedRuns, run)
	}
	return len(repeaters) > 0
}

// isChangedByNinja reports whether .ninja_log has an edge that Ninja was running when the output name of producer got its status,
// and that may change it. A newer log alone proves nothing, because CMake and Meson also rewrite it.
func (s *scan) isChangedByNinja(producer *ninja.Edge, name string, status fileStatus) bool {
	changeTime := s.files.findChangeTime(name, status)
	if s.hasBegun || changeTime > s.logs.buildFile.status.time {
		return false
	}
	return slices.ContainsFunc(s.graph.Edges, func(edge *ninja.Edge) bool {
		// The logged time is that of the start or of an output, depending on the version.
		history := &s.edges[edge.Index].history
		duration := time.Duration(history.firstEntry.EndMs-history.firstEntry.StartMs)*time.Millisecond + filestamp.FineResolution
		return history.isLogged && history.run == nil && time.Duration(changeTime-history.firstEntry.TimeNs).Abs() <= duration && s.mayChangeOutput(edge, producer, name)
	})
}

// findChangeTime returns when the path name got status. A removal has the time of the directory.
func (d *directory) findChangeTime(name string, status fileStatus) int64 {
	for !status.exists() && name != path.Dir(name) {
		name = path.Dir(name)
		status = d.statFile(name)
	}
	return status.changeTime
}

// mayChangeOutput reports whether edge names the output name of producer, or needs producer directly or not.
func (s *scan) mayChangeOutput(edge, producer *ninja.Edge, name string) bool {
	if edge == producer {
		return false
	}
	if s.neededEdges == nil {
		s.neededEdges = map[*ninja.Edge]map[*ninja.Edge]bool{}
	}
	if s.neededEdges[edge] == nil {
		s.neededEdges[edge] = map[*ninja.Edge]bool{}
		s.addNeededEdges(edge, s.neededEdges[edge])
	}
	return s.neededEdges[edge][producer] || containsWord(edge.GetVariable("command"), path.Base(name))
}

// writePattern matches the words of a command that name files which it changes: the arguments of a program that works in place,
// and the target of a redirection.
var writePattern = regexp.MustCompile(`(?:^|[;&|(\n])\s*(?:\S*[/-])?(?:strip|objcopy|ranlib|patchelf|chrpath)(?:-\d+)?\s[^;&|\n]*|>\s*[^\s;&|]+`)

// hasExplicitWrite reports whether command spells out a write to a file called baseName.
func hasExplicitWrite(command, baseName string) bool {
	return slices.ContainsFunc(writePattern.FindAllString(command, -1), func(words string) bool { return containsWord(words, baseName) })
}

// containsWord reports whether word occurs in command between characters that are not part of file names.
func containsWord(command, word string) bool {
	isBoundary := func(index int) bool {
		return index < 0 || index >= len(command) || strings.IndexByte(" \t\n/'\"=<>;&|(),:", command[index]) >= 0
	}
	for start := 0; ; start++ {
		offset := strings.Index(command[start:], word)
		if offset < 0 {
			return false
		}
		if start += offset; isBoundary(start-1) && isBoundary(start+len(word)) {
			return true
		}
	}
}

func (s *scan) addNeededEdges(edge *ninja.Edge, isNeeded map[*ninja.Edge]bool) {
	for _, inputs := range s.listInputs(edge) {
		for _, input := range inputs {
			if producer := input.Producer; producer != nil && !isNeeded[producer] {
				isNeeded[producer] = true
				s.addNeededEdges(producer, isNeeded)
			}
		}
	}
}
