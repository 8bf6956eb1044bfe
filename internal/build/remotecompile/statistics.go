package remotecompile

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
	"allstop/internal/threads/trace"
)

// Summary describes the edges of a build on the pool.
type Summary struct {
	Counts
	// LocalPrograms has the programs of the commands that could not run on the pool, the one with the longest time first.
	LocalPrograms []LocalProgram
	// Unmapped sums up the compilations whose results other checkouts could use with --map-paths.
	Unmapped EdgeTotal
	// CriticalPath is the chain of edges whose commands ran longest.
	CriticalPath []trace.Command
}

// Counts divides the edges that have run.
type Counts struct{ Remote, Cached, Local int }

// EdgeTotal is a number of edges, and the time of their commands.
type EdgeTotal struct {
	EdgeCount int
	Duration  time.Duration
}

// LocalProgram sums up the local commands of one program.
type LocalProgram struct {
	Name string
	EdgeTotal
	// Patterns would move those commands to the pool. If it is empty, Reason is why the first could not run there.
	Patterns []string
	Reason   string
}

// statistics is safe for concurrent use.
type statistics struct {
	mutex    sync.Mutex
	counts   Counts
	unmapped EdgeTotal
	programs map[string]*LocalProgram
	commands map[*ninja.Edge]trace.Command
}

func newStatistics() *statistics {
	return &statistics{programs: map[string]*LocalProgram{}, commands: map[*ninja.Edge]trace.Command{}}
}

func (s *statistics) getCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts
}

func (s *statistics) addResult(r *jobRun, result *ninjabuild.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	command := trace.Command{ThreadName: r.job.Edge.GetName(), Node: r.node, CommandLine: r.job.Edge.Rule.Name, IsCached: result.IsCached}
	if !result.IsCached {
		command.RunDuration = result.Duration
	}
	command.WaitDuration = max(r.endTime-r.startTime-command.RunDuration, 0)
	s.commands[r.job.Edge] = command
	switch {
	case result.IsCached:
		s.counts.Cached++
	case result.IsRemote:
		if s.counts.Remote++; r.needsPrefixMap {
			s.unmapped = EdgeTotal{s.unmapped.EdgeCount + 1, s.unmapped.Duration + result.Duration}
		}
	default:
		s.counts.Local++
	}
	if result.IsRemote || result.ExitCode != 0 || r.isLocalByChoice || r.job.UsesConsole {
		return
	}
	program := s.programs[r.command.Program]
	if program == nil {
		program = &LocalProgram{Name: r.command.Program, Reason: r.localReason}
		s.programs[program.Name] = program
	}
	program.EdgeCount, program.Duration = program.EdgeCount+1, program.Duration+result.Duration
	for _, pattern := range r.command.MissingPatterns {
		if !slices.Contains(program.Patterns, pattern) {
			program.Patterns = append(program.Patterns, pattern)
		}
	}
}

func (s *statistics) summarizePlan(plan *ninjabuild.Plan) Summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := Summary{Counts: s.counts, Unmapped: s.unmapped, CriticalPath: s.findCriticalPath(plan)}
	for program := range maps.Values(s.programs) {
		summary.LocalPrograms = append(summary.LocalPrograms, *program)
	}
	slices.SortFunc(summary.LocalPrograms, func(a, b LocalProgram) int {
		return cmp.Or(cmp.Compare(b.Duration, a.Duration), strings.Compare(a.Name, b.Name))
	})
	return summary
}

func (s *statistics) findCriticalPath(plan *ninjabuild.Plan) (commands []trace.Command) {
	type chain struct {
		edge        *ninja.Edge
		duration    time.Duration
		predecessor *chain
	}
	chains, longest := make(map[*ninjabuild.PlannedEdge]*chain, len(plan.Edges)), &chain{}
	for _, edge := range plan.Edges {
		extended := &chain{edge: edge.Edge}
		for _, producer := range edge.Producers {
			if candidate := chains[producer]; candidate != nil && candidate.duration > extended.duration {
				extended.duration, extended.predecessor = candidate.duration, candidate
			}
		}
		extended.duration += s.commands[edge.Edge].RunDuration
		if chains[edge] = extended; extended.duration > longest.duration {
			longest = extended
		}
	}
	for ; longest != nil; longest = longest.predecessor {
		if command, hasRun := s.commands[longest.edge]; hasRun {
			commands = append(commands, command)
		}
	}
	slices.Reverse(commands)
	return commands
}
