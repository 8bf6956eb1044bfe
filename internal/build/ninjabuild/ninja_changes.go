package ninjabuild

import (
	"path"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/language/ninja"
)

// Only .ninja_log says whether an edge that Ninja itself has run may have altered an output.

// maxScriptSize is the size of the largest file that namesFile reads.
const maxScriptSize = 1 << 20

// isChangedByNinja reports whether .ninja_log has an edge that may change the output name of producer, and that Ninja may have run since
// that got its status. A newer log alone proves nothing, because CMake and Meson also rewrite it.
func (s *scan) isChangedByNinja(producer *ninja.Edge, name string, status fileStatus) bool {
	changeTime := s.files.findChangeTime(name, status)
	if s.hasBegun || changeTime > s.logs.buildFile.status.time {
		return false
	}
	logBirthTime := readBirthTime(s.files.descriptor, s.logs.buildFile.name)
	isLogRewritten := logBirthTime == 0 || logBirthTime >= changeTime
	return slices.ContainsFunc(s.graph.Edges, func(edge *ninja.Edge) bool {
		history := &s.edges[edge.Index].history
		if !history.isLogged || history.run != nil || history.firstEntry.CommandHash == 0 {
			return false
		}
		// The logged time is that of the start or of an output. It is 0 without an output, and that of an input after restat in version 5.
		entry := history.firstEntry
		isTimeKnown := entry.TimeNs != 0 && (s.logs.build.Version > ninja.OldestLogVersion || !edge.IsRestat())
		endTime := entry.TimeNs + int64(time.Duration(entry.EndMs-entry.StartMs)*time.Millisecond+filestamp.FineResolution)
		if isTimeKnown {
			return changeTime <= endTime && s.mayChangeOutput(edge, producer, name)
		}
		// After a rewrite, the time of the log does not show that any edge has ended since the change.
		return changeTime > s.state.file.status.time && s.mayChangeOutput(edge, producer, name) &&
			(!isLogRewritten || s.namesFile(edge.GetVariable("command"), path.Base(name)))
	})
}

// namesFile reports whether command, or a script among its words, has the word baseName. In the build directory only a file
// with "#!" is a script, because generators list all outputs there for their targets install and test.
func (s *scan) namesFile(command, baseName string) bool {
	directory, words := s.files.path, commandclassifier.SplitResponseFile(command)
	for index, word := range words {
		name := ninja.ResolvePath(directory, strings.TrimSuffix(word, ";"))
		if index > 0 && words[index-1] == "cd" {
			directory = name
		} else if status := s.files.statFile(name); status.kind == kindRegular && status.size <= maxScriptSize {
			text, _ := s.files.readText(name, nil) // The command cannot read such a file either.
			if (strings.HasPrefix(text, "#!") || !s.files.containsPath(name) && !strings.Contains(text, "\x00")) && containsWord(text, baseName) {
				return true
			}
		}
	}
	return containsWord(command, baseName)
}

// invalidateUntimedEntry keeps a past run of edge by Ninja from explaining later changes. An edge without an output file is out of date anyway.
func (s *scan) invalidateUntimedEntry(edge *ninja.Edge, firstOutput fileStatus) error {
	if firstOutput.exists() || s.edges[edge.Index].history.firstEntry.CommandHash == 0 {
		return nil
	}
	return s.logs.invalidateEntries(edge)
}
