package fileview

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

// SearchMarker is an absent directory that comes first in PATH, so that a search for a program differs from other lookups.
const SearchMarker = command.SandboxPath + "/search"

// traceState is the part of an entry that belongs to a trace.
type traceState struct {
	// rootNumber is 1 plus the index of the root that the entry is, or else 0.
	rootNumber            int
	isInRoot, isAboveRoot bool
	isTraced              bool
	// isReadAsData is set if the command has used the file other than as the dynamic linker's cache.
	isReadAsData bool
	listingID    uint32
}

// tracer records, for the action cache, the results of a command's lookups in its
// user's files, in order. Its methods do nothing on a nil tracer.
type tracer struct {
	roots, searchPath []string
	steps             []traceStep
	// isPaused is set during the lookups that one step of kind PROGRAM replaces.
	isPaused bool
	// searches maps a tid to the thread's current search of PATH. programNames is the set of all programs that were searched for.
	searches     map[int]*programSearch
	programNames map[string]bool
	// usesSearchPath is set if the command depends on more of PATH than the first match of each search.
	usesSearchPath bool
	// externalPath is empty unless the current lookup has left a root through "..". It
	// is then the path that the lookup has taken from that root.
	externalPath string
	// externalPaths is the set of the values of externalPath that have ended at a
	// root. hasLeftRoots is set if one has ended elsewhere.
	externalPaths map[string]bool
	hasLeftRoots  bool
	// spelledPath is the absolute path that the current lookup follows: its argument, or the target of its last link.
	spelledPath string
	// isTiedToRoots is set if a lookup has entered a root by a path that would not lead into another user's root.
	isTiedToRoots bool
	libraryTracer
}

type traceStep struct {
	kind        pb.TraceStepKind
	entry       *entry
	name, state string
}

// programSearch follows a thread through the directories of PATH.
type programSearch struct {
	name string
	// index is the index in PATH of the last directory that the thread has tried, and
	// matchIndex that of the first directory that contains name.
	index, matchIndex int
}

func newTracer(roots, searchPath []string) *tracer {
	return &tracer{
		roots: roots, searchPath: searchPath, searches: map[int]*programSearch{}, programNames: map[string]bool{}, externalPaths: map[string]bool{},
		usesSearchPath: slices.ContainsFunc(searchPath, func(directory string) bool { return !path.IsAbs(directory) }),
		libraryTracer:  libraryTracer{startingThreads: map[int]bool{}, libraryNames: map[string]bool{}},
	}
}

func (t *tracer) addStep(kind pb.TraceStepKind, e *entry, name, state string) {
	if t != nil {
		t.steps = append(t.steps, traceStep{kind, e, name, state})
	}
}

// classifyEntry sets the position of a new entry relative to the roots.
func (t *tracer) classifyEntry(e *entry) {
	if t == nil {
		return
	}
	if e.isInRoot = e.parent.isInRoot; e.parent.isAboveRoot || e.parent.path == "" {
		e.rootNumber = slices.Index(t.roots, e.path) + 1
		e.isInRoot = e.rootNumber > 0
		e.isAboveRoot = !e.isInRoot && slices.ContainsFunc(t.roots, func(root string) bool { return filetree.IsWithin(root, e.path) })
	}
}

func (t *tracer) enterChild(e *entry) {
	if t == nil || t.isPaused {
		return
	}
	if t.externalPath != "" {
		t.extendExternalPath(e)
	} else if e.rootNumber > 0 && !filetree.IsWithin(t.spelledPath, e.path) {
		t.isTiedToRoots = true
	}
	if !e.isTraced && e.zone == zoneProvided {
		e.isTraced = true
		t.addStep(pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED, e, "", "")
	}
}

func (t *tracer) beginLookup(name string) {
	if t != nil {
		t.spelledPath = name
	}
}

