package debugger

import (
	"cmp"
	"slices"

	"allstop/internal/pb"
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
		return FormatActivity(thread.Activity)
	}
	return FormatState(thread.State)
}

// MergeStacks groups threads of one Stop, the largest group first.
func MergeStacks(threads []*Thread) []*StackGroup {
	type groupKey struct {
		state      pb.ThreadState
		activity   pb.Activity
		stackIndex uint32
	}
	var groups []*StackGroup
	groupsByKey := map[groupKey]*StackGroup{}
	for _, thread := range threads {
		key := groupKey{state: thread.State}
		if thread.IsStopped() {
			key.activity, key.stackIndex = thread.Activity, thread.stackIndex
		}
		group := groupsByKey[key]
		if group == nil {
			group = &StackGroup{State: key.state, Activity: key.activity, Frames: thread.Frames}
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
