package userfiles

import (
	"os"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/store/workspace"
)

// maxNamedEntryCount bounds the entries that FindExternalRules reads, since a command may name a directory of any size.
const maxNamedEntryCount = 50_000

// ExclusionHistory is what a Server must know about rules before any command runs, since a command may remove an .allstopignore.
// The zero value is empty. It is not safe for concurrent use.
type ExclusionHistory struct {
	// externalPaths is the set of the paths outside the project that commands may use, and to which rules have applied.
	externalPaths map[string]bool
	// recorder is nil, or the server of the last RecordRules.
	recorder *Server
}

// FindExternalRules searches above and below the paths outside roots that jobs name.
func (h *ExclusionHistory) FindExternalRules(roots []string, jobs ...JobConfig) {
	if h.externalPaths == nil {
		h.externalPaths = map[string]bool{}
	}
	namedPolicy, isQueued := newPolicy(), map[string]bool{}
	var queue []string
	namedPolicy.handleNamedPath = func(name string) {
		switch {
		case isQueued[name] || isWithinRoots(name, roots):
		case workspace.HasIgnoreFileAbove(name):
			h.externalPaths[name] = true
		default:
			isQueued[name], queue = true, append(queue, name)
		}
	}
	for _, job := range jobs {
		namedPolicy.revealNamedPaths(job)
	}
	for index, entryCount := 0, 0; index < len(queue); index++ {
		directory := queue[index]
		if workspace.ReadIgnoreStamp(directory).Exists() {
			h.externalPaths[directory] = true
			continue
		}
		for _, entry := range readFirstEntries(directory, maxNamedEntryCount-entryCount) {
			entryCount++
			switch path := directory + "/" + entry.Name(); {
			case entry.Name() == ".git":
			case entry.Type() == os.ModeSymlink:
				if info, err := os.Stat(path); err == nil && info.IsDir() {
					namedPolicy.revealNamedPath(path, false)
				}
			case entry.IsDir() && !isQueued[path] && !isWithinRoots(path, roots):
				isQueued[path], queue = true, append(queue, path)
			}
		}
	}
}

// readFirstEntries returns at most maxCount entries of directory. It ignores errors, since each lookup reads the rules on its path.
func readFirstEntries(directory string, maxCount int) []os.DirEntry {
	if maxCount <= 0 {
		return nil
	}
	// Without the suffix, the call would block at a FIFO.
	file, err := os.Open(directory + "/.")
	if err != nil {
		return nil
	}
	defer file.Close()
	entries, _ := file.ReadDir(maxCount)
	return entries
}

// RecordRules reads the rules as NewServer does. It must precede commands that run before NewServer.
func (h *ExclusionHistory) RecordRules(roots []string) {
	h.recorder = NewServer(Config{Roots: roots, ExclusionHistory: *h})
}

// applyExclusionHistory must precede the first observation.
func (s *Server) applyExclusionHistory(history ExclusionHistory) {
	for path := range history.externalPaths {
		s.linkScan.scanner.AddExternalPath(path)
	}
	if history.recorder != nil && history.recorder.HasFoundRules() {
		s.hasFoundRules.Store(true)
		s.top.copyRules(history.recorder.top)
	}
}

func (n *pathNode) copyRules(source *pathNode) {
	n.exclusions = source.exclusions
	n.alias.Store(source.alias.Load())
	for name, child := range source.children.Range {
		n.getChild(name.(string)).copyRules(child.(*pathNode))
	}
}

// HasFoundRules reports whether the server has found an .allstopignore at any time, or may have missed one.
func (s *Server) HasFoundRules() bool { return s.hasFoundRules.Load() }

func isWithinRoots(path string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return filetree.IsWithin(path, root) })
}
