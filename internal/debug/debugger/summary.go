package debugger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
)

// DescribeStop explains in one line why the build stopped, and what did not stop. It reads only the
// encoded snapshot, so it is cheap enough for the path to the stopped event.
func (s *Stop) DescribeStop() string {
	parts := []string{s.describeCause()}
	switch hitCount, omittedCount := s.CountHits(), int(s.snapshot.OmittedFailureCount); {
	case omittedCount > 0:
		parts = append(parts, fmt.Sprintf("%s failed, of which %s are listed", FormatCount(hitCount+omittedCount, "thread"), FormatNumber(hitCount)))
	case hitCount > 1:
		parts = append(parts, FormatCount(hitCount, "thread")+" "+s.getHitVerb())
	}
	if nativeCount, commandCount := s.countNativeHits(); nativeCount > commandCount {
		parts = append(parts, FormatCount(nativeCount, "native thread")+" hit")
	}
	if s.snapshot.StepCancelled {
		parts = append(parts, "the step was cancelled")
	}
	if !s.snapshot.Complete {
		parts = append(parts, s.DescribeUnstoppedThreads())
	}
	if nodes := s.snapshot.UnlistedNodes; len(nodes) > 0 {
		parts = append(parts, "the threads of "+FormatCount(len(nodes), "node")+" are not known yet")
	}
	return strings.Join(parts, "; ")
}

// FormatLabel is Describe for a label of about 25 characters: "Paused: 53 hit, 13 lost".
func (s *Stop) FormatLabel() string {
	var parts []string
	if hitCount := s.CountHits() + int(s.snapshot.OmittedFailureCount); hitCount > 1 {
		parts = append(parts, fmt.Sprintf("%d %s", hitCount, s.getHitVerb()))
	}
	if s.snapshot.StepCancelled {
		parts = append(parts, "step cancelled")
	}
	for _, group := range s.groupUnstoppedThreads() {
		parts = append(parts, fmt.Sprintf("%d %s", group.threadCount, FormatState(group.state)))
	}
	if len(parts) == 0 {
		return s.describeCause()
	}
	if s.isFailureCut() {
		return "Ended: " + strings.Join(parts, ", ")
	}
	return "Paused: " + strings.Join(parts, ", ")
}

// GetPrimaryHit returns the hit that explains the stop, or nil for a pause: the focused thread's,
// else the first, as when a step ends its thread.
func (s *Stop) GetPrimaryHit() *pb.Hit {
	if hit := s.GetHit(s.snapshot.FocusThread); hit != nil {
		return hit
	}
	return getElement(s.snapshot.Hits, 0)
}

// isFailureCut is false for the dump of a live stop.
func (s *Stop) isFailureCut() bool { return s.IsPostMortem() && s.snapshot.Epoch == 0 }

func (s *Stop) getHitVerb() string {
	if s.isFailureCut() {
		return "failed"
	}
	return "hit"
}

func (s *Stop) describeCause() string {
	if s.IsInPast(s.snapshot.FocusThread) {
		return "Paused in the past"
	}
	if s.isFailureCut() {
		if s.dump.Content.Status.GetState() == pb.BuildState_BUILD_STATE_CANCELLED {
			return "The build was cancelled"
		} else if s.dump.Content.Status.GetState() == pb.BuildState_BUILD_STATE_SUCCEEDED {
			return "The build has succeeded, after a command had failed"
		}
		return "The build has failed"
	}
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

// unstoppedGroup is the threads in one state other than stopped.
type unstoppedGroup struct {
	state       pb.ThreadState
	threadCount int
	// nodes holds indexes into Snapshot.Nodes.
	nodes map[uint32]bool
}

func (s *Stop) groupUnstoppedThreads() []*unstoppedGroup {
	groups := map[pb.ThreadState]*unstoppedGroup{}
	for _, thread := range s.snapshot.Threads {
		if thread.State == pb.ThreadState_THREAD_STATE_STOPPED {
			continue
		}
		group := groups[thread.State]
		if group == nil {
			group = &unstoppedGroup{state: thread.State, nodes: map[uint32]bool{}}
			groups[thread.State] = group
		}
		group.threadCount++
		group.nodes[thread.Node] = true
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b *unstoppedGroup) int { return cmp.Compare(a.state, b.state) })
}

// DescribeUnstoppedThreads counts the threads that are not stopped, by state and with their nodes:
// "13 threads unreachable (node-5)". It is empty for a complete stop.
func (s *Stop) DescribeUnstoppedThreads() string {
	var parts []string
	for _, group := range s.groupUnstoppedThreads() {
		var nodeNames []string
		for index := range group.nodes {
			node := getElement(s.snapshot.Nodes, index)
			name := string(node.GetName())
			// A lost thread on a node that has confirmed the stop was assigned to it for recovery.
			if group.state == pb.ThreadState_THREAD_STATE_LOST && node.GetState() == pb.ThreadState_THREAD_STATE_STOPPED {
				name = "recovering on " + name
			}
			nodeNames = append(nodeNames, cmp.Or(name, "waiting for a node"))
		}
		slices.Sort(nodeNames)
		nodeList := joinSample(slices.Compact(nodeNames), sampleSize, safetext.EscapeLine)
		parts = append(parts, fmt.Sprintf("%s %s (%s)", FormatCount(group.threadCount, "thread"), FormatState(group.state), nodeList))
	}
	if len(parts) == 0 && !s.snapshot.Complete {
		return "a node that has not stopped may have threads that are not listed"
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
	return safetext.EscapeLine(strings.Join(keyvalue.FormatEntries(labels), " "))
}