// followLink ties the result to the roots if the link e leads into one by an absolute path. A tool that resolves it
// learns of the root, although the command does not name it.
func (t *tracer) followLink(e *entry, target string) {
	if t == nil || t.isPaused {
		return
	}
	leadsIntoRoot := slices.ContainsFunc(t.roots, func(root string) bool { return filetree.IsWithin(target, root) })
	// The links of /proc lead to the command's own working directory and descriptors.
	if t.spelledPath = target; e.zone == zoneProvided && leadsIntoRoot {
		t.isTiedToRoots = true
	}
}

func (t *tracer) leaveDirectory(e *entry) {
	switch {
	case t == nil || t.isPaused:
	case t.externalPath != "":
		t.externalPath += "/.."
	case e.rootNumber > 0:
		t.externalPath = e.path + "/.."
	}
}

func (t *tracer) extendExternalPath(e *entry) {
	if t.externalPath += e.path[len(e.parent.path):]; e.isAboveRoot {
		return
	}
	if e.rootNumber == 0 {
		t.hasLeftRoots = true
	} else if !t.externalPaths[t.externalPath] {
		t.externalPaths[t.externalPath] = true
		t.addStep(pb.TraceStepKind_TRACE_STEP_KIND_LAYOUT, nil, t.externalPath, e.path)
	}
	t.externalPath = ""
}

// isWalkRecorded reports whether the trace includes every entry that the current walk has passed.
func (t *tracer) isWalkRecorded() bool { return t == nil || !t.isPaused && t.externalPath == "" }

func (t *tracer) endExternalPath() {
	if t != nil && t.externalPath != "" {
		t.externalPath, t.hasLeftRoots = "", true
	}
}

// tracePath calls usePath and adds the lookup to the trace. It records a whole search for a
// program or a library as one step. That step depends only on the match, and not on the
// rest of the user's PATH or of the dynamic linker's cache.
func (s *Session) tracePath(tid int, name string, effect intercept.Effect) (*entry, error) {
	t := s.tracer
	if program, isSearch := strings.CutPrefix(name, SearchMarker+"/"); isSearch {
		index, err := s.findProgram(program)
		if t.searches[tid] = (&programSearch{program, -1, index}); err == nil && !t.programNames[program] {
			t.programNames[program] = true
			t.addStep(pb.TraceStepKind_TRACE_STEP_KIND_PROGRAM, nil, program, t.getCandidate(index, program))
		}
		return nil, err
	}
	t.isPaused = t.continueSearch(tid, name)
	defer func() { t.isPaused = false }()
	t.traceLibrary(name)
	e, err := s.usePath(tid, name, effect)
	if err == nil {
		t.traceLibraryCache(tid, name, e)
	}
	return e, err
}

// getCandidate returns the path of program in the directory of PATH at index, or "" if index is out of range.
func (t *tracer) getCandidate(index int, program string) string {
	if index < 0 || index >= len(t.searchPath) {
		return ""
	}
	return t.searchPath[index] + "/" + program
}

// findProgram returns the index of the first directory of PATH that contains program, or the number of directories if none does.
func (s *Session) findProgram(program string) (int, error) {
	t := s.tracer
	t.isPaused = true
	defer func() { t.isPaused = false }()
	for index := range t.searchPath {
		candidate := t.getCandidate(index, program)
		// A relative directory resolves differently in each process, so it counts as a match.
		if !path.IsAbs(candidate) {
			return index, nil
		}
		if e, err := s.resolvePath(0, candidate, true); err != nil || e != nil && e.exists() {
			return index, err
		}
	}
	return len(t.searchPath), nil
}

// continueSearch reports whether name is a candidate before the first match in the search of thread tid.
func (t *tracer) continueSearch(tid int, name string) bool {
	search := t.searches[tid]
	if search == nil {
		return false
	}
	switch path.Clean(name) {
	case path.Clean(t.getCandidate(search.index, search.name)):
	case path.Clean(t.getCandidate(search.index+1, search.name)):
		search.index++
	default:
		delete(t.searches, tid)
		return false
	}
	t.usesSearchPath = t.usesSearchPath || search.index > search.matchIndex
	return search.index < search.matchIndex
}
