package debugger

import (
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
	for _, name := range []string{"build.ninja", "compile_commands.json"} {
		content, _ := os.ReadFile(joinPath(c.directory, name)) // Most directories lack it.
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

// applyPrefixMaps returns the absolute names that prefixMaps give to the source at absolutePath, which also has the names aliases.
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
			if rest, hasPrefix := strings.CutPrefix(name, flag.Prefix); hasPrefix && path.IsAbs(flag.Replacement+rest) {
				mapped = append(mapped, path.Clean(flag.Replacement+rest))
			}
		}
	}
	return mapped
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
