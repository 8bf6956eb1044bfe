package exclusion

import (
	"encoding/json"
	"os"
	"path"
	"regexp"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

// A file may come from another build than the present one, so each directory above it, and each one that a walk lists, may have a record.

const (
	defaultManifest = "build.ninja"
	cmakeCacheName  = "CMakeCache.txt"
	mesonInfoName   = "meson-info"
	autoconfStatus  = "config.status"
)

// buildMarkers are the entries that make a directory a build directory.
var buildMarkers = []string{stateDirectory, defaultManifest, cmakeCacheName, mesonInfoName, autoconfStatus}

var sourceDirectoryPatterns = map[string]*regexp.Regexp{
	cmakeCacheName: regexp.MustCompile(`(?m)^CMAKE_HOME_DIRECTORY:INTERNAL=(.+)$`),
	autoconfStatus: regexp.MustCompile(`(?m)^srcdir='(.+)'$`),
}

// readSourceDirectory returns the directory from which CMake, Meson or Autoconf has configured buildDirectory, or "". It may be relative to that.
func readSourceDirectory(buildDirectory string) string {
	for _, name := range []string{cmakeCacheName, autoconfStatus} {
		if groups := sourceDirectoryPatterns[name].FindSubmatch(readRegularFile(path.Join(buildDirectory, name))); groups != nil {
			return string(groups[1])
		}
	}
	var info struct{ Directories struct{ Source string } }
	_ = json.Unmarshal(readRegularFile(path.Join(buildDirectory, mesonInfoName, "meson-info.json")), &info) // Most directories have none.
	return info.Directories.Source
}

// readRegularFile returns nil for any other file, and after an error.
func readRegularFile(name string) []byte {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	content, _ := os.ReadFile(name)
	return content
}

// addBuildDirectory makes the walks cover the sources of directory, and trackers read its record.
func (w *walk) addBuildDirectory(directory string) {
	if _, isKnown := w.buildDirectories.members.Load(directory); isKnown {
		return
	}
	if source := readSourceDirectory(directory); source != "" {
		w.AddExternalPath(w.resolvePath(directory, source))
	}
	if filestamp.ReadStamp(path.Join(directory, recordName)).Exists() {
		w.hasRecord.Store(true)
	}
	w.readLinkedRules(directory)
	w.buildDirectories.addPath(directory)
}

// findBuildDirectories calls addBuildDirectory for those among directory and its ancestors, once in an invocation.
func (w *walk) findBuildDirectories(directory string) {
	if _, isExamined := w.examinedDirectories.Load(directory); isExamined {
		return
	}
	if parent := path.Dir(directory); parent != directory {
		w.findBuildDirectories(parent)
	}
	if slices.ContainsFunc(buildMarkers, func(name string) bool { return filestamp.ReadStamp(path.Join(directory, name)).Exists() }) {
		w.addBuildDirectory(directory)
	}
	w.examinedDirectories.Store(directory, nil)
}

// FindBuildDirectories makes a tracker read the records and rules of the build directories at and above the real path directory.
func (r *Rules) FindBuildDirectories(directory string) { r.newWalk().findBuildDirectories(directory) }

// hasRuleFor reports whether buildDirectory belongs to the project, or it or its sources are above or below an .allstopignore.
func (w *walk) hasRuleFor(buildDirectory string) bool {
	directories := []string{buildDirectory, w.resolvePath(buildDirectory, readSourceDirectory(buildDirectory))}
	return slices.ContainsFunc(directories, func(directory string) bool {
		return slices.ContainsFunc(slices.Concat(w.roots.listPaths(), w.ruleDirectories.listPaths()), func(other string) bool {
			return filetree.IsWithin(directory, other) || filetree.IsWithin(other, directory)
		})
	})
}

// isSubordinateBuild reports whether buildDirectory is inside a separate one, as for FetchContent. The commands and the configuration
// of that one account for its files.
func (w *walk) isSubordinateBuild(buildDirectory string) bool {
	return slices.ContainsFunc(w.buildDirectories.listPaths(), func(outer string) bool {
		return outer != buildDirectory && filetree.IsWithin(buildDirectory, outer) && !filetree.IsWithin(w.resolvePath(outer, readSourceDirectory(outer)), outer)
	})
}
