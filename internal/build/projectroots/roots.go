// Package projectroots finds the directories that belong to the project of a build directory.
package projectroots

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/client/userfiles"
	"allstop/internal/language/ninja"
)

// projectFiles mark a directory of sources.
var projectFiles = []string{"CMakeLists.txt", "meson.build", ".gn", commandclassifier.PatternFileName}

// listSharedDirectories returns the directories that hold much more than one project.
func listSharedDirectories(buildDirectory string) userfiles.DirectorySet {
	homes := userfiles.ListHomeDirectories(path.Dir(buildDirectory))
	return userfiles.NewAncestorSet(append(homes, os.TempDir(), "/tmp", "/var/tmp", "/dev/shm", "/home", "/opt", "/usr/local")...)
}

// FindRoots returns buildDirectory, and then addedDirectories and the top directories of the project that inputDirectories belong to.
// One of those whose value is true counts even if it belongs to no project.
func FindRoots(buildDirectory string, inputDirectories map[string]bool, addedDirectories []string) ([]string, error) {
	var roots []string
	for _, directory := range addedDirectories {
		absolute, err := filetree.ResolveRealPath(directory)
		if err != nil {
			return nil, fmt.Errorf("read workspace: %w", err)
		}
		roots = append(roots, absolute)
	}
	tops, parent, shared := map[string]string{}, path.Dir(buildDirectory), listSharedDirectories(buildDirectory)
	for directory, hasSource := range inputDirectories {
		if directory = ninja.ResolvePath(buildDirectory, directory); isSystemDirectory(directory) {
			continue
		}
		top := findTopDirectory(directory, shared, tops)
		switch {
		case top != "":
		case !hasSource, filetree.IsWithin(directory, buildDirectory), shared.ContainsPath(directory):
			continue
		case filetree.IsWithin(directory, parent) && !shared.ContainsPath(parent):
			top = parent
		default:
			top = directory
		}
		roots = append(roots, top)
	}
	slices.Sort(roots)
	outermost := []string{buildDirectory}
	for _, root := range slices.Compact(roots) {
		root, err := filepath.EvalSymlinks(root)
		if err == nil && !slices.ContainsFunc(outermost, func(outer string) bool { return filetree.IsWithin(root, outer) }) {
			outermost = append(outermost, root)
		}
	}
	return outermost, nil
}

func isSystemDirectory(directory string) bool {
	return slices.ContainsFunc([]string{"/bin", "/dev", "/etc", "/lib", "/lib64", "/nix", "/proc", "/sys", "/usr/bin", "/usr/include", "/usr/lib", "/usr/share"},
		func(system string) bool { return filetree.IsWithin(directory, system) })
}

// findTopDirectory returns the outermost of directory and its ancestors that has one of projectFiles, or "". tops caches its results.
func findTopDirectory(directory string, shared userfiles.DirectorySet, tops map[string]string) string {
	top, found := tops[directory]
	if found || shared.ContainsPath(directory) {
		return top
	}
	if top = findTopDirectory(path.Dir(directory), shared, tops); top == "" && slices.ContainsFunc(projectFiles, func(name string) bool {
		_, err := os.Lstat(path.Join(directory, name))
		return err == nil
	}) {
		top = directory
	}
	tops[directory] = top
	return top
}

// ReadPatterns returns the remote programs that the files in roots name. The parent of the build directory counts as a directory of sources.
func ReadPatterns(roots []string) ([]string, error) {
	if parent := path.Dir(roots[0]); !listSharedDirectories(roots[0]).ContainsPath(parent) && !slices.Contains(roots, parent) {
		roots = append(slices.Clip(roots), parent)
	}
	return commandclassifier.ReadPatterns(roots...)
}
