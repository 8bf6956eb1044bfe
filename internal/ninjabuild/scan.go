package ninjabuild

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"allstop/internal/filetree"
	"allstop/internal/limits"
	"allstop/internal/pb"
	"allstop/internal/workspace"
)

// walker lists the paths below the roots. Its methods may run concurrently.
type walker struct {
	state *state
	// isDeclared holds the paths of the graph's nodes, and the directories above them. They are never omitted.
	isDeclared map[string]bool
	// isUnused reports whether an undeclared directory need not be uploaded.
	isUnused         func(directory string) bool
	inputDirectories []string

	mutex sync.Mutex
	// paths has each directory twice: also with a final slash, for its listing.
	paths, omissions, unusedDirectories []string
	// placeholders is as in pb.NinjaRound.
	placeholders map[string]bool
}

// pendingDirectory is a directory with the exclusions of its parent.
type pendingDirectory struct {
	path       string
	exclusions workspace.Exclusions
	// isExcluded is set if a rule excludes the directory or one above it.
	isExcluded bool
	isRoot     bool
	// isIgnored holds what Git ignores in the checkout of its parent.
	isIgnored map[string]bool
}

// newPendingDirectory reads the exclusions of all directories above directory.
func newPendingDirectory(directory string) (pendingDirectory, error) {
	if directory == "/" {
		return pendingDirectory{path: directory}, nil
	}
	parent, err := newPendingDirectory(getParent(directory))
	if err != nil {
		return parent, err
	}
	exclusions, err := parent.exclusions.EnterDirectory(parent.path)
	return pendingDirectory{path: directory, isRoot: true, exclusions: exclusions, isExcluded: parent.isExcluded || exclusions.ExcludesPath(directory, true)}, err
}

// walkDirectories reads one level of the trees at a time.
func (w *walker) walkDirectories(roots []string) (err error) {
	directories := make([]pendingDirectory, len(roots))
	for index, root := range roots {
		if directories[index], err = newPendingDirectory(root); err != nil {
			return err
		}
	}
	for len(directories) > 0 {
		children, errs := make([][]pendingDirectory, len(directories)), make([]error, len(directories))
		forEachIndex(len(directories), func(index int) { children[index], errs[index] = w.readDirectory(directories[index]) })
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		if len(w.paths) > limits.WorkspaceFileCount {
			return fmt.Errorf("they have at least %d files, and the limit is %d", len(w.paths), limits.WorkspaceFileCount)
		}
		directories = slices.Concat(children...)
	}
	return nil
}

// isBuildOutput reports whether entryPath is generated, or is a directory that leads to the outputs in the build directory.
func (w *walker) isBuildOutput(entryPath string, isDirectory bool) bool {
	return w.state.findFile(entryPath).GetIsGenerated() ||
		isDirectory && (filetree.IsWithin(w.state.directory, entryPath) || w.isDeclared[entryPath] && filetree.IsWithin(entryPath, w.state.directory))
}

