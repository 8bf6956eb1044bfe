package ninjabuild

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// The ends of reasons that begin with a path.
const (
	// changedDuringRun is for an input that the command may have read before its last change.
	changedDuringRun = " changed while the command ran"
	hasChanged       = " changed"
	wasAdded         = " was added"
)

// versionState is what a scan knows about one of state.versions.
type versionState struct {
	status fileStatus
	// isUsed is set once the scan depends on status, and isChanged is then valid.
	isUsed, isChanged bool
	// contents lists the files below a path that was missing and is now a directory: their relative paths, by their names.
	contents map[string][]string
	// linkedDirectories are the relative paths in contents that are links to directories.
	linkedDirectories []string
	// isListed is set once the sources in a searched directory are in searchedFiles. newestChangeTime is the latest of theirs.
	isListed         bool
	newestChangeTime int64
}

type reasonState struct {
	// versions is parallel to a prefix of state.versions.
	versions []versionState
	// searchedFiles is keyed by the last element of the path.
	searchedFiles map[string][]searchedFile
	// projectIndexes is keyed by the root.
	projectIndexes map[string]*fileIndex
	// acceptedRuns have outputs with a new status, and have yet to be saved.
	acceptedRuns []*pb.NinjaRun
	// neededEdges caches, for an edge, those that it needs directly or not.
	neededEdges   map[*ninja.Edge]map[*ninja.Edge]bool
	remoteChanges remoteChanges
	// repeatedEdges has the edges that must run again after a producer whose output was altered, and isRepeated all of those.
	repeatedEdges map[*ninja.Edge][]*ninja.Edge
	isRepeated    map[*ninja.Edge]bool
}

// computeFingerprint returns a hash of the kind, permissions, size and modification time in status.
// For a directory it covers only the kind.
func computeFingerprint(status fileStatus) uint64 {
	if status.kind == kindMissing || status.kind == kindDirectory {
		return uint64(status.kind)
	}
	return mixHash(uint64(status.kind), uint64(status.permissions), uint64(status.size), uint64(status.time))
}

func (s *scan) examineVersions() {
	s.versions, s.searchedFiles = make([]versionState, len(s.state.versions)), map[string][]searchedFile{}
	forEachChunk(len(s.versions), func(start, end int) {
		for index := start; index < end; index++ {
			s.versions[index].status = s.files.statLink(s.state.versions[index].path)
		}
	})
}

// findAdditionalReason returns why edge, which Ninja would not run, is out of date, or "".
func (s *scan) findAdditionalReason(edge *ninja.Edge, newestInputTime int64) string {
	history := &s.edges[edge.Index].history
	if run := s.state.runs[edge.GetName()]; history.run == nil && run != nil && matchesEntry(run, history.firstEntry) && newestInputTime <= getSourceTime(run) {
		// `ninja -t restat` has logged the time of an altered output. Ninja has had no newer input for which to run the edge.
		history.run = run
	}
	run := history.run
	if run == nil {
		return ""
	}
	if run.EnvironmentHash != s.environmentHash {
		return "--env changed for " + edge.GetName()
	}
	if len(run.ChangedPath) > 0 {
		return string(run.ChangedPath) + changedDuringRun
	}
	if run.InputTimeNs != 0 && newestInputTime > getSourceTime(run) {
		if source := s.findSourceEditedDuringRun(edge, run); source != nil {
			return source.Path + changedDuringRun
		}
	}
	mayBeShadowed, replacedDirectories := false, map[string]bool{}
	for index := range listVersionIndexes(run) {
		if version := &s.state.versions[index]; version.fingerprint != 0 && strings.HasSuffix(version.path, searchedSuffix) {
			state, timeNs := &s.versions[index], getSearchTime(run)
			if state.isUsed = true; state.status.inode != version.signature {
				timeNs, replacedDirectories[path.Clean(version.path)] = 1, true
			}
			mayBeShadowed = s.hasSourcesSince(version.path, state, timeNs) || mayBeShadowed
		} else if reason := s.findVersionReason(index, edge, run); reason != "" {
			if s.acceptRemovalsByNinja(edge, run) {
				return s.findAdditionalReason(edge, newestInputTime)
			}
			return reason
		}
	}
	if mayBeShadowed {
		if reason := s.findShadowingHeader(edge, run, replacedDirectories); reason != "" {
			return reason
		}
	}
	return s.findModifiedOutput(edge, run)
}

