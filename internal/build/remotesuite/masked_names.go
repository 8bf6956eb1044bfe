package remotesuite

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
)

// minSubstringSize is the size from which a name also counts inside a longer word. Linkers merge strings with one suffix, and Go and Rust
// put no delimiter between theirs.
const minSubstringSize = 6

// nameSearch finds the exact names of masked variables in the command and the files of a test. No system call shows a getenv, and a
// match only moves a test to the client, so the search cannot make a result wrong. It is safe for concurrent use.
type nameSearch struct {
	names []string
	// mentions has the names in each file.
	mentions filestamp.Cache[[]string]
}

func isNameByte(character byte) bool {
	return character == '_' || character >= '0' && character <= '9' || character >= 'A' && character <= 'Z' || character >= 'a' && character <= 'z'
}

// containsName ignores a match that includes the first or the last byte of content, which only serve as context.
func containsName(content []byte, name string) bool {
	for start := 1; start < len(content)-1; start++ {
		offset := bytes.Index(content[start:len(content)-1], []byte(name))
		if offset < 0 {
			return false
		}
		if start += offset; len(name) >= minSubstringSize || !isNameByte(content[start-1]) && !isNameByte(content[start+len(name)]) {
			return true
		}
	}
	return false
}

func (s *nameSearch) listMentions(content io.Reader) (names []string, err error) {
	const chunkSize = 64 << 10
	overlapSize := 0
	for _, name := range s.names {
		overlapSize = max(overlapSize, len(name)+1)
	}
	content = io.MultiReader(strings.NewReader(" "), content, strings.NewReader(" "))
	var window bytes.Buffer
	for err == nil {
		window.Next(max(window.Len()-overlapSize, 0))
		_, err = io.CopyN(&window, content, chunkSize)
		for _, name := range s.names {
			if !slices.Contains(names, name) && containsName(window.Bytes(), name) {
				names = append(names, name)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}

// scanFile reads only the constants and the initial data of a program.
func (s *nameSearch) scanFile(file *os.File) ([]string, error) {
	program, err := elf.NewFile(file)
	if err != nil || program.Section(".rodata") == nil {
		return s.listMentions(file)
	}
	var sections []io.Reader
	for _, name := range []string{".rodata", ".data"} {
		if section := program.Section(name); section != nil && section.Type != elf.SHT_NOBITS {
			sections = append(sections, section.Open(), strings.NewReader(" "))
		}
	}
	return s.listMentions(io.MultiReader(sections...))
}

// findMention returns a variable that one of words or of the files at paths names, and where. It leaves out those for which isOverridden is true.
func (s *nameSearch) findMention(words, paths []string, isOverridden func(name string) bool) (name, location string) {
	if len(s.names) == 0 {
		return "", ""
	}
	names, _ := s.listMentions(strings.NewReader(strings.Join(words, " "))) // A string has no read errors.
	if names = slices.DeleteFunc(names, isOverridden); len(names) > 0 {
		return names[0], "its command"
	}
	for _, path := range paths {
		if stamp := filestamp.ReadStamp(path); stamp.IsRegular() {
			names, err := s.mentions.ComputeValue(path, stamp, s.scanFile)
			if err != nil {
				names = s.names
			}
			if names = slices.DeleteFunc(slices.Clone(names), isOverridden); len(names) > 0 {
				return names[0], path
			}
		}
	}
	return "", ""
}