func (w *walker) readDirectory(pending pendingDirectory) (subdirectories []pendingDirectory, _ error) {
	var paths, omissions, unusedDirectories []string
	directory, exclusions := pending.path, pending.exclusions
	entries, err := os.ReadDir(directory)
	isOtherBuild := !w.isDeclared[directory] && slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.Name() == "CMakeCache.txt" || entry.Name() == "meson-private" || isBookkeepingName(entry.Name())
	})
	if err != nil || isOtherBuild {
		entries, omissions = nil, []string{directory}
	} else if exclusions, err = exclusions.EnterDirectory(directory); err != nil {
		return nil, err
	} else {
		paths = []string{directory, directory + "/"}
	}
	isIgnored, err := w.listIgnoredPaths(pending, entries)
	if err != nil {
		return nil, err
	}
	placeholders := map[string]bool{}
	isPrivate := workspace.NewPrivateNameFilter(directory)
	for _, entry := range entries {
		entryPath := directory + "/" + entry.Name()
		isExcluded := pending.isExcluded && directory != w.state.directory || exclusions.ExcludesPath(entryPath, entry.IsDir())
		switch {
		case entry.Name() == stateDirectory:
		case !utf8.ValidString(entry.Name()), isExcluded && !w.isBuildOutput(entryPath, entry.IsDir()),
			(isPrivate(entry.Name()) || isBookkeepingName(entry.Name())) && (entry.IsDir() || !w.isDeclared[entryPath]):
			omissions = append(omissions, entryPath)
		case isIgnored[entryPath] && !w.isNeeded(entryPath, entry):
			placeholders[entryPath] = entry.IsDir()
		case entry.IsDir() && !w.isDeclared[entryPath] && w.isUnused(entryPath):
			unusedDirectories = append(unusedDirectories, entryPath)
		case entry.IsDir():
			subdirectories = append(subdirectories, pendingDirectory{path: entryPath, exclusions: exclusions, isExcluded: isExcluded, isIgnored: isIgnored})
		default:
			paths = append(paths, entryPath)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.paths, w.omissions = append(w.paths, paths...), append(w.omissions, omissions...)
	w.unusedDirectories = append(w.unusedDirectories, unusedDirectories...)
	maps.Copy(w.placeholders, placeholders)
	return subdirectories, nil
}

// scanTree returns the tree that the commands of steps start from, and those of its entries that belong in packs.
// It notes in r what it leaves out.
func (p *planner) scanTree(r *Round, steps []*step) (_ *pb.TreeManifest, smallFiles []*pb.TreeEntry, _ error) {
	roots, isPartial := r.summary.Roots, p.options.RepeatsRounds && !slices.ContainsFunc(steps, p.hasUnknownAccesses)
	w := &walker{
		state: p.state, isDeclared: map[string]bool{}, placeholders: map[string]bool{}, inputDirectories: p.inputDirectories,
		isUnused: func(directory string) bool { return isPartial && p.state.isUnusedDirectory(directory) },
	}
	for _, declared := range slices.Concat(p.listAbsolutePaths(p.graph.Nodes), roots, []string{p.state.directory}) {
		for ; !w.isDeclared[declared]; declared = getParent(declared) {
			w.isDeclared[declared] = true
		}
	}
	if err := w.walkDirectories(roots); err != nil {
		return nil, nil, fmt.Errorf("upload %s: %w", strings.Join(roots, ", "), err)
	}
	slices.Sort(w.paths)
	files := p.state.addScannedFiles(w.paths, isPartial)
	isObsolete := map[*pb.NinjaFile]bool{}
	for _, s := range steps {
		for _, output := range s.Outputs {
			isObsolete[p.getFile(output)] = s.reason != "" && !keepsOutputs(s)
		}
	}
	tree, omissions := &pb.TreeManifest{FormatVersion: filetree.FormatVersion, Roots: roots}, w.omissions
	var totalSize int64
	firstFiles := make(map[string]*pb.NinjaFile, len(files))
	for index, info := range p.state.examineFiles(files, true) {
		file := files[index]
		entry := &pb.TreeEntry{Path: file.Path}
		switch {
		case file.Kind == kindMissing || isListing(file) || isObsolete[file] && file.Kind != kindDirectory:
			continue
		case file.Kind == kindDirectory:
			entry.Kind, entry.DirectoryPermissions = &pb.TreeEntry_Directory{Directory: true}, uint32(info.Mode().Perm())
		case file.Kind == kindLink:
			entry.Kind = &pb.TreeEntry_Link{Link: string(file.Content)}
		case file.Kind == kindOther || file.HasPrivateKey && !file.IsGenerated && !w.isDeclared[file.Path]:
			omissions = append(omissions, file.Path)
			continue
		default:
			// Equal content is uploaded once, to the group of its first file.
			first := cmp.Or(firstFiles[string(file.Content)], file)
			firstFiles[string(file.Content)] = first
			entry.Kind = &pb.TreeEntry_File{File: &pb.ArtifactRef{
				Digest: file.Content, Size: info.Size(), Executable: file.Kind == kindExecutable, ReplicaGroup: first.ReplicaGroup,
				Permissions: filetree.EncodeFilePermissions(info.Mode()),
			}}
			if totalSize += info.Size(); info.Size() <= maxPackedFileSize && file.Kind == kindRegular && !file.IsGenerated && !w.isDeclared[file.Path] {
				smallFiles = append(smallFiles, entry)
			}
		}
		entry.ModifiedNs = info.ModTime().UnixNano()
		tree.Entries = append(tree.Entries, entry)
	}
	if totalSize > limits.WorkspaceSize {
		return nil, nil, fmt.Errorf("upload %s: they have %d bytes, and the limit is %d", strings.Join(roots, ", "), totalSize, int64(limits.WorkspaceSize))
	}
	tree.Entries = append(tree.Entries, newPlaceholderEntries(w.placeholders)...)
	r.summary.Omissions, r.summary.Placeholders, r.unusedDirectories = omissions, w.placeholders, w.unusedDirectories
	return tree, smallFiles, nil
}

// hasUnknownAccesses reports whether s may run a command that has no recorded run.
func (p *planner) hasUnknownAccesses(s *step) bool {
	return s.hasCommand() && !slices.Equal(p.state.Records[s.GetName()].GetCommandHash(), p.commandHashes[s.Index])
}

// isUnusedDirectory reports whether directory was in an earlier scan, and no command has created it, looked it up or listed its parent.
func (s *state) isUnusedDirectory(directory string) bool {
	file := s.findFile(directory)
	return file.GetKind() == kindDirectory && !file.IsDependency && !file.IsGenerated &&
		!s.findFile(directory+"/").GetIsDependency() && !s.findFile(getParent(directory)+"/").GetIsDependency()
}

// keepsOutputs reports whether the command of s sees its previous outputs. A dyndep file may add restat.
func keepsOutputs(s *step) bool { return s.Dyndep != nil || s.HasVariable("restat") }

// addScannedFiles returns the files of paths. Unless isPartial is set, it forgets all others that are no dependency.
func (s *state) addScannedFiles(paths []string, isPartial bool) []*pb.NinjaFile {
	files, isPresent := make([]*pb.NinjaFile, len(paths)), make([]bool, len(s.Files)+len(paths))
	for pathIndex, filePath := range paths {
		index := s.addFile(filePath)
		files[pathIndex], isPresent[index] = s.Files[index], true
	}
	for index, file := range s.Files {
		if !isPartial && !isPresent[index] && !file.IsDependency {
			file.Kind, file.Signature, file.Content = kindMissing, 0, nil
		}
	}
	return files
}
