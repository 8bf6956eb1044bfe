package ninjabuild

import (
	"cmp"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A local compilation is not observed, but its depfile and include path say where a new header would hide one that it has used.
// Those paths are as many as headers times directories, so a run records only their directories.

// searchedSuffix ends the path of the version of such a directory. It also makes lstat follow a link.
// The signature of that version is the inode, because a rename or a link replaces a directory without changing the times below it.
const searchedSuffix = "/."

// forEachLookup calls visit with the name under which each header may have been included, and with the directories
// of the include path that the compiler has searched without finding it. inputs has the source and then the headers.
func forEachLookup(directories, inputs []string, visit func(directories []string, includeName string)) {
	for _, header := range inputs[1:] {
		for index, directory := range directories {
			if includeName, isBelow := cutDirectory(header, directory); isBelow {
				visit(directories[:index], includeName)
			}
		}
		if includeName := getSystemIncludeName(header); includeName != "" {
			visit(directories, includeName)
		}
	}
}

// listIncluderDirectories returns the directories of inputs. That of a file precedes the include path for the names that it has in quotes.
func listIncluderDirectories(inputs []string) (directories []string) {
	for _, input := range inputs {
		if directory := path.Dir(input); !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	return directories
}

// macroIncludePattern matches a directive whose name is computed.
var macroIncludePattern = regexp.MustCompile(`#\s*(include|import)\s+\w`)

// hasQuotedInclude reports whether one of the inputs in directory may include includeName in quotes.
func (s *scan) hasQuotedInclude(inputs []string, directory, includeName string) bool {
	return slices.ContainsFunc(inputs, func(input string) bool {
		if path.Dir(input) != directory {
			return false
		}
		text, err := s.files.readText(input, nil)
		return err != nil || strings.Contains(text, includeName+`"`) || macroIncludePattern.MatchString(text)
	})
}

// listSearchedDirectories returns a version for each directory of a failed lookup, or for its first missing ancestor.
func (c *versionCache) listSearchedDirectories(files *directory, run *jobRun) (versions []pathVersion) {
	if len(run.discovered) == 0 {
		return nil
	}
	type location struct{ directory, subdirectory string }
	exists := map[location]bool{}
	var addLocation func(directory, subdirectory string) bool
	addLocation = func(directory, subdirectory string) bool {
		isPresent, isKnown := exists[location{directory, subdirectory}]
		if !isKnown && (subdirectory == "." || addLocation(directory, path.Dir(subdirectory))) {
			version := c.readSearchedVersion(files, path.Join(directory, subdirectory), run)
			isPresent, versions = version.fingerprint != 0, append(versions, version)
		}
		exists[location{directory, subdirectory}] = isPresent
		return isPresent
	}
	// searchedCounts has the longest list of directories for each subdirectory.
	searchedCounts, includers := map[string]int{}, listIncluderDirectories(run.discovered)
	forEachLookup(run.includeDirectories, run.discovered, func(directories []string, includeName string) {
		subdirectory := path.Dir(includeName)
		searchedCount, isKnown := searchedCounts[subdirectory]
		for index := 0; index < len(includers) && !isKnown; index++ {
			addLocation(includers[index], subdirectory)
		}
		for index := searchedCount; index < len(directories); index++ {
			addLocation(directories[index], subdirectory)
		}
		searchedCounts[subdirectory] = max(searchedCount, len(directories))
	})
	return versions
}

// readSearchedVersion returns the version of a directory that run has searched. It has no signature if that may have been another one.
func (c *versionCache) readSearchedVersion(files *directory, name string, run *jobRun) pathVersion {
	version := pathVersion{path: name + searchedSuffix}
	if status := c.statLink(files, version.path, run); status.exists() {
		version.fingerprint, version.signature = uint64(kindDirectory), status.inode
	}
	if c.isReplacedDuringRun(files, name, run, map[string]bool{}) {
		version.signature = 0
	}
	return version
}

// searchedDirectory is what a scan knows about a searched directory that may have gained a source.
type searchedDirectory struct {
	// isListed is set once its sources are in searchedFiles. newestChangeTime is the latest of theirs.
	isListed         bool
	newestChangeTime int64
}

// searchedFile is a source in a searched directory.
type searchedFile struct {
	path       string
	changeTime int64
	// identity reveals a file that the depfile has under another path.
	identity fileIdentity
}

// isReplaced reports whether the searched directory with index exists, and is not the one that its runs have seen.
func (s *scan) isReplaced(index uint32) bool {
	status := s.versions[index].status
	return status.exists() && status.inode != s.state.versions[index].signature
}

// mayHaveNewSources reports whether the searched directory with index may have gained a source since the run. It extends searchedFiles.
func (c *comparison) mayHaveNewSources(index uint32) bool {
	s, directory, state, timeNs := c.scan, c.state.versions[index].path, &c.versions[index], getSearchTime(c.run)
	if c.state.versions[index].fingerprint == 0 {
		return state.status.exists()
	} else if s.isReplaced(index) {
		timeNs = 1
	}
	if state.status.changeTime < timeNs {
		return false
	}
	if !state.isListed {
		state.isListed = true
		entries, _ := os.ReadDir(s.files.resolvePath(directory)) // An unreadable directory hides nothing.
		for _, entry := range entries {
			if name := path.Join(directory, entry.Name()); !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") && !s.isGenerated(name) {
				file := searchedFile{name, s.files.statLink(name).changeTime, s.files.statFile(name).getIdentity()}
				s.searchedFiles[entry.Name()], state.newestChangeTime = append(s.searchedFiles[entry.Name()], file), max(state.newestChangeTime, file.changeTime)
			}
		}
	}
	return state.newestChangeTime >= timeNs
}

func getSearchTime(run *pb.NinjaRun) int64 { return cmp.Or(run.InputTimeNs, run.LogTimeNs) }

// listShadowingHeaders returns the files that have appeared where the compiler has searched without a match, and that the run has
// not adopted. changedDirectories are the indexes for which mayHaveNewSources holds.
func (c *comparison) listShadowingHeaders(changedDirectories []uint32) (names []string) {
	if len(changedDirectories) == 0 || c.edge == nil {
		return nil
	}
	state := edgeState{history: c.edges[c.edge.Index].history}
	_, _ = c.loadDiscoveredInputs(c.edge, &state) // Without them, Ninja's rule runs the edge.
	isReplaced, isCandidate := map[string]bool{}, map[string]bool{}
	var newDirectories []string
	for _, index := range changedDirectories {
		directory := path.Clean(c.state.versions[index].path)
		if isReplaced[directory] = c.isReplaced(index); c.state.versions[index].fingerprint == 0 {
			newDirectories = append(newDirectories, directory+"/")
		}
	}
	for _, input := range state.discovered {
		for _, file := range c.searchedFiles[input.Path[strings.LastIndexByte(input.Path, '/')+1:]] {
			if file.identity != c.getNode(input).status.getIdentity() && (file.changeTime >= getSearchTime(c.run) || isReplaced[path.Dir(file.path)]) {
				isCandidate[file.path] = true
			}
		}
	}
	if len(isCandidate)+len(newDirectories) == 0 || len(state.discovered) == 0 {
		return nil
	}
	inputs, isVisited := ninja.ListPaths(state.discovered), map[string]bool{}
	includers := listIncluderDirectories(inputs)
	includePath := decodeIncludePath(c.edge.GetVariable("command")+" "+c.edge.GetVariable("rspfile_content"), c.run.IncludePath)
	forEachLookup(includePath, inputs, func(directories []string, includeName string) {
		for index, directory := range slices.Concat(directories, includers) {
			name := path.Join(directory, includeName)
			isNew := isCandidate[name] || slices.ContainsFunc(newDirectories, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
			if isNew && !isVisited[name] && c.isUnknownHeader(name, inputs) && (index < len(directories) || c.hasQuotedInclude(inputs, directory, includeName)) {
				isVisited[name], names = true, append(names, name)
			}
		}
	})
	return names
}

// isUnknownHeader reports whether name is a source that is neither one of inputs under any path, nor among the versions of the run.
func (c *comparison) isUnknownHeader(name string, inputs []string) bool {
	status := c.files.statFile(name)
	if c.sources.addStatus(name, status, true); status.kind != kindRegular || c.isGenerated(name) {
		return false
	}
	return !slices.ContainsFunc(listVersions(c.run, c.state.versions), func(version pathVersion) bool { return version.path == name }) &&
		!slices.ContainsFunc(inputs, func(input string) bool { return c.files.statFile(input).getIdentity() == status.getIdentity() })
}

// fileIdentity is equal for all paths of one file.
type fileIdentity struct{ device, inode uint64 }

func (s fileStatus) getIdentity() fileIdentity { return fileIdentity{s.device, s.inode} }

func cutDirectory(name, directory string) (relativePath string, isBelow bool) {
	if directory == "." {
		return name, !path.IsAbs(name) && !strings.HasPrefix(name, "../")
	}
	rest, hasPrefix := strings.CutPrefix(name, directory)
	relativePath, hasSlash := strings.CutPrefix(rest, "/")
	return relativePath, hasPrefix && hasSlash && !strings.HasPrefix(relativePath, "../")
}

// getSystemIncludeName returns how a header in a compiler's default search path is included, or "" for another header.
func getSystemIncludeName(header string) string {
	index := strings.LastIndex(header, "/include/")
	if index < 0 || !strings.HasPrefix(header, "/usr/") {
		return ""
	}
	for name := header[index+len("/include/"):]; ; {
		first, rest, hasDirectory := strings.Cut(name, "/")
		if !hasDirectory || first != "c++" && !strings.Contains(first, "-linux-") && strings.Trim(first, "v.0123456789") != "" {
			return name
		}
		name = rest
	}
}
