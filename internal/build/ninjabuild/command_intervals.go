package ninjabuild

import (
	"math"
	"path"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// commandInterval bounds, in nanoseconds, when a command has run. Both times are 0 if that is unknown.
type commandInterval struct {
	// edge is nil for the commands that a killed build has not logged.
	edge               *ninja.Edge
	startTime, endTime int64
}

func (c commandInterval) containsTime(timeNs int64) bool {
	return c.startTime <= timeNs && timeNs <= c.endTime
}

func (t *task) getInterval() commandInterval {
	return commandInterval{t.Edge, t.run.job.StartTime.UnixNano(), t.run.endTime.UnixNano()}
}

// findLastInterval returns that of the last command of edge, which must not be running.
func (s *scan) findLastInterval(edge *ninja.Edge) commandInterval {
	state := &s.edges[edge.Index]
	switch run, entry := state.history.run, state.history.firstEntry; {
	case state.task != nil && state.task.run != nil && !state.task.run.endTime.IsZero():
		return state.task.getInterval()
	case run.GetEndTimeNs() != 0:
		return commandInterval{edge, run.InputTimeNs, run.EndTimeNs}
	case entry.TimeNs != 0:
		// The logged time is that of the start or of an output.
		duration := int64(time.Duration(entry.EndMs-entry.StartMs)*time.Millisecond + filestamp.FineResolution)
		return commandInterval{edge, entry.TimeNs - duration, entry.TimeNs + duration}
	}
	return commandInterval{edge: edge}
}

// isLastRunByNinja reports whether the valid entry of edge in .ninja_log is Ninja's.
func (s *scan) isLastRunByNinja(edge *ninja.Edge) bool {
	history := &s.edges[edge.Index].history
	return history.isLogged && history.run == nil && history.firstEntry.CommandHash != 0
}

// hasLoggedTime reports whether the entry of edge dates its command. The time is 0 without an output, and that of an input after restat in version 5.
func (s *scan) hasLoggedTime(edge *ninja.Edge) bool {
	return s.edges[edge.Index].history.firstEntry.TimeNs != 0 && (s.logs.build.Version > ninja.OldestLogVersion || !edge.IsRestat())
}

// listUnreviewedCommands returns the commands that may have run since the end of the last plan: those of Ninja, and those of a killed build.
func (s *scan) listUnreviewedCommands() (commands []commandInterval) {
	stateTime, logTime := s.state.file.status.time, s.logs.buildFile.status.time
	wasKilled := s.files.statFile(path.Join(s.graph.LogDirectory, clockName)).exists()
	if wasKilled {
		commands = append(commands, commandInterval{endTime: math.MaxInt64})
	}
	for _, edge := range s.graph.Edges {
		switch {
		case !s.isLastRunByNinja(edge):
			if wasKilled {
				commands = append(commands, s.findLastInterval(edge))
			}
		case logTime <= stateTime:
		case !s.hasLoggedTime(edge):
			commands = append(commands, commandInterval{edge, stateTime + 1, logTime})
		default:
			if command := s.findLastInterval(edge); command.endTime > stateTime {
				command.endTime = min(command.endTime, logTime)
				commands = append(commands, command)
			}
		}
	}
	return commands
}