// getSourceTime returns the modification time after which a source has changed since run has read it.
func getSourceTime(run *pb.NinjaRun) int64 { return max(run.InputTimeNs, run.SourceTimeNs) }

// findSourceEditedDuringRun returns nil unless a source that the command has not written is newer than the start of run.
func (s *scan) findSourceEditedDuringRun(edge *ninja.Edge, run *pb.NinjaRun) *ninja.Node {
	lists, createdInputs := s.listInputs(edge), s.listCreatedInputs(edge)
	for _, input := range slices.Concat(lists[:orderOnlyIndex]...) {
		if status := s.getNode(input).status; input.Producer == nil && status.kind == kindRegular && status.time > getSourceTime(run) && !slices.Contains(createdInputs, input.Path) {
			return input
		}
	}
	return nil
}

func (s *scan) findVersionReason(index uint32, edge *ninja.Edge, run *pb.NinjaRun) string {
	version, state := s.state.versions[index], &s.versions[index]
	if !state.isUsed {
		// The manifest alone says who depends on a generated file. Meson, for example, avoids relinking that way.
		state.isUsed, state.isChanged = true, !s.matchesVersion(version, state.status) && !s.isGenerated(version.path)
		s.sources.isRacy = s.sources.isRacy || version.signature == unreliableSignature
		if state.isChanged && version.fingerprint == 0 && s.files.statFile(version.path).kind == kindDirectory {
			state.contents, state.linkedDirectories = s.listSources(version.path)
		}
	}
	switch {
	case !state.isChanged:
		return ""
	case version.fingerprint != 0:
		return version.path + hasChanged
	case state.contents == nil, run.IsObserved && s.mayHaveMissedPath(edge, version.path, state.contents):
		return strings.TrimSuffix(version.path, searchedSuffix) + wasAdded
	}
	// Otherwise the directory matters only if it has a file that the command has found elsewhere.
	usedPaths := ninja.ListPaths(s.edges[edge.Index].discovered)
	for _, used := range listVersions(run, s.state.versions) {
		if used.fingerprint != 0 {
			usedPaths = append(usedPaths, used.path)
		}
	}
	for _, usedPath := range usedPaths {
		for _, relativePath := range state.contents[path.Base(usedPath)] {
			if strings.HasSuffix("/"+usedPath, "/"+relativePath) {
				return path.Join(version.path, relativePath) + wasAdded
			}
		}
		for _, link := range state.linkedDirectories {
			if start := strings.LastIndex("/"+usedPath, "/"+link+"/"); start >= 0 {
				name := path.Join(version.path, usedPath[start:])
				status := s.files.statFile(name)
				if s.sources.addStatus(name, status, true); status.exists() && status != s.files.statFile(usedPath) {
					return name + wasAdded
				}
			}
		}
	}
	return ""
}

// headerExtensions are those of the files that a compilation may seek in a new directory of the build directory.
var headerExtensions = []string{".h", ".H", ".hh", ".hpp", ".hxx", ".h++", ".inc", ".inl", ".ipp", ".tcc", ".def", ".gch", ".pch", ".mod"}

