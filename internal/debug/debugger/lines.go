package debugger

import (
	"os"
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff/lcs"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// LineMap holds, for each line of a local file, the number of the same line in the submitted text, or 0
// if the line was added or changed since. Lines count from 1.
type LineMap []uint32

// CompareFile maps the lines of the file at path to those of module. isEdited is false if the file is
// unreadable, or differs only in line endings or a byte order mark, which depend on the checkout.
func CompareFile(path string, module *pb.Module) (lines LineMap, isEdited bool) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil, false
	} else if info.Size() > 2*int64(max(limits.SourceSize, len(module.Source))) {
		return LineMap{}, true
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, false
	}
	local, submitted := splitLines(content), splitLines(module.Source)
	lines = make(LineMap, len(local))
	localIndex, submittedIndex := 0, 0
	for _, change := range append(lcs.DiffLines(local, submitted), lcs.Diff{Start: len(local)}) {
		for ; localIndex < change.Start; localIndex++ {
			submittedIndex++
			lines[localIndex] = uint32(submittedIndex)
		}
		localIndex, submittedIndex = change.End, change.ReplEnd
	}
	return lines, !slices.Equal(local, submitted)
}

func splitLines(content []byte) []string {
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		lines = append(lines, strings.TrimRight(line, "\r\n"))
	}
	return lines
}

// GetSubmittedLine returns 0 if the local line has no counterpart.
func (m LineMap) GetSubmittedLine(localLine uint32) uint32 {
	if localLine == 0 || int(localLine) > len(m) {
		return 0
	}
	return m[localLine-1]
}

// GetLocalLine returns 0 if the submitted line, which is not 0, has no counterpart.
func (m LineMap) GetLocalLine(submittedLine uint32) uint32 {
	return uint32(slices.Index(m, submittedLine) + 1)
}
