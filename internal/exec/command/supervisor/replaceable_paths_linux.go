package supervisor

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/command/kernel"
)

// The kernel detaches a mount from a path when the host replaces that path. A mount on an entry of a mirror stays, because
// the host cannot reach the mirror. A mirror is read-only, and keeps the entries that its directory had when the command started.

// listReplaceablePaths returns ReplaceablePaths, and the targets that the links among them have now.
func (s *Sandbox) listReplaceablePaths() []string {
	paths := slices.Clone(s.ReplaceablePaths)
	for _, path := range s.ReplaceablePaths {
		if target, err := filepath.EvalSymlinks(path); err == nil {
			paths = append(paths, target)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// IsHiddenByOperator reports whether the path, which has no link, is hidden on this node and may be visible on another.
func (s *Sandbox) IsHiddenByOperator(path string) bool {
	isWithin := func(hidden string) bool { return filetree.IsWithin(path, hidden) }
	return slices.ContainsFunc(s.HiddenPaths, isWithin) || slices.ContainsFunc(s.ReplaceablePaths, isWithin) || path == s.ReplaceableFile
}

// listChildNames returns the names of those of paths that are entries of directory.
func listChildNames(directory string, paths []string) (names []string) {
	for _, path := range paths {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	return names
}

// mirrorAncestors replaces the parent of each of paths with a mirror, in which that path is an empty placeholder. It also mirrors
// each further ancestor, up to one that contains AgentDirectory, which the host cannot replace while the agent runs.
func (s *Sandbox) mirrorAncestors(paths []string) error {
	// children maps a directory to its entries that lead to paths.
	children := map[string][]string{}
	for _, path := range paths {
		// The host cannot replace what the kernel provides.
		if filetree.IsWithin(path, "/proc") || filetree.IsWithin(path, "/sys") {
			continue
		}
		// The root is a mirror already, and the private directories are not the host's.
		for child, directory := path, filepath.Dir(path); directory != "/" && !slices.Contains(privatePaths, directory); child, directory = directory, filepath.Dir(directory) {
			if children[directory] = append(children[directory], child); filetree.IsWithin(s.AgentDirectory, directory) {
				break
			}
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(children)) {
		err := mirrorInPlace(directory, nil, listChildNames(directory, paths))
		if errors.Is(err, fs.ErrPermission) {
			err = coverUnlistedDirectory(directory, slices.DeleteFunc(children[directory], func(child string) bool { return slices.Contains(paths, child) }))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.ENOTDIR) {
			return err
		}
	}
	return nil
}

// coverUnlistedDirectory is mirrorInPlace for a directory that the agent cannot list. The mirror has only subdirectories.
func coverUnlistedDirectory(directory string, subdirectories []string) error {
	handle, err := kernel.OpenPath(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	if err := mountFileSystem("tmpfs", directory, 0, "mode=755"); err != nil {
		return err
	}
	for _, path := range subdirectories {
		_ = mirrorEntry(filepath.Join(kernel.GetHandlePath(handle), filepath.Base(path)), path, fs.ModeDir) // It then stays hidden.
	}
	return mountFileSystem("tmpfs", directory, unix.MS_REMOUNT|unix.MS_RDONLY, "")
}

// mirrorInPlace covers directory with its own mirror.
func mirrorInPlace(directory string, omittedNames, emptiedNames []string) error {
	handle, err := kernel.OpenPath(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	return mirrorDirectory(kernel.GetHandlePath(handle), directory, omittedNames, nil, emptiedNames...)
}
