package ninjabuild

import (
	"os"
	"slices"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// The writer of format version 2 could log an edge as up to date although its output was partial or stale. Its migration
// makes the edges that may be affected run once more. It leaves other local commands alone, because a second run of one that
// unpacks or patches sources can fail or destroy edits.

// markStateV2 creates the state of a directory in which the writer of version 2 has finished no edge. It has left a lock, and no holder.
func (b *build) markStateV2() error {
	if b.files.statFile(lockName).size == 0 || b.files.statFile(holderName).exists() || b.files.statFile(stateName).exists() {
		return nil
	}
	return os.WriteFile(b.files.resolvePath(stateName), []byte(stateHeaderV2), 0o666)
}

// migrateStateV2 keeps the runs, for their durations and their watched paths. The state is replaced last, so an interrupted migration is repeated.
func (b *build) migrateStateV2() error {
	if b.files.isStateReadOnly && !b.IsDryRun {
		// Each build would repeat the migration.
		return nil
	}
	s := &scan{build: b, edges: make([]edgeState, len(b.graph.Edges))}
	// The log may have edges of other manifests. The outputs of an edge share their CommandHash.
	isSuspect, hasEditedSource := map[uint64]bool{}, map[uint64]bool{}
	for output, entry := range b.logs.build.Entries {
		isNewer := b.isNewerThanEntry(output, entry)
		if isNewer && !b.files.containsPath(output) {
			hasEditedSource[entry.CommandHash] = true
		} else if isNewer && !s.isChangedByLoggedEdge(output) || b.logs.deps.FindRecord(output) != nil || b.state.hasSuspectRunV2(output, entry) {
			isSuspect[entry.CommandHash] = true
		}
	}
	for output, entry := range b.logs.build.Entries {
		if isSuspect[entry.CommandHash] && !hasEditedSource[entry.CommandHash] {
			entry.CommandHash = 0
			b.logs.build.Entries[output] = entry
		}
	}
	if b.state.hasVersion2 = false; len(b.logs.build.Entries) > 0 {
		if err := b.logs.buildFile.replaceContent(b.logs.build.EncodeLog()); err != nil {
			return err
		}
	}
	return b.state.rewriteState(b.logs.build)
}

// isNewerThanEntry reports whether output was written after the run of entry, as by the command of a killed build.
func (b *build) isNewerThanEntry(output string, entry ninja.LogEntry) bool {
	endTime := entry.TimeNs
	if b.logs.build.Version > ninja.OldestLogVersion {
		// These versions log the start of the command.
		endTime += getMaxDurationNs(entry)
	}
	status := b.files.statLink(output)
	return status.kind == kindRegular && status.time > endTime
}

func getMaxDurationNs(entry ninja.LogEntry) int64 {
	return int64(time.Duration(entry.EndMs-entry.StartMs)*time.Millisecond + filestamp.FineResolution)
}

// isChangedByLoggedEdge reports whether output was written during the logged run of another edge that may change it, such as a patch step.
func (s *scan) isChangedByLoggedEdge(output string) bool {
	node, timeNs := s.graph.FindNode(output), s.files.statLink(output).time
	return node != nil && node.Producer != nil && slices.ContainsFunc(s.graph.Edges, func(edge *ninja.Edge) bool {
		// The logged time lies anywhere in the run.
		entry := s.logs.build.Entries[edge.GetName()]
		return max(timeNs-entry.TimeNs, entry.TimeNs-timeNs) <= getMaxDurationNs(entry) && s.mayChangeOutput(edge, node.Producer, output)
	})
}

// hasSuspectRunV2 reports whether the run of entry used the pool, or followed an edit during the run before, after which a second edit was ignored.
func (s *state) hasSuspectRunV2(output string, entry ninja.LogEntry) bool {
	run := s.runs[output]
	if run == nil || !matchesEntry(run, entry) {
		return false
	}
	// The migration of version 1 sets IsObserved and no InputTimeNs for every edge, and logs its own time.
	isMigrated := run.InputTimeNs == 0 && run.StartMs == 0 && run.LogTimeNs > run.OutputTimeNs
	return !isMigrated && (run.IsObserved || run.InputTimeNs == 0)
}
