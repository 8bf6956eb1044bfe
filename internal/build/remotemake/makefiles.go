package remotemake

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"allstop/internal/language/ninja"
)

// sourceLinePattern matches a line in which a makefile, Autoconf or CMake declares source directories. Its group has them.
var sourceLinePattern = regexp.MustCompile(`(?m)^ *(?:(?:VPATH|\w*srcdir|\w*SOURCE_DIR)[ \t]*[:?+]*=|vpath[ \t]+\S+)(.*)`)

// findSourceDirectories returns the argument of projectroots.FindRoots, from the makefiles called names, or else Make's default ones, and from
// the assignments among arguments. A directory that it misses costs only placement, because nodes may read the directories that a call names.
func findSourceDirectories(directory string, names, arguments []string) map[string]bool {
	if len(names) == 0 {
		names = []string{"GNUmakefile", "makefile", "Makefile"}
	}
	directories, text := map[string]bool{}, strings.Join(arguments, "\n")
	for _, name := range names {
		realPath, err := filepath.EvalSymlinks(ninja.ResolvePath(directory, name))
		// Reading a pipe would take its content from Make.
		if info, statErr := os.Stat(realPath); err != nil || statErr != nil || !info.Mode().IsRegular() {
			continue
		}
		content, _ := os.ReadFile(realPath) // Make reports the error.
		directories[filepath.Dir(realPath)] = true
		text += "\n" + strings.ReplaceAll(string(content), "\\\n", " ")
	}
	for _, match := range sourceLinePattern.FindAllStringSubmatch(text, -1) {
		for word := range strings.FieldsSeq(strings.ReplaceAll(match[1], ":", " ")) {
			if info, err := os.Stat(ninja.ResolvePath(directory, word)); err == nil && info.IsDir() {
				directories[word] = true
			}
		}
	}
	return directories
}
