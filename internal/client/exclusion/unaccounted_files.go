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
	// configurationEnds are the files, besides the manifest, that a generator writes last.
	configurationEnds = []string{cmakeDependencies, mesonInfoName + "/meson-info.json", "meson-logs/meson-log.txt"}
	// firstConfigurations maps a file that is created before anything can be built to the directory that is created before all others.
	firstConfigurations = map[string]string{"CMakeFiles/cmake.check_cache": "CMakeFiles", mesonInfoName: "meson-private"}
	// cmakeFilePattern matches what CMake itself writes. A later configuration leaves these unchanged, so their times say nothing.
	cmakeFilePattern = regexp.MustCompile(`/(cmake_install\.cmake|CTestTestfile\.cmake|Makefile|CMakeCache\.txt|compile_commands\.json|\.cmake/api/.*|` +
		`CMakeFiles/(.*\.(make|cmake|marks|check_cache|ninja|txt|ts)|Makefile2|.*/(cmake_pch[^/]*|Unity/unity_[^/]*)\.(h|hxx|c|cxx)))$`)
	// testLogDirectories have the logs of ctest and Meson, which their next run opens.
	testLogDirectories = []string{"/Testing/Temporary/", "/meson-logs/"}
)

const (
	// configurationStart is created anew at the start of each configuration, from CMake 3.24 on.
	configurationStart = "CMakeFiles/pkgRedirects"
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
	for end, start := range firstConfigurations {
		first := numberPair{readBirthNs(path.Join(a.directory, start)), readBirthNs(path.Join(a.directory, end))}
		// A file from an archive is older than its inode.
		if first[0] != 0 && first[0] <= first[1] && filestamp.ReadStamp(path.Join(a.directory, end)).ModifiedNs >= first[1] {
			periods = periods.addPeriod(first)
		}
	}
	last := numberPair{readBirthNs(path.Join(a.directory, configurationStart)), readWriteTime(a.manifestPath)}
	for _, name := range configurationEnds {
		last[1] = max(last[1], readWriteTime(path.Join(a.directory, name)))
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

// readWriteTime returns the modification time of name, or its change time if that is the rename which has completed the write.
func readWriteTime(name string) int64 {
	stamp := filestamp.ReadStamp(name)
	return min(stamp.ChangedNs, stamp.ModifiedNs+int64(filestamp.FineResolution))
}

// withholdUnaccountedFiles must follow the verdicts on the outputs.
func (a *outputAudit) withholdUnaccountedFiles() {
	if !a.isSeparateDirectory() {
		return
	}
	var configurations periodList
	hasCleanInputs := !a.hasWithheldCMakeInput()
	if hasCleanInputs {
		configurations = a.listConfigurations()
	}
	isOfCMake := hasCleanInputs && filestamp.ReadStamp(path.Join(a.directory, cmakeCacheName)).Exists()
	a.walk.walkTree(a.directory, true, func(name string) {
		_, isOutput := a.outputs[name]
		switch stamp := filestamp.ReadStamp(name); {
		case isOutput, !stamp.IsRegular(), a.isObserved(name, stamp), a.watches.isClientFile(name):
		case stamp.Size == 0: // A report or a log has just been truncated, and its writer would count as a reader.
		case slices.ContainsFunc(testLogDirectories, func(directory string) bool { return strings.Contains(name, directory) }):
			// A watch would make each run of the tests a reader.
			a.isUnobserved[name] = !a.isReleased(name)
		case stamp.ChangedNs < a.earliestNs, configurations.containsChange(stamp), a.observedPeriods.containsChange(stamp):
		case isOfCMake && cmakeFilePattern.MatchString(name), a.isReleased(name):
		case a.directory == a.record.directory:
			// The next audit begins later.
			a.setFile(entry{kind: kindTainted, path: name})
			a.judgeFile(name, stamp)
		default:
			a.markUnobserved(name, stamp)
		}
	})
}
