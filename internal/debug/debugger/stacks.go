package debugger

import (
	"cmp"
	"slices"

	"allstop/internal/base/pb"
)

// StackGroup is a set of threads with the same state, activity and stack.
type StackGroup struct {
	State    pb.ThreadState
	Activity pb.Activity
	// Frames are innermost first, and empty for threads that are queued or not stopped.
	Frames []Frame
	// Threads are in the order in which MergeStacks received them.
	Threads  []*Thread
	HitCount int
}

// FormatStatus returns the activity of stopped threads, and the state of others.
func (g *StackGroup) FormatStatus() string {
	return formatStatus(g.Threads[0])
}

func formatStatus(thread *Thread) string {
	if thread.IsStopped() {
		return thread.DescribeActivity()
	}
	return FormatState(thread.State)
}

// mergedStack is a stack as its group shows it.
type mergedStack struct {
	key    stackKey
	frames []Frame
	// target is that of the innermost frame, or nil.
	target *pb.Target
}

// stackKey has either the index of a stack, or the rule and parent of a pb.Target.
type stackKey struct{ index, rule, parent uint32 }

// newMergedStack replaces the innermost target of a Ninja build, which differs in every thread, with its rule.
func (s *Stop) newMergedStack(index int, frames []Frame) mergedStack {
	targetIndex := findTargetIndex(s.program, s.snapshot.Stacks[index].Frames)
	if targetIndex < 0 {
		return mergedStack{key: stackKey{index: uint32(index)}, frames: frames}
	}
	target := s.program.TargetMap.Targets[targetIndex]
	rule := getElement(s.program.TargetMap.Rules, target.Rule-1)
	ruleFrame := Frame{Function: "rule " + rule.GetName(), File: rule.GetFile(), Line: rule.GetLine()}
	return mergedStack{stackKey{rule: target.Rule, parent: target.Parent}, append([]Frame{ruleFrame}, frames[1:]...), target}
}

// MergeStacks groups threads of one Stop, the largest group first.
func MergeStacks(threads []*Thread) []*StackGroup {
	type groupKey struct {
		state        pb.ThreadState
		activity     pb.Activity
		stack        stackKey
		waitsForSlot bool
	}
	var groups []*StackGroup
	groupsByKey := map[groupKey]*StackGroup{}
	for _, thread := range threads {
		key := groupKey{state: thread.State}
		if thread.IsStopped() {
			key.activity, key.stack, key.waitsForSlot = thread.Activity, thread.merged.key, thread.WaitsForSlot
		}
		group := groupsByKey[key]
		if group == nil {
			group = &StackGroup{State: key.state, Activity: key.activity, Frames: thread.merged.frames}
			groupsByKey[key] = group
			groups = append(groups, group)
		}
		group.Threads = append(group.Threads, thread)
		if thread.Hit {
			group.HitCount++
		}
	}
	slices.SortStableFunc(groups, func(a, b *StackGroup) int { return cmp.Compare(len(b.Threads), len(a.Threads)) })
	return groups
}
