package sourcecheck

import (
	"bytes"
	"debug/dwarf"
	"debug/elf"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"allstop/internal/language/ninja"
)

// Without a record of its compilation, only the line table of a program describes its sources. For C and C++, each row
// is the position of a token, so an edit that moves code leaves rows that point elsewhere.

// maxLineTableProgramSize bounds the time to load debug information, since a stop waits for its sources.
const maxLineTableProgramSize = 64 << 20

var (
	tokenizedExtensions = []string{".c", ".C", ".cc", ".cpp", ".cxx", ".h", ".hh", ".hpp", ".hxx"}
	wordInteriorPattern = regexp.MustCompile(`^\w\w`)
)

// contradictsLineTable reports whether the ELF file at modulePath has a row for source at which no token of content begins.
func contradictsLineTable(modulePath string, source fs.FileInfo, content []byte) bool {
	if info, err := os.Stat(modulePath); err != nil || !info.Mode().IsRegular() || info.Size() > maxLineTableProgramSize ||
		!slices.Contains(tokenizedExtensions, filepath.Ext(source.Name())) {
		return false
	}
	module, err := elf.Open(modulePath)
	if err != nil {
		return false
	}
	defer module.Close()
	data, err := module.DWARF()
	if err != nil {
		return false
	}
	lines := bytes.Split(content, []byte("\n"))
	for reader := data.Reader(); ; reader.SkipChildren() {
		unit, _ := reader.Next() // Damaged debug information contradicts nothing.
		if unit == nil {
			return false
		} else if hasMisplacedRow(data, unit, source, lines) {
			return true
		}
	}
}

func hasMisplacedRow(data *dwarf.Data, unit *dwarf.Entry, source fs.FileInfo, lines [][]byte) bool {
	rows, _ := data.LineReader(unit) // It is nil after an error.
	directory, _ := unit.Val(dwarf.AttrCompDir).(string)
	isSource := map[*dwarf.LineFile]bool{}
	if rows != nil {
		for _, file := range rows.Files() {
			if file != nil && filepath.Base(file.Name) == source.Name() {
				info, err := os.Stat(ninja.ResolvePath(directory, file.Name))
				isSource[file] = err == nil && os.SameFile(info, source)
			}
		}
	}
	for row := (dwarf.LineEntry{}); len(isSource) > 0 && rows.Next(&row) == nil; {
		if isSource[row.File] && row.Line > 0 && !row.EndSequence && (row.Line > len(lines) || !isTokenStart(lines[row.Line-1], row.Column)) {
			return true
		}
	}
	return false
}

// isTokenStart takes a column that counts bytes from 1, and is 0 if it is unknown. Compilers differ in whether they count a byte order mark.
func isTokenStart(line []byte, column int) bool {
	switch {
	case column == 0, bytes.HasPrefix(line, []byte("\ufeff")):
		return true
	case column > len(line), line[column-1] <= ' ':
		return false
	case bytes.HasSuffix(line[:column], []byte("default")):
		// Clang locates the body of a defaulted function at the last character of the keyword.
		return true
	}
	return column == 1 || !wordInteriorPattern.Match(line[column-2:column])
}