// mayHaveMissedPath reports whether the new directory, with contents as in versionState, may have a path that a command has missed
// on the pool. A node reports only the first missing component. Builds create many directories of search paths for their outputs.
func (s *scan) mayHaveMissedPath(edge *ninja.Edge, directory string, contents map[string][]string) bool {
	seeksOnlyHeaders := s.files.containsPath(directory) && len(s.edges[edge.Index].discovered) > 0
	for name := range contents {
		if extension := path.Ext(name); slices.Contains(headerExtensions, extension) || !seeksOnlyHeaders && extension != ".d" && extension != ".rsp" {
			return true
		}
	}
	if s.files.containsPath(directory) {
		return false
	}
	entries, _ := os.ReadDir(s.files.resolvePath(directory)) // An unreadable directory counts as empty.
	return len(entries) == 0
}

// listSources returns the relative paths of the files below directory that no edge generates, by their base names, and those
// of them that are links to directories.
func (s *scan) listSources(directory string) (contents map[string][]string, linkedDirectories []string) {
	contents = map[string][]string{}
	s.files.walkFiles(directory, func(name string, entry fs.DirEntry) {
		if entry.IsDir() {
			s.sources.addContent(name, s.files.statFile(name))
		} else if relativePath, err := filepath.Rel(directory, name); err == nil && !s.isGenerated(name) {
			contents[entry.Name()] = append(contents[entry.Name()], relativePath)
			if entry.Type() == fs.ModeSymlink && s.files.statFile(name).kind == kindDirectory {
				linkedDirectories = append(linkedDirectories, relativePath)
			}
		}
	})
	return contents, linkedDirectories
}

// isGenerated reports whether an edge has name as an output, in its absolute or relative spelling.
func (b *build) isGenerated(name string) bool {
	absolutePath := ninja.ResolvePath(b.files.path, name)
	relativePath, _ := filepath.Rel(b.files.path, absolutePath)
	for _, node := range [...]*ninja.Node{b.graph.FindNode(relativePath), b.graph.FindNode(absolutePath)} {
		if node != nil && node.Producer != nil && !node.Producer.IsPhony() {
			return true
		}
	}
	return false
}

// recordRun adds a successful job, whose line in .ninja_log is entry, to the state.
func (r *scheduler) recordRun(t *task, entry ninja.LogEntry) error {
	editedSource := r.selectEditedSource(t.run)
	run := r.newRun(t.Edge, entry, t.run.statuses[0], t.run.outputs, append(t.run.versions, r.listListingVersions(t.run)...))
	run.IsObserved, run.IncludePath = t.run.result.IsRemote || len(t.run.inheritedPaths) > 0, t.run.encodedIncludePath
	run.InputTimeNs, run.SourceTimeNs, run.ChangedPath = t.run.getInputTime(), t.run.sourceTime, []byte(editedSource)
	run.HasOriginalOutputs, run.EndTimeNs = true, t.run.endTime.UnixNano()
	if run.IsObserved {
		run.Directory = []byte(r.files.path)
	}
	r.remoteChanges.addRun(t.run)
	return r.state.appendRuns(run)
}

// newRun must be followed by state.encodeRun. firstOutput is the status of that output.
func (b *build) newRun(edge *ninja.Edge, entry ninja.LogEntry, firstOutput fileStatus, outputs []*pb.NinjaOutput, versions []pathVersion) *pb.NinjaRun {
	run := &pb.NinjaRun{
		Name: []byte(edge.GetName()), StartMs: entry.StartMs, EndMs: entry.EndMs, LogTimeNs: entry.TimeNs, CommandHash: entry.CommandHash,
		OutputTimeNs: firstOutput.time, EnvironmentHash: b.environmentHash,
	}
	for _, output := range outputs {
		name := convertToString(output.Path)
		if name == edge.GetName() {
			output.Path = nil
		} else if node := b.graph.FindNode(name); (node == nil || node.Producer != edge) && b.isGenerated(name) {
			// The output of another edge lies in a directory of this one.
			continue
		}
		run.Outputs = append(run.Outputs, output)
	}
	b.state.setVersions(run, versions)
	return run
}
