package remotesuite

import (
	"bufio"
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/exec/userfilecache"
)

const (
	// minBinaryNameSize keeps random bytes from matching the name of a variable.
	minBinaryNameSize = 6
	// minFragmentSize does that for a part of a name, and for the tables of installed libraries.
	minFragmentSize = 4
)

// sessionVariables have another value for each program, or on a node.
var sessionVariables = []string{"_", "TMPDIR"}

// interactiveVariablePattern matches the variables that installed shells and utilities read only for a terminal or a login, or set themselves.
var interactiveVariablePattern = regexp.MustCompile(`^(HOSTNAME|HOSTTYPE|OSTYPE|MACHTYPE|EDITOR|VISUAL|PAGER|MANPAGER|BROWSER|MAIL|HIST[A-Z]+|INPUTRC|PS[0-4]|PROMPT_COMMAND|` +
	`LS_COLORS|LESS[A-Z]*|INSIDE_EMACS|SSH_(CLIENT|CONNECTION|TTY))$`)

// withheldVariables finds out whether a test may read a variable of the user that does not reach nodes. No system call shows that,
// but the name of the variable, or the constant part of it, or code that computes it, is then in the test's command or in one of its files.
// It is safe for concurrent use.
type withheldVariables struct {
	// project searches the test's command and own files, and system the installed programs, libraries and scripts.
	project, system nameSearch
	// roots are the directories of the project, which may be below /usr or /opt.
	roots []string
}

// nameSearch finds the names of variables in files.
type nameSearch struct {
	names []string
	// namesByWord maps a word to the names that it is, or may be a part of.
	namesByWord map[string][]string
	// minSize is the size of the shortest word that counts.
	minSize int
	// findsComputedNames is set if code that can compute a name counts. Every installed shell and C library has such code.
	findsComputedNames bool
	// mentions has the names in each file.
	mentions filestamp.Cache[[]string]
}

func newWithheldVariables(nodeEnvironment, roots []string) *withheldVariables {
	w := &withheldVariables{roots: roots, project: nameSearch{namesByWord: map[string][]string{}}, system: nameSearch{namesByWord: map[string][]string{}, minSize: minFragmentSize}}
	w.project.findsComputedNames = true
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		if name == "" || keyvalue.HasKey(nodeEnvironment, name) || slices.Contains(sessionVariables, name) {
			continue
		}
		prefixes, suffixes := listFragments(name)
		w.project.addName(name, append(suffixes, prefixes...))
		// A suffix such as _DIR is in so many installed files that it is no evidence there.
		if !interactiveVariablePattern.MatchString(name) {
			w.system.addName(name, prefixes)
		}
	}
	return w
}

// listFragments returns the parts of name that end or begin with an underscore, as in "APP_%s" and "${prefix}_MODE".
func listFragments(name string) (prefixes, suffixes []string) {
	for index, character := range name {
		if character == '_' && index+1 >= minFragmentSize {
			prefixes = append(prefixes, name[:index+1])
		}
		if character == '_' && len(name)-index >= minFragmentSize {
			suffixes = append(suffixes, name[index:])
		}
	}
	return prefixes, suffixes
}

func (w *nameSearch) addName(name string, fragments []string) {
	w.names = append(w.names, name)
	for _, word := range append(fragments, name) {
		w.namesByWord[word] = append(w.namesByWord[word], name)
	}
}

func isNameByte(character byte) bool {
	return character == '_' || character >= '0' && character <= '9' || character >= 'A' && character <= 'Z' || character >= 'a' && character <= 'z'
}

// listMentions returns the names that the words of content with at least minSize bytes stand for.
func (w *nameSearch) listMentions(content io.Reader, minSize int) (names []string, err error) {
	const maxNameSize = 256
	var word []byte
	// The final space ends the last word.
	content = io.MultiReader(content, strings.NewReader(" "))
	for buffer := make([]byte, 32<<10); err == nil; {
		var size int
		size, err = content.Read(buffer)
		for _, character := range buffer[:size] {
			if isNameByte(character) {
				word = append(word[:min(len(word), maxNameSize)], character)
				continue
			}
			for _, name := range w.namesByWord[string(word)] {
				if len(word) >= max(minSize, w.minSize) && !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
			word = word[:0]
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}

// scanFile reads only the constants of a program.
func (w *nameSearch) scanFile(file *os.File) ([]string, error) {
	if program, err := elf.NewFile(file); err == nil && program.Section(".rodata") != nil {
		return w.scanConstants(program)
	}
	content, minSize := bufio.NewReader(file), 1
	if head, _ := content.Peek(content.Size()); bytes.Contains(head, []byte{0}) {
		minSize = minBinaryNameSize
	}
	names, err := w.listMentions(content, minSize)
	if err != nil || !w.findsComputedNames || minSize == minBinaryNameSize {
		return names, err
	}
	script, err := io.ReadAll(io.NewSectionReader(file, 0, maxScriptSize))
	if hasComputedAccess(script) {
		names = append(names, w.names...)
	}
	return names, err
}

// scanConstants searches the section .rodata of program. Go and Rust put no delimiter between their strings.
func (w *nameSearch) scanConstants(program *elf.File) ([]string, error) {
	constants, err := program.Section(".rodata").Data()
	if err != nil {
		return nil, err
	}
	names, err := w.listMentions(bytes.NewReader(constants), 1)
	if w.findsComputedNames {
		names = append(names, listComputableNames(program, constants, w.names)...)
	}
	if program.Section(".go.buildinfo") != nil || bytes.Contains(constants, []byte("RUST_BACKTRACE")) {
		for _, name := range w.names {
			if len(name) >= w.minSize && bytes.Contains(constants, []byte(name)) {
				names = append(names, name)
			}
		}
	}
	return names, err
}

// isInstalled reports whether path is in a system directory, and outside the project.
func (w *withheldVariables) isInstalled(path string) bool {
	return userfilecache.IsSystemPath(path) && !slices.ContainsFunc(w.roots, func(root string) bool { return filetree.IsWithin(path, root) })
}

// findMention returns a withheld variable that one of words or of the files at paths names, and where. It leaves out the
// variables for which isOverridden is true.
func (w *withheldVariables) findMention(words, paths []string, isOverridden func(name string) bool) (name, location string) {
	command := strings.Join(words, " ")
	names, _ := w.project.listMentions(strings.NewReader(command), 1) // A string has no read errors.
	if hasComputedAccess([]byte(command)) {
		names = append(names, w.project.names...)
	}
	if names = slices.DeleteFunc(names, isOverridden); len(names) > 0 {
		return names[0], "its command"
	}
	for _, path := range paths {
		search := &w.project
		if w.isInstalled(path) {
			search = &w.system
		}
		if stamp := filestamp.ReadStamp(path); stamp.IsRegular() {
			// A file that cannot be read has not reached a node either.
			names, _ := search.mentions.ComputeValue(path, stamp, search.scanFile)
			if names = slices.DeleteFunc(slices.Clone(names), isOverridden); len(names) > 0 {
				return names[0], path
			}
		}
	}
	return "", ""
}
