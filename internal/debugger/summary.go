package debugger

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"allstop/internal/pb"
	"allstop/internal/safetext"
)

// Describe explains in one line why the build stopped, and what did not stop. It reads only the
// encoded snapshot, so it is cheap enough for the path to the stopped event.
func (s *Stop) Describe() string {
	parts := []string{s.describeCause()}
	if hitCount := s.CountHits(); hitCount > 1 {
		parts = append(parts, FormatCount(hitCount, "thread")+" hit")
	}
	if s.snapshot.StepCancelled {
		parts = append(parts, "the step was cancelled")
	}
	if !s.snapshot.Complete {
		parts = append(parts, s.DescribeUnstoppedThreads())
	}
	return strings.Join(parts, "; ")
}

// GetPrimaryHit returns the hit that explains the stop, or nil for a pause: the focused thread's,
// else the first, as when a step ends its thread.
func (s *Stop) GetPrimaryHit() *pb.Hit {
	if hit := s.GetHit(s.snapshot.FocusThread); hit != nil {
		return hit
	}
	return getElement(s.snapshot.Hits, 0)
}

func (s *Stop) describeCause() string {
	switch hit := s.GetPrimaryHit(); hit.GetReason() {
	case pb.HitReason_HIT_REASON_BREAKPOINT:
		return "Paused on breakpoint"
	case pb.HitReason_HIT_REASON_BUILTIN:
		return "Paused on breakpoint()"
	case pb.HitReason_HIT_REASON_ENTRY:
		return "Paused on entry"
	case pb.HitReason_HIT_REASON_FAILURE:
		return "Paused on failure"
	case pb.HitReason_HIT_REASON_STEP:
		return "Paused on step"
	case pb.HitReason_HIT_REASON_STEP_ENDED:
		return fmt.Sprintf("Paused after thread %d ended", hit.Thread)
	}
	if s.snapshot.PausedBy != "" {
		return "Paused by " + safetext.EscapeLine(s.snapshot.PausedBy)
	}
	return "Paused"
}

// DescribeUnstoppedThreads counts the threads that are not stopped, by state and with their nodes:
// "13 threads unreachable (node-5)". It is empty for a complete stop.
func (s *Stop) DescribeUnstoppedThreads() string {
	threadCounts := map[pb.ThreadState]int{}
	nodes := map[pb.ThreadState]map[string]bool{}
	for _, thread := range s.snapshot.Threads {
		if thread.State == pb.ThreadState_THREAD_STATE_STOPPED {
			continue
		}
		if threadCounts[thread.State]++; nodes[thread.State] == nil {
			nodes[thread.State] = map[string]bool{}
		}
		nodes[thread.State][getElement(s.snapshot.Nodes, thread.Node).GetName()] = true
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(threadCounts)) {
		nodeNames := joinSample(slices.Sorted(maps.Keys(nodes[state])), sampleSize, safetext.EscapeLine)
		parts = append(parts, fmt.Sprintf("%s %s (%s)", FormatCount(threadCounts[state], "thread"), FormatState(state), nodeNames))
	}
	return strings.Join(parts, ", ")
}

// describePosition returns a thread's status with its innermost frame: "receive in main at build.star:9".
func describePosition(thread *Thread) string {
	if len(thread.Frames) == 0 {
		return formatStatus(thread)
	}
	return formatStatus(thread) + " in " + safetext.EscapeLine(thread.Frames[0].String())
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return safetext.EscapeLine(strings.Join(pairs, " "))
}
