package ninjabuild

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A local compilation is not observed, but its depfile and include path say where a new header would hide one that it has used.
// Those paths are as many as headers times directories, so a run records only their directories.

// searchedSuffix ends the path of the version of such a directory. It also makes lstat follow a link.
const searchedSuffix = "/."

// forEachLookup calls visit with the name under which each header may have been included, and with the directories
// that the compiler has searched without finding it. inputs has the source and then the headers.
func forEachLookup(command string, inputs []string, visit func(directories []string, includeName string)) {
	// The directory of the source precedes the include path for names in quotes.
	directories := append([]string{path.Dir(inputs[0])}, listIncludeDirectories(command)...)
	for _, header := range inputs[1:] {
		for index, directory := range directories[1:] {
			if includeName, isBelow := cutDirectory(header, directory); isBelow {
				visit(directories[:index+1], includeName)
			}
		}
		if includeName := getSystemIncludeName(header); includeName != "" {
			visit(directories[1:], includeName)
		}
	}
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
			name := path.Join(directory, subdirectory)
			if isPresent = c.statLink(files, name+searchedSuffix, run).exists(); isPresent {
				versions = append(versions, pathVersion{path: name + searchedSuffix, fingerprint: uint64(kindDirectory)})
			} else if !c.statLink(files, name, run).exists() {
				versions = append(versions, pathVersion{path: name})
			}
		}
		exists[location{directory, subdirectory}] = isPresent
		return isPresent
	}
	// searchedCounts has the longest list of directories for each subdirectory, by the first of the list.
	searchedCounts := map[location]int{}
	forEachLookup(run.job.Command+" "+run.job.ResponseFileContent, run.discovered, func(directories []string, includeName string) {
		if len(directories) == 0 {
			return
		}
		key := location{directories[0], path.Dir(includeName)}
		for index := searchedCounts[key]; index < len(directories); index++ {
			addLocation(directories[index], key.subdirectory)
			searchedCounts[key] = index + 1
		}
	})
	return versions
}

// searchedFile is a source in a searched directory.
type searchedFile struct {
	path       string
	changeTime int64
}

// hasSourcesSince reports whether the searched directory of a version may have gained a source since timeNs, and
// adds its sources to searchedFiles.
func (s *scan) hasSourcesSince(directory string, state *versionState, timeNs int64) bool {
	if state.status.changeTime < timeNs {
		return false
	}
	if !state.isListed {
		state.isListed = true
		entries, _ := os.ReadDir(s.files.resolvePath(directory)) // An unreadable directory hides nothing.
		for _, entry := range entries {
			if name := path.Join(directory, entry.Name()); !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") && !s.isGenerated(name) {
				file := searchedFile{name, s.files.statLink(name).changeTime}
				s.searchedFiles[entry.Name()], state.newestChangeTime = append(s.searchedFiles[entry.Name()], file), max(state.newestChangeTime, file.changeTime)
			}
		}
	}
	return state.newestChangeTime >= timeNs
}

func getSearchTime(run *pb.NinjaRun) int64 { return cmp.Or(run.InputTimeNs, run.LogTimeNs) }

// findShadowingHeader returns a reason if one of searchedFiles is newer than run, and lies where the compiler has searched without a match.
func (s *scan) findShadowingHeader(edge *ninja.Edge, run *pb.NinjaRun) (reason string) {
	discovered := s.edges[edge.Index].discovered
	var candidates []string
	for _, input := range discovered {
		for _, file := range s.searchedFiles[input.Path[strings.LastIndexByte(input.Path, '/')+1:]] {
			if file.changeTime >= getSearchTime(run) && file.path != input.Path && !slices.Contains(discovered, s.graph.FindNode(file.path)) {
				candidates = append(candidates, file.path)
			}
		}
	}
	if candidates == nil {
		return ""
	}
	forEachLookup(edge.GetVariable("command")+" "+edge.GetVariable("rspfile_content"), ninja.ListPaths(discovered), func(directories []string, includeName string) {
		for _, directory := range directories {
			if name := path.Join(directory, includeName); slices.Contains(candidates, name) {
				reason = name + wasAdded
			}
		}
	})
	return reason
}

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

// listIncludeDirectories returns the clean include path that the flags in command give, in the order of the search.
// A word that it splits wrongly names no directory of a header, and so has no effect.
func listIncludeDirectories(command string) (directories []string) {
	var quote rune
	words := strings.FieldsFunc(command, func(character rune) bool {
		if character == quote {
			quote = 0
		} else if quote == 0 && (character == '\'' || character == '"') {
			quote = character
		}
		return quote == 0 && (character == ' ' || character == '\n')
	})
	for _, flag := range []string{"-iquote", "-I", "-isystem"} {
		for index, word := range words {
			directory, isFlag := strings.CutPrefix(strings.TrimLeft(word, `'"`), flag)
			if !isFlag {
				continue
			}
			if directory = strings.Trim(directory, `'"`); directory == "" && index+1 < len(words) {
				directory = strings.Trim(words[index+1], `'"`)
			}
			if directory = path.Clean(directory); !slices.Contains(directories, directory) {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}
