package debugger

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/store/workspace"
)

// prefixMapPatterns match the flags with which GCC, Clang and rustc replace a prefix of the paths in debug information. Each begins with a
// literal, which makes the search of a large manifest quick.
var prefixMapPatterns = []*regexp.Regexp{
	regexp.MustCompile(`-prefix-map=["']?([^="'\n]+)=([^\s"'\\]*)`),
	regexp.MustCompile(`--remap-path-prefix[= ]["']?([^="'\n]+)=([^\s"'\\]*)`),
}

// listPrefixMaps returns those of the build's program, and of the files in which generators record the commands of a build directory.
func (c *Checkout) listPrefixMaps() (found []*pb.PrefixMap) {
	var texts [][]byte
	for _, module := range c.modules {
		texts = append(texts, module.Source)
	}
	paths := []string{joinPath(c.directory, "build.ninja"), joinPath(c.directory, "compile_commands.json"), joinPath(c.directory, "Makefile")}
	for _, directory := range c.listTargetDirectories() {
		paths = append(paths, path.Join(directory, "flags.make"))
	}
	for _, filePath := range paths {
		content, _ := os.ReadFile(filePath) // Most directories lack it.
		texts = append(texts, content)
	}
	for _, text := range texts {
		for _, pattern := range prefixMapPatterns {
			for _, match := range pattern.FindAllSubmatch(text, -1) {
				added := &pb.PrefixMap{Prefix: strings.ReplaceAll(string(match[1]), "$ ", " "), Replacement: string(match[2])}
				if utf8.Valid(match[0]) && !slices.ContainsFunc(found, func(known *pb.PrefixMap) bool {
					return known.Prefix == added.Prefix && known.Replacement == added.Replacement
				}) {
					found = append(found, added)
				}
			}
		}
	}
	return found
}

// listTargetDirectories returns the directory CMakeFiles/TARGET.dir of each target that CMake's makefiles compile.
func (c *Checkout) listTargetDirectories() []string {
	content, _ := os.ReadFile(joinPath(c.directory, "CMakeFiles/TargetDirectories.txt")) // Other generators lack it.
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(directory string) bool {
		_, err := os.Stat(path.Join(directory, "flags.make"))
		return directory == "" || err != nil
	})
}

// applyPrefixMaps returns the names that prefixMaps give to the source at absolutePath, which also has the names aliases.
func (c *Checkout) applyPrefixMaps(prefixMaps []*pb.PrefixMap, absolutePath string, aliases []string) (mapped []string) {
	relativePath, _ := filepath.Rel(c.directory, absolutePath) // After an error it is empty, and has no prefix.
	names := append([]string{relativePath}, aliases...)
	for _, alias := range aliases {
		if !path.IsAbs(alias) {
			names = append(names, path.Join(backtrace.WorkDirectory, alias))
		}
	}
	for _, flag := range prefixMaps {
		for _, name := range names {
			if rest, hasPrefix := strings.CutPrefix(name, flag.Prefix); hasPrefix && flag.Replacement+rest != "" {
				mapped = append(mapped, path.Clean(flag.Replacement+rest))
			}
		}
	}
	return mapped
}

// listJoinedNames returns the names that debug information can have for the relative ones among mapped. Clang and
// DWARF 4 append such a name to the compiler's working directory, although it starts at the prefix of its map.
func (c *Checkout) listJoinedNames(prefixMaps []*pb.PrefixMap, mapped []string) (joined []string) {
	realDirectory, _ := filepath.EvalSymlinks(c.directory) // After an error, the other spelling remains.
	directories := []string{normalizePath(c.directory), normalizePath(cmp.Or(realDirectory, c.directory))}
	for _, target := range c.listTargetDirectories() {
		directories = append(directories, path.Dir(path.Dir(target)))
	}
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		recorded := []string{directory}
		for _, flag := range prefixMaps {
			if rest, hasPrefix := strings.CutPrefix(directory, flag.Prefix); hasPrefix {
				recorded = append(recorded, flag.Replacement+rest)
			}
		}
		for _, name := range mapped {
			for _, directory := range recorded {
				if !path.IsAbs(name) {
					joined = append(joined, path.Join(directory, name))
				}
			}
		}
	}
	return joined
}

// namesOtherFile reports whether name, directly or as the result of one of prefixMaps, is that of another file than absolutePath.
func namesOtherFile(prefixMaps []*pb.PrefixMap, name, absolutePath string) bool {
	originals := []string{name}
	for _, flag := range prefixMaps {
		if rest, hasPrefix := strings.CutPrefix(name, flag.Replacement); hasPrefix {
			originals = append(originals, flag.Prefix+rest)
		} else if path.Clean(flag.Replacement) == "." && !path.IsAbs(name) {
			// The name is clean, so it lacks the leading "./".
			originals = append(originals, path.Join(flag.Prefix, name))
		}
	}
	return slices.ContainsFunc(originals, func(original string) bool {
		_, err := os.Stat(original)
		return path.IsAbs(original) && err == nil && !isSameFile(original, absolutePath)
	})
}

// addMappedNames completes the aliases of breakpoint, which is in the source at absolutePath. A name
// that a map gives to that source counts even if another has it too. Any other alias then does not.
func (c *Checkout) addMappedNames(breakpoint *pb.Breakpoint, prefixMaps []*pb.PrefixMap, absolutePath string) {
	mapped := c.applyPrefixMaps(prefixMaps, normalizePath(absolutePath), breakpoint.FileAliases)
	if !c.stagesInputs {
		breakpoint.FileAliases = slices.DeleteFunc(append(breakpoint.FileAliases, c.listJoinedNames(prefixMaps, mapped)...), func(alias string) bool {
			return namesOtherFile(prefixMaps, alias, absolutePath)
		})
	}
	breakpoint.FileAliases = slices.Compact(slices.Sorted(slices.Values(append(breakpoint.FileAliases, mapped...))))
}

// bazelWorkDirectory is the working directory that Bazel has compilers record, in place of its copy of the workspace.
const bazelWorkDirectory = "/proc/self/cwd"

// listBazelNames returns the name that Bazel gives to the source at absolutePath, or nil outside its workspaces.
func listBazelNames(absolutePath string) []string {
	root := workspace.FindBazelRoot(filepath.Dir(absolutePath))
	relativePath, err := filepath.Rel(root, absolutePath)
	if root == "" || err != nil {
		return nil
	}
	return []string{path.Join(bazelWorkDirectory, filepath.ToSlash(relativePath))}
}
