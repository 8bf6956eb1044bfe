package remotemake

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/language/ninja"
)

// sourceLinePattern matches a line in which a makefile, Autoconf or CMake declares source directories. Its group has them.
var sourceLinePattern = regexp.MustCompile(`(?m)^ *(?:(?:VPATH|\w*srcdir|\w*SOURCE_DIR)[ \t]*[:?+]*=|vpath[ \t]+\S+)(.*)`)

// makefileText is what the top makefiles say, without evaluation, about the extent of their project. It has the role of Ninja's manifest.
type makefileText struct {
	// sourceDirectories is as for projectroots.FindRoots.
	sourceDirectories map[string]bool
	words             []string
}

// readMakefiles reads names, or else Make's default files, in directory. Make reports those that cannot be read.
func readMakefiles(directory string, names []string) makefileText {
	if len(names) == 0 {
		names = []string{"GNUmakefile", "makefile", "Makefile"}
	}
	text := makefileText{sourceDirectories: map[string]bool{}}
	for _, name := range names {
		realPath, err := filepath.EvalSymlinks(ninja.ResolvePath(directory, name))
		// Reading a pipe would take its content from Make.
		if info, statErr := os.Stat(realPath); err != nil || statErr != nil || !info.Mode().IsRegular() {
			continue
		}
		content, _ := os.ReadFile(realPath)
		joined := strings.ReplaceAll(string(content), "\\\n", " ")
		text.sourceDirectories[filepath.Dir(realPath)] = true
		text.addText(directory, joined)
	}
	return text
}

// addText takes the lines of a makefile, or an assignment among Make's arguments.
func (t *makefileText) addText(directory, lines string) {
	for word := range strings.FieldsFuncSeq(lines, func(character rune) bool { return strings.ContainsRune(" \t\r\n=,:@\"'", character) }) {
		// Automake's recipes name ../.. from another directory, and a search of that would find unrelated projects.
		if !filetree.IsWithin(directory, ninja.ResolvePath(directory, word)) {
			t.words = append(t.words, word)
		}
	}
	for _, match := range sourceLinePattern.FindAllStringSubmatch(lines, -1) {
		for word := range strings.FieldsSeq(strings.ReplaceAll(match[1], ":", " ")) {
			if info, err := os.Stat(ninja.ResolvePath(directory, word)); err == nil && info.IsDir() {
				t.sourceDirectories[word] = true
			}
		}
	}
}
