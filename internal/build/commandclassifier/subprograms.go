package commandclassifier

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A compiler starts further programs, and reads flags from files. This file finds all that it may use. The drivers'
// orders of search differ by version and target, so every candidate outside PATH counts, and in PATH the first of each name.

// subprogramName matches what a driver may start, without a target before it. Its groups are for a link and for a compilation.
var subprogramName = regexp.MustCompile(`^` + targetPrefix + `(?:(ld(?:\.\w+)?|ld64\.lld|lld-link|real-ld|collect-ld|collect2|lto1|lto-wrapper)|(as|objcopy|cc1\w*|f951))$`)

// internalPrograms are the parts of GCC that no command names.
var internalPrograms = regexp.MustCompile(`^(collect2|lto1|lto-wrapper|cc1\w*|f951)$`)

// driverSearch is all that decides which programs and files a driver finds.
type driverSearch struct {
	driver *executable
	// prefixes has the values of -B, each after a NUL. linkerName is ld, or the name that -fuse-ld selects.
	prefixes, linkerName string
	isLink               bool
	// directoryStamps changes when the build installs a program in PATH or at a prefix.
	directoryStamps string
}

// checkSubprograms adds a missing pattern for each unknown program or file of flags that the driver may use.
func (t toolCall) checkSubprograms(arguments []string) {
	if t.executable == nil || !driverName.MatchString(t.name) {
		return
	}
	search := driverSearch{driver: t.executable, linkerName: "ld", isLink: true}
	var unknownPaths []string
	for index, argument := range arguments {
		search.isLink = search.isLink && argument != "-c" && argument != "-S" && argument != "-E"
		if prefix, found := cutFlag(arguments[index:], []string{"-B", "--prefix"}); found {
			search.prefixes += "\x00" + t.resolvePath(prefix)
		} else if root, found := cutFlag(arguments[index:], []string{"--gcc-toolchain", "--sysroot"}); found {
			search.prefixes += "\x00" + path.Join(t.resolvePath(root), "bin")
		} else if linker, found := cutFlag(arguments[index:], []string{"-fuse-ld", "--ld-path"}); found && strings.Contains(linker, "/") {
			if !t.findExecutable(linker).isKnownTool() {
				unknownPaths = append(unknownPaths, t.resolvePath(linker))
			}
		} else if found && strings.HasPrefix(argument, "-fuse-ld") {
			search.linkerName = "ld." + linker
		} else if found && !t.findExecutable(linker).isKnownTool() {
			unknownPaths = append(unknownPaths, linker)
		}
	}
	for _, directory := range slices.Concat(filepath.SplitList(t.variables["PATH"]), filepath.SplitList(t.variables["COMPILER_PATH"]), strings.Split(search.prefixes, "\x00")[1:]) {
		if info, err := os.Stat(t.resolveSearchPath(directory)); err == nil {
			search.directoryStamps += strconv.FormatInt(info.ModTime().UnixNano(), 16) + " "
		}
	}
	listPaths, _ := t.driverSearches.LoadOrStore(search, sync.OnceValue(func() []string { return t.listUnknownPaths(search) }))
	for _, unknownPath := range slices.Concat(unknownPaths, listPaths.(func() []string)()) {
		t.requirePattern(unknownPath)
	}
}

// listUnknownPaths returns the programs that search finds and that are no known tools, and its files of flags.
func (c *Classifier) listUnknownPaths(search driverSearch) (unknownPaths []string) {
	isClang := strings.Contains(search.driver.targetName, "clang")
	for _, candidate := range c.listPrivateFiles(search) {
		name := path.Base(candidate)
		if search.isUnknownProgram(candidate) || name == "specs" && !isClang || strings.HasSuffix(name, ".cfg") && isClang {
			unknownPaths = append(unknownPaths, candidate)
		}
	}
	foundNames := map[string]bool{}
	for _, directory := range filepath.SplitList(c.variables["PATH"]) {
		for _, candidate := range listDirectory(c.resolveSearchPath(directory)) {
			if name := path.Base(candidate); !foundNames[name] && search.mayStart(name) && examineExecutable(candidate) != nil {
				if foundNames[name] = true; search.isUnknownProgram(candidate) {
					unknownPaths = append(unknownPaths, candidate)
				}
			}
		}
	}
	return unknownPaths
}

// listPrivateFiles returns the files in the directories that the driver of search may prefer to PATH.
func (c *Classifier) listPrivateFiles(search driverSearch) (files []string) {
	driverDirectory := path.Dir(search.driver.targetPath)
	directories := []string{driverDirectory, path.Dir(search.driver.path), "/etc/clang", path.Join(c.homeDirectory, ".config/clang")}
	patterns := []string{"/etc/clang/*", escapePattern(driverDirectory) + "/../*-*/bin", escapePattern(driverDirectory) + "/../lib*/gcc*/*/*"}
	prefixes := strings.Split(search.prefixes, "\x00")[1:]
	for _, prefix := range append(filepath.SplitList(c.variables["COMPILER_PATH"]), filepath.SplitList(c.variables["GCC_EXEC_PREFIX"])...) {
		prefixes = append(prefixes, c.resolveSearchPath(prefix))
	}
	for _, prefix := range prefixes {
		directories, patterns = append(directories, prefix), append(patterns, escapePattern(prefix)+"/*-*", escapePattern(prefix)+"/*-*/*")
		// A prefix that is no directory is the beginning of each name.
		for _, name := range []string{"as", search.linkerName, "cc1", "cc1plus", "collect2"} {
			if examineExecutable(prefix+name) != nil {
				files = append(files, prefix+name)
			}
		}
	}
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // The patterns are escaped.
		directories = append(directories, matches...)
	}
	for _, directory := range directories {
		files = append(files, listDirectory(directory)...)
	}
	return files
}

// listDirectory returns nothing for a directory that cannot be read.
func listDirectory(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		paths = append(paths, path.Join(directory, entry.Name()))
	}
	return paths
}

// mayStart reports whether the driver may start a program of that name.
func (s driverSearch) mayStart(name string) bool {
	if !containsAny(name, "ld", "as", "objcopy", "cc1", "f951", "collect", "lto") {
		return false
	}
	groups := subprogramName.FindStringSubmatch(name)
	if groups == nil || groups[1] == "" {
		return groups != nil
	}
	return s.isLink && (!strings.HasPrefix(groups[1], "ld") || groups[1] == s.linkerName || groups[1] == "ld")
}

func (s driverSearch) isUnknownProgram(candidate string) bool {
	name := path.Base(candidate)
	isPrefixed := slices.ContainsFunc(strings.Split(s.prefixes, "\x00")[1:], func(prefix string) bool {
		return strings.HasPrefix(candidate, prefix) && s.mayStart(candidate[len(prefix):])
	})
	if !isPrefixed && !s.mayStart(name) {
		return false
	}
	found := examineExecutable(candidate)
	return found != nil && !found.isKnownTool() && (!found.isBinary || !internalPrograms.MatchString(found.targetName))
}
