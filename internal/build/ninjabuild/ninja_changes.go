package ninjabuild

import (
	"slices"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// Only .ninja_log says whether an edge that Ninja itself has run may have altered an output.

// isChangedByNinja reports whether .ninja_log has an edge that may change the output name of producer, and that Ninja may have run since
// that got its status. A newer log alone proves nothing, because CMake and Meson also rewrite it.
func (s *scan) isChangedByNinja(producer *ninja.Edge, name string, status fileStatus) bool {
	changeTime := s.files.findChangeTime(name, status)
	if s.hasBegun || changeTime > s.logs.buildFile.status.time {
		return false
	}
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
		// Nothing distinguishes the user's change from that of edge, which may use a glob. A rebuild would destroy the latter.
		return changeTime > s.state.file.status.time && s.mayChangeOutput(edge, producer, name)
	})
}

// invalidateUntimedEntry keeps a past run of edge by Ninja from explaining later changes. An edge without an output file is out of date anyway.
func (s *scan) invalidateUntimedEntry(edge *ninja.Edge, firstOutput fileStatus) error {
	if firstOutput.exists() || s.edges[edge.Index].history.firstEntry.CommandHash == 0 {
		return nil
	}
	return s.logs.invalidateEntries(edge)
}
