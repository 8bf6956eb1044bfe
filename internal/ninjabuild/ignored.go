package ninjabuild

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"path"
	"slices"

	"allstop/internal/filetree"
	"allstop/internal/pb"
	"allstop/internal/workspace"
)

// What Git ignores may be a secret, or an input of the build. Unless it is known to be the latter, the tree has an empty
// placeholder for it. A command that uses one is discarded, and the next round uploads the content.

// headerExtensions are those of files that builds need without declaring them, and that generators write beside the sources.
var headerExtensions = []string{".h", ".hh", ".hpp", ".hxx", ".inc", ".def"}

// listIgnoredPaths returns pendingDirectory.isIgnored for the entries of pending. Git is not asked about a build directory that
// is separate from the sources.
func (w *walker) listIgnoredPaths(pending pendingDirectory, entries []fs.DirEntry) (map[string]bool, error) {
	isCheckoutRoot := workspace.IsCheckoutRoot(entries)
	switch {
	case pending.path == w.state.directory && !isCheckoutRoot:
		return nil, nil
	case isCheckoutRoot || pending.isRoot:
		return workspace.ListIgnoredPaths(pending.path)
	}
	return pending.isIgnored, nil
}

// isNeeded reports whether a path is uploaded even if Git ignores it.
func (w *walker) isNeeded(entryPath string, entry fs.DirEntry) bool {
	if w.isDeclared[entryPath] || w.state.NeededPaths[entryPath] || w.state.findFile(entryPath).GetIsGenerated() {
		return true
	}
	if entry.IsDir() {
		return entry.Name() == "__pycache__" || slices.ContainsFunc(w.inputDirectories, func(directory string) bool { return filetree.IsWithin(directory, entryPath) })
	}
	return !entry.Type().IsRegular() || slices.Contains(headerExtensions, path.Ext(entryPath))
}

func newPlaceholderEntries(placeholders map[string]bool) (entries []*pb.TreeEntry) {
	emptyFile := &pb.ArtifactRef{Digest: new(sha256.Sum256(nil))[:], Executable: true}
	for _, placeholder := range slices.Sorted(maps.Keys(placeholders)) {
		entry := &pb.TreeEntry{Path: placeholder, Kind: &pb.TreeEntry_File{File: emptyFile}}
		if placeholders[placeholder] {
			entry.Kind = &pb.TreeEntry_Directory{Directory: true}
		}
		entries = append(entries, entry)
	}
	return entries
}

// listUsedPlaceholders returns the sorted placeholders that a command could tell from the user's files and directories.
func listUsedPlaceholders(placeholders map[string]bool, accesses *pb.AccessList) (used []string) {
	if len(placeholders) == 0 {
		return nil
	}
	for _, found := range accesses.Found {
		if isDirectory, isPlaceholder := placeholders[found]; isPlaceholder && !isDirectory {
			used = append(used, found)
		}
	}
	directories := slices.Clone(accesses.Listed)
	for _, missing := range slices.Concat(accesses.Missing, accesses.AbsentTargets) {
		directories = append(directories, getParent(missing))
	}
	used = append(used, slices.DeleteFunc(directories, func(directory string) bool { return !placeholders[directory] })...)
	slices.Sort(used)
	return slices.Compact(used)
}

func (s *state) addNeededPaths(paths []string) {
	if s.NeededPaths == nil {
		s.NeededPaths = map[string]bool{}
	}
	for _, needed := range paths {
		s.NeededPaths[needed] = true
	}
}
