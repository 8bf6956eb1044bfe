package ninjabuild

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A change of a file counts as the build's own only with evidence that a command has made it. A node reports what a command
// has written. A local command is not observed: it must spell out the write, or repeat it. Running the producer of an altered
// output destroys the change, so a doubtful one is kept unless a repetition of the same build would make it again.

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
	// Runs must be saved in the order in which they have added versions.
	if err := s.saveAcceptedOutputs(); err != nil {
		return err
	}
	if changes := a.listDirectoryChanges(); changes != nil {
		for _, edge := range s.graph.Edges {
			if run := s.findLastRun(edge); run != nil {
				a.acceptDirectoryChanges(edge, run, changes)
			}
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
		if run := s.findLastRun(edge); run != nil {
			hadOriginalOutputs := run.HasOriginalOutputs
			s.acceptOutputChanges(edge, run, getStatus, func(name string, status fileStatus) bool {
				isAccepted := s.isChangedByRemoteJob(name, status) || a.isChangedByLocalJob(edge, run, name, status)
				if isAccepted && !hadOriginalOutputs {
					// The repetition of one build would not make the changes of the other.
					run.RepeatedEdges = nil
				}
				return isAccepted
			})
		} else if err := s.invalidateUntimedEntry(edge, getStatus(edge.Outputs[0])); err != nil {
			return err
		}
	}
	return s.saveAcceptedOutputs()
}

// findLastRun returns the last run of edge at the end of a plan, or nil.
func (s *scan) findLastRun(edge *ninja.Edge) *pb.NinjaRun {
	if t := s.edges[edge.Index].task; t != nil && t.run != nil {
		return s.state.findRun(edge, s.logs.build)
	}
	return s.edges[edge.Index].history.run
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
		if version.fingerprint == 0 || a.matchesVersion(version, status) {
			continue
		}
		if isListing(version.path) {
			versions[index] = a.acceptRemoteEntries(version)
			isChanged = isChanged || versions[index] != version
			continue
		}
		current := cache.computeVersion(a.files, version.path, status)
		// No edit is lost if a write during a local job has kept the content.
		isRewritten := version.contentHash != 0 && version.contentHash == current.contentHash &&
			slices.ContainsFunc(a.localJobs, func(job *task) bool { return job.wasRunningAt(status.time) && job.wasRunningAt(status.changeTime) })
		if isRewritten || a.isChangedByRemoteJob(version.path, status) {
			versions[index], isChanged = current, true
		}
	}
	if isChanged {
		a.state.setVersions(run, versions)
		a.acceptedRuns = append(a.acceptedRuns, run)
	}
}

// isChangedByLocalJob reports whether a local job may have given the output name of producer its status. Without evidence, it
// asks in run, the last of producer, for a repetition of the jobs. One that is the cause then repeats its change.
func (a *attribution) isChangedByLocalJob(producer *ninja.Edge, run *pb.NinjaRun, name string, status fileStatus) bool {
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
	} else if len(candidates) > 0 && len(run.RepeatedEdges) == 0 {
		run.RepeatedEdges, run.TargetsHash = a.listRepeatedEdges(producer, name, candidates), a.targetsHash
	}
	for _, t := range candidates {
		if run := a.state.findRun(t.Edge, a.logs.build); run != nil && t.isFinished && !hasProducer(run) {
			run.AlteredEdges = append(run.AlteredEdges, []byte(producer.GetName()))
			a.acceptedRuns = append(a.acceptedRuns, run)
		}
	}
	return len(candidates) > 0
}

// listRepeatedEdges returns the first outputs of the jobs that need producer. It returns nil unless running them again
// after producer is certain to make all changes of its output name again.
func (a *attribution) listRepeatedEdges(producer *ninja.Edge, name string, candidates []*task) (names [][]byte) {
	// An edge without an output file runs in every build, so that its changes add up.
	if a.targetsHash == 0 || slices.ContainsFunc(candidates, func(t *task) bool { return t.isFinished && !a.files.statFile(t.GetName()).exists() }) {
		return nil
	}
	isDependent := map[*ninja.Edge]bool{producer: true}
	for _, t := range a.tasks {
		if t.run != nil && t.Edge != producer && a.markDependents(t.Edge, isDependent) {
			names = append(names, []byte(t.GetName()))
		}
	}
	if slices.ContainsFunc(a.localJobs, func(t *task) bool { return !isDependent[t.Edge] && containsWord(t.run.job.Command, path.Base(name)) }) {
		return nil
	}
	return names
}

// markDependents reports whether edge needs, directly or not, an edge that is set in isDependent. It adds each answer there.
func (s *scan) markDependents(edge *ninja.Edge, isDependent map[*ninja.Edge]bool) bool {
	if _, isKnown := isDependent[edge]; !isKnown {
		isDependent[edge] = false
		lists := s.listInputs(edge)
		isDependent[edge] = slices.ContainsFunc(slices.Concat(lists[:]...), func(input *ninja.Node) bool {
			return input.Producer != nil && s.markDependents(input.Producer, isDependent)
		})
	}
	return isDependent[edge]
}

// planRepetition returns the reason to run edge and its RepeatedEdges again, or "". Other targets could race with those edges.
func (s *scan) planRepetition(edge *ninja.Edge, run *pb.NinjaRun) string {
	if len(run.RepeatedEdges) == 0 || run.TargetsHash != s.targetsHash {
		return ""
	}
	if s.repeatedEdges == nil {
		s.repeatedEdges, s.isRepeated = map[*ninja.Edge][]*ninja.Edge{}, map[*ninja.Edge]bool{}
	}
	s.repeatedEdges[edge] = nil
	for _, name := range run.RepeatedEdges {
		if node := s.graph.FindNode(string(name)); node != nil && node.Producer != nil {
			s.repeatedEdges[edge], s.isRepeated[node.Producer] = append(s.repeatedEdges[edge], node.Producer), true
		}
	}
	return "an output of " + edge.GetName() + wasAltered + ", perhaps by a later edge"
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
var writePattern = regexp.MustCompile(`(?:^|[;&|(\n])\s*(?:\S*[/-])?(?:strip|objcopy|ranlib|patchelf|chrpath)(?:-\d+)?\s[^;&|\n]*|>+\s*[^\s;&|]+`)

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
