package snapshot

import (
	"cmp"
	"slices"

	"allstop/internal/base/pb"
)

// FailureCutVersion is the version of pb.FailureCut and of the parts and recordings that it refers to.
const FailureCutVersion = 1

// PlaceRecordedThread lists the thread of recording in snapshot, stopped in its code with the stack frames, and returns its
// element. That replaces any element with its id. The slices of snapshot change, but not their earlier elements.
func PlaceRecordedThread(snapshot *pb.Snapshot, recording *pb.ThreadRecording, frames []uint32) *pb.SnapshotThread {
	node := slices.IndexFunc(snapshot.Nodes, func(node *pb.SnapshotNode) bool { return node.Name == recording.Node })
	if node < 0 {
		node, snapshot.Nodes = len(snapshot.Nodes), append(snapshot.Nodes, &pb.SnapshotNode{Name: recording.Node, State: stateStopped})
	}
	stack := slices.IndexFunc(snapshot.Stacks, func(stack *pb.Stack) bool { return slices.Equal(stack.Frames, frames) })
	if stack < 0 {
		stack, snapshot.Stacks = len(snapshot.Stacks), append(snapshot.Stacks, &pb.Stack{Frames: frames})
	}
	thread := &pb.SnapshotThread{
		Info: recording.Info, Node: uint32(node), State: stateStopped, Activity: pb.Activity_ACTIVITY_CODE, Attempt: recording.Attempt, Stack: uint32(stack),
		IsLastCommandOnClient: recording.IsLastCommandOnClient,
	}
	index, isListed := slices.BinarySearchFunc(snapshot.Threads, recording.Info.GetId(), func(listed *pb.SnapshotThread, id uint32) int {
		return cmp.Compare(listed.Info.GetId(), id)
	})
	if isListed {
		thread.PendingCount, snapshot.Threads[index] = snapshot.Threads[index].PendingCount, thread
	} else {
		snapshot.Threads = slices.Insert(snapshot.Threads, index, thread)
	}
	return thread
}
