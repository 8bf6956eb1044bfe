package ninjabuild

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Nothing records what a local command has read, and modification times miss a file that mv or cp -p puts in place.
// The engine therefore compares the command's inputs before and after it.

// inputVersion is the state of an input before a local command.
type inputVersion struct {
	status fileStatus
	// contentHash is 0 if the file was not read.
	contentHash uint64
}

// listKnownInputs returns the sources among the declared inputs of t, followed by the paths that its last run has used.
func (s *scan) listKnownInputs(t *task) (paths []string, declaredCount int) {
	for _, input := range listDeclaredInputs(t.Edge, map[*ninja.Node]bool{}) {
		if input.Producer == nil || input.Producer.IsPhony() {
			paths = append(paths, input.Path)
		}
	}
	return slices.Concat(paths, ninja.ListPaths(s.edges[t.Index].discovered), t.run.inheritedPaths), len(paths)
}

// repeatsChangedRun reports whether the job runs because an input changed during its last run.
func (r *jobRun) repeatsChangedRun() bool { return strings.HasSuffix(r.job.Reason, changedDuringRun) }

// readKnownInputs precedes a local command, on the goroutine of its job.
func (c *versionCache) readKnownInputs(files *directory, run *jobRun) {
	run.inheritedListings = files.readListings(run.inheritedPaths)
	run.inputVersions = make(map[string]inputVersion, len(run.knownInputs))
	for index, name := range run.knownInputs {
		if _, isRead := run.inputVersions[name]; isRead {
			continue
		}
		version := inputVersion{status: files.statFile(name)}
		if run.repeatsChangedRun() {
			version.contentHash = files.hashInput(name, version.status)
		} else if index < run.declaredInputCount {
			version.contentHash = c.computeVersion(files, name, version.status).contentHash
		}
		run.inputVersions[name] = version
	}
}

// hashInput is hashContent for a file of any size, without which a command that touches it would run in every build.
func (d *directory) hashInput(name string, status fileStatus) uint64 {
	status.size = min(status.size, maxHashedSize)
	return d.hashContent(name, status)
}

// findEditedInputs follows a local command that has succeeded, and sets editedInputs and sourceTime of run.
func (d *directory) findEditedInputs(run *jobRun) {
	isReplaced := map[string]bool{}
	for _, name := range slices.Concat(run.knownInputs, run.discovered) {
		status := d.statFile(name)
		if status.kind != kindRegular {
			continue
		}
		previous, isKnown := run.inputVersions[name]
		if isKnown && d.hasEditedInput(run, name, previous, status) ||
			!isKnown && (status.changeTime > run.getInputTime() || d.isReplacedSince(name, run.getInputTime(), isReplaced)) {
			run.editedInputs = append(run.editedInputs, name)
		} else if status.time > run.getInputTime() {
			run.sourceTime = max(run.sourceTime, status.time)
		}
	}
}

// hasEditedInput reports whether the command of run may have read another version of name than that with status.
func (d *directory) hasEditedInput(run *jobRun, name string, previous inputVersion, status fileStatus) bool {
	hasSameContent := func() bool { return previous.contentHash != 0 && previous.contentHash == d.hashInput(name, status) }
	switch {
	case status == previous.status:
		return false
	case run.job.StartTime.UnixNano() <= status.changeTime && status.changeTime < run.getInputTime():
		// The command has started later, as after a breakpoint.
		return false
	case status.getIdentity() == previous.status.getIdentity():
		// The build's own ln or chmod also sets the change time.
		return previous.contentHash != 0 && !hasSameContent()
	}
	// An edit may have been reverted meanwhile. Only a rewrite that recurs with the same content is taken for the command's own.
	return !run.repeatsChangedRun() || !hasSameContent()
}

// isRenamedSince reports whether the file may have got its name after timeNs.
func (s fileStatus) isRenamedSince(timeNs int64) bool {
	// A new entry sets both times of a directory, and a rename only the change time.
	return s.changeTime > timeNs && (s.kind != kindDirectory || s.time <= timeNs)
}

// isReplacedSince reports whether a link or a rename has changed the meaning of the path name after timeNs. cache is keyed by path.
func (d *directory) isReplacedSince(name string, timeNs int64, cache map[string]bool) bool {
	if base := path.Base(name); base == "." || base == ".." || base == "/" {
		return false
	}
	isReplaced, isKnown := cache[name]
	if !isKnown {
		isReplaced = d.statLink(name).isRenamedSince(timeNs) || d.isReplacedSince(path.Dir(name), timeNs, cache)
		cache[name] = isReplaced
	}
	return isReplaced
}

// selectEditedSource returns the first of the edited inputs of run that neither an edge nor the command itself creates, or "".
func (s *scan) selectEditedSource(run *jobRun) string {
	if run.repeatsChangedRun() && run.job.Edge.HasVariable("generator") {
		// A recurring change counts as the generator's own, whatever the content. Otherwise every build would regenerate the manifest.
		return ""
	}
	for _, name := range run.editedInputs {
		isCreatedInput := slices.ContainsFunc(run.outputs, func(output *pb.NinjaOutput) bool { return string(output.Path) == name })
		isInOutput := slices.ContainsFunc(run.job.Outputs, func(output string) bool {
			return filetree.IsWithin(ninja.ResolvePath(s.files.path, name), ninja.ResolvePath(s.files.path, output))
		})
		// A generator writes some of its inputs, such as CMakeCache.txt.
		isGeneratorState := run.job.Edge.HasVariable("generator") && s.files.containsPath(ninja.ResolvePath(s.files.path, name))
		if !isCreatedInput && !isInOutput && !isGeneratorState && !s.isGenerated(name) {
			return name
		}
	}
	return ""
}

// findGeneratorReason is findAdditionalReason for an edge with `generator`, whose last run may be nil.
// Only the edge of the manifest has a reason: another one may have patched its own input, which must not be repeated.
func (s *scan) findGeneratorReason(edge *ninja.Edge, run *pb.NinjaRun) string {
	if len(run.GetChangedPath()) == 0 || !slices.Contains(edge.Outputs, s.graph.FindNode(s.File)) {
		return ""
	}
	if run.EndTimeNs >= s.startTime.UnixNano() {
		// A generator that writes its own source would never be up to date, so the edit waits for the next invocation.
		s.sources.isRacy = true
		return ""
	}
	return string(run.ChangedPath) + changedDuringRun
}
