package ninjabuild

import (
	"time"

	"allstop/internal/language/ninja"
)

// ReadSourceTimes returns, for each edge of graph that log has, the modification time after which its last run may have missed
// a change of a source. buildDirectory is absolute.
func ReadSourceTimes(buildDirectory string, graph *ninja.Graph, log *ninja.BuildLog) map[*ninja.Edge]int64 {
	files, err := openDirectory(buildDirectory)
	if err != nil {
		return nil
	}
	defer files.file.Close()
	saved, _ := loadState(files) // An unreadable state has no runs.
	times := map[*ninja.Edge]int64{}
	for _, edge := range graph.Edges {
		entry, isLogged := log.Entries[edge.GetName()]
		switch run := saved.runs[edge.GetName()]; {
		case !isLogged:
		// An invalidated entry stands for the run before it.
		case run.GetInputTimeNs() != 0 && entry.StartMs == run.StartMs && entry.EndMs == run.EndMs &&
			(entry.CommandHash == 0 || entry.TimeNs == run.LogTimeNs || entry.TimeNs == run.OutputTimeNs):
			times[edge] = run.InputTimeNs
		case log.Version == ninja.OldestLogVersion:
			// Ninja 1.11 logs the time of the output.
			times[edge] = entry.TimeNs - int64(entry.EndMs-entry.StartMs)*int64(time.Millisecond)
		default:
			times[edge] = entry.TimeNs
		}
	}
	return times
}
