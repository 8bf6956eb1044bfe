package ninjabuild

import (
	"slices"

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
		if !s.isLastRunByNinja(edge) {
			return false
		}
		if s.hasLoggedTime(edge) {
			return changeTime <= s.findLastInterval(edge).endTime && s.mayChangeOutput(edge, producer, name)
		}
		// Nothing distinguishes the user's change from that of edge, which may use a glob. A rebuild would destroy the latter.
		return changeTime > s.state.file.status.time && s.mayChangeOutput(edge, producer, name)
	})
}

// acceptUnreviewedChanges begins a scan. It covers all edges, because the next write of the state ends the evidence.
func (s *scan) acceptUnreviewedChanges() {
	(&attribution{scan: s}).acceptPathChanges(s.listUnreviewedCommands())
	// neededEdges lacks the discovered inputs so far.
	if s.neededEdges = nil; len(s.acceptedRuns) > 0 {
		s.examineVersions()
	}
}

// invalidateUntimedEntry keeps a past run of edge by Ninja from explaining later changes. An edge without an output file is out of date anyway.
func (s *scan) invalidateUntimedEntry(edge *ninja.Edge, firstOutput fileStatus) error {
	if firstOutput.exists() || s.edges[edge.Index].history.firstEntry.CommandHash == 0 {
		return nil
	}
	return s.logs.invalidateEntries(edge)
}
