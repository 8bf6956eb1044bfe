package exclusion

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

// Make leaves no log, and Ninja's lacks the failed and the superseded runs. All files of a separate build directory are generated,
// so one of them leaves only if an invocation of Allstop, a depfile or the configuration accounts for it.

var (
	// configurationEnds are the files that a generator writes last.
	configurationEnds = []string{cmakeDependencies, cmakeCacheName, cmakeCacheCheck, ".cmake/api/v1/reply", mesonInfoName + "/meson-info.json", "meson-logs/meson-log.txt"}
	// firstConfigurationEnds are created before anything can be built, and are never replaced.
	firstConfigurationEnds = []string{cmakeCacheCheck, mesonInfoName}
	// testLogDirectories have the logs of ctest and Meson, which their next run reads.
	testLogDirectories = []string{"/Testing/Temporary/", "/meson-logs/"}
)

const (
	// configurationStart is created anew at the start of each configuration, from CMake 3.24 on.
	configurationStart = "CMakeFiles/pkgRedirects"
	cmakeCacheCheck    = "CMakeFiles/cmake.check_cache"
	// cmakeDependencies has the inputs of a configuration for Make.
	cmakeDependencies = "CMakeFiles/Makefile.cmake"
)

var cmakeDependencyPattern = regexp.MustCompile(`(?s)set\(CMAKE_MAKEFILE_DEPENDS\n(.*?)\n  \)`)

func (a *outputAudit) hasWithheldCMakeInput() bool {
	groups := cmakeDependencyPattern.FindSubmatch(readRegularFile(path.Join(a.directory, cmakeDependencies)))
	return groups != nil && slices.ContainsFunc(strings.Split(string(groups[1]), "\n"), func(line string) bool {
		return a.isWithheldInput(a.walk.resolvePath(a.directory, strings.Trim(line, ` "`)))
	})
}

// isSeparateDirectory reports whether the build directory is known to hold no sources.
func (a *outputAudit) isSeparateDirectory() bool {
	if source := readSourceDirectory(a.directory); source != "" {
		return !filetree.IsWithin(a.walk.resolvePath(a.directory, source), a.directory)
	}
	hasSource := false
	for _, edge := range a.graph.Edges {
		for _, input := range edge.Inputs {
			if input.Producer == nil && edge != a.generator && !edge.IsPhony() {
				if hasSource = true; filetree.IsWithin(a.walk.resolvePath(a.directory, path.Dir(input.Path)), a.directory) {
					return false
				}
			}
		}
	}
	return hasSource
}

// listConfigurations returns the periods of the first and of the last configuration. Builds may have run between them.
func (a *outputAudit) listConfigurations() (periods periodList) {
	if a.hasWithheldCMakeInput() {
		return nil
	}
	for _, name := range firstConfigurationEnds {
		if birthNs := readBirthNs(path.Join(a.directory, name)); birthNs != 0 {
			periods = periods.addPeriod(numberPair{0, birthNs})
		}
	}
	last := numberPair{readBirthNs(path.Join(a.directory, configurationStart)), filestamp.ReadStamp(a.manifestPath).ChangedNs}
	for _, name := range configurationEnds {
		last[1] = max(last[1], filestamp.ReadStamp(path.Join(a.directory, name)).ChangedNs)
	}
	for _, run := range a.runs {
		// A generator logs its own outputs at its end.
		if node := a.graph.FindNode(run.output); run.TimeNs < last[1] && (node == nil || node.Producer != a.generator) {
			last[0] = max(last[0], run.TimeNs+1)
		}
	}
	// Without Ninja's log, only its start separates it from the builds before it.
	if last[0] <= last[1] && (last[0] != 0 || len(a.graph.Edges) > 0) {
		periods = periods.addPeriod(last)
	}
	return periods
}

// withholdUnaccountedFiles must follow the verdicts on the outputs.
func (a *outputAudit) withholdUnaccountedFiles() {
	if !a.isSeparateDirectory() {
		return
	}
	configurations := a.listConfigurations()
	a.walk.walkTree(a.directory, true, func(name string) {
		_, isOutput := a.outputs[name]
		switch stamp := filestamp.ReadStamp(name); {
		case isOutput, !stamp.IsRegular(), stamp.ChangedNs < a.earliestNs, configurations.containsChange(stamp), a.observedPeriods.containsChange(stamp):
		case stamp.Size == 0: // A report or a log has just been truncated, and its writer would count as a reader.
		case a.isObserved(name, stamp), a.watches.isClientFile(name), a.isReleased(name):
		case slices.ContainsFunc(testLogDirectories, func(directory string) bool { return strings.Contains(name, directory) }):
		case a.directory == a.record.directory:
			// The next audit begins later.
			a.setFile(entry{kind: kindTainted, path: name})
			a.judgeFile(name, stamp)
		default:
			a.markUnobserved(name, stamp)
		}
	})
}
