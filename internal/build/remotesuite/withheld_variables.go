package remotesuite

import (
	"bufio"
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/keyvalue"
	"allstop/internal/exec/userfilecache"
)

// minBinaryNameSize keeps random bytes from matching the name of a variable.
const minBinaryNameSize = 6

// sessionVariables describe the user's shell and terminal, which no test has, or have a value of their own on a node.
var sessionVariables = []string{"_", "PWD", "OLDPWD", "SHLVL", "TERM", "COLORTERM", "COLUMNS", "LINES", "TMPDIR"}

// withheldVariables finds out whether a test may read a variable of the user that does not reach nodes. No system call shows that,
// but the name of the variable is then in the test's command or in one of its files. It is safe for concurrent use.
type withheldVariables struct {
	isWithheld map[string]bool
	// mentions has the withheld names in each file.
	mentions filestamp.Cache[[]string]
}

func newWithheldVariables(nodeEnvironment []string) *withheldVariables {
	w := &withheldVariables{isWithheld: map[string]bool{}}
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); !keyvalue.HasKey(nodeEnvironment, name) && !slices.Contains(sessionVariables, name) {
			w.isWithheld[name] = true
		}
	}
	return w
}

func isNameByte(character byte) bool {
	return character == '_' || character >= '0' && character <= '9' || character >= 'A' && character <= 'Z' || character >= 'a' && character <= 'z'
}

// listMentions returns the withheld names of at least minSize bytes that are words of content.
func (w *withheldVariables) listMentions(content io.Reader, minSize int) (names []string, err error) {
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
			if len(word) >= minSize && w.isWithheld[string(word)] && !slices.Contains(names, string(word)) {
				names = append(names, string(word))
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
func (w *withheldVariables) scanFile(file *os.File) ([]string, error) {
	if program, err := elf.NewFile(file); err == nil && program.Section(".rodata") != nil {
		return w.listMentions(program.Section(".rodata").Open(), 1)
	}
	content, minSize := bufio.NewReader(file), 1
	if head, _ := content.Peek(content.Size()); bytes.Contains(head, []byte{0}) {
		minSize = minBinaryNameSize
	}
	return w.listMentions(content, minSize)
}

// findMention returns a withheld variable that one of words or of the files at paths names, and where. It leaves out the
// installed programs and libraries, and the variables for which isOverridden is true.
func (w *withheldVariables) findMention(words, paths []string, isOverridden func(name string) bool) (name, location string) {
	names, _ := w.listMentions(strings.NewReader(strings.Join(words, " ")), 1) // A string has no read errors.
	if names = slices.DeleteFunc(names, isOverridden); len(names) > 0 {
		return names[0], "its command"
	}
	for _, path := range paths {
		if stamp := filestamp.ReadStamp(path); stamp.IsRegular() && !userfilecache.IsSystemPath(path) {
			// A file that cannot be read has not reached a node either.
			names, _ := w.mentions.ComputeValue(path, stamp, w.scanFile)
			if names = slices.DeleteFunc(slices.Clone(names), isOverridden); len(names) > 0 {
				return names[0], path
			}
		}
	}
	return "", ""
}
