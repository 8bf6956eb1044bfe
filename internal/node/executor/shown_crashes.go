package executor

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// A run of a command can be lost between the stop at its crash and its result. Invariant: a later run of that command gives
// its own result only if it repeats every crash that a debugger has shown. journal/shown-crashes.md has the reasons.

// ShownCrashes compares the crashes of a job's present run with those of earlier ones. It is safe for concurrent use.
type ShownCrashes struct {
	mutex sync.Mutex
	// shown is as pb.ThreadImage.ShownCrashes.
	shown []*pb.NativeCrash
	// counts has the number of crashes in the present run, by their cause.
	counts map[string]uint32
}

// AddCrashes takes crashes that debuggers have shown, which must not change afterwards.
func (s *ShownCrashes) AddCrashes(crashes ...*pb.NativeCrash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, crash := range crashes {
		s.shown = shard.MergeCrash(s.shown, crash)
	}
}

// CountCrash returns pb.NativeCrash.Count for a crash of the present run.
func (s *ShownCrashes) CountCrash(cause string) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[cause]++
	return s.counts[cause]
}

// IsEmpty reports whether no debugger has shown a crash of the job's command.
func (s *ShownCrashes) IsEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.shown) == 0
}

func (s *ShownCrashes) beginRun() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts = map[string]uint32{}
}

// listIdentities returns the lines of pb.NativeCrash.Cause. Two crashes are the same if they share one, so
// a program can get another name in each run, or be compiled anew under its name.
func listIdentities(cause string) []string { return strings.Split(cause, "\n") }

// replaceResult gives result the first crash that the present run has not repeated. It returns that crash, or nil.
func (s *ShownCrashes) replaceResult(result *pb.CommandResult) *pb.NativeCrash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := map[string]uint32{}
	for cause, count := range s.counts {
		for _, identity := range listIdentities(cause) {
			counts[identity] += count
		}
	}
	index := slices.IndexFunc(s.shown, func(crash *pb.NativeCrash) bool {
		return !slices.ContainsFunc(listIdentities(crash.Cause), func(identity string) bool { return counts[identity] >= crash.Count })
	})
	if index < 0 {
		return nil
	}
	crash := s.shown[index]
	result.ExitCode, result.TimedOut, result.OutOfMemory, result.Stdout = max(crash.ExitCode, 1), false, false, nil
	result.Stderr = fmt.Appendf(nil, "%s\nallstop: a debugger stopped at this crash on %s. That run was lost, and the next one did not repeat the crash.\n", crash.Text, crash.Node)
	return crash
}
