package node

import (
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
)

// minSavedTransferSize is the number of bytes that a move must save. Their
// transfer takes several times as long as the move of a thread.
const minSavedTransferSize = 8 << 20

// findInputHolder returns the node that has produced the most bytes of inputs, if that is at least
// minSavedTransferSize more than the node called self has. Otherwise it returns "".
func findInputHolder(inputs []*pb.ArtifactRef, self ids.Node) (holder ids.Node) {
	sizes := map[ids.Node]int64{}
	for _, input := range inputs {
		sizes[input.Node] += input.Size
	}
	largestSize := sizes[self] + minSavedTransferSize - 1
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if name != "" && sizes[name] > largestSize {
			holder, largestSize = name, sizes[name]
		}
	}
	return holder
}

// moveToInputs moves t to the node that holds most of the inputs of request, if that
// node has a free CPU slot. Its only error is errInterrupted.
func (t *threadRun) moveToInputs(request *pb.CommandRequest) error {
	b := t.build
	holder := findInputHolder(executor.ListInputArtifacts(request), b.node.record.Peer.Name)
	canMove := func() bool { return t.isMovable() && t.host.shard.CanMove(t.image) && b.stepper != t.thread }
	if holder == "" || !canMove() || !t.fitsEveryCandidate() {
		return nil
	}
	var answer *pb.Lease
	query := &pb.LeaseRequest{Selector: t.getSelector(), Node: holder}
	b.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: query}}, &query.Id, func(frame *pb.ControllerFrame) {
		answer = frame.GetLease()
		t.wakeIfRunnable()
	})
	if err := t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return answer != nil }}); err != nil || len(answer.Shards) == 0 || !canMove() {
		return err
	}
	t.move = &pb.MoveOrder{FromShard: uint32(t.host.id), ToShard: answer.Shards[0]}
	// This aborts the interpreter, as for any interruption.
	return t.passGate(pb.Activity_ACTIVITY_COMMAND)
}

// isMovable reports whether t may move to another shard, either now or once its log lines are saved.
func (t *thread) isMovable() bool {
	return t.host.shard.CanMoveAfterLogSave(t.image) && !t.isPinned && shard.GetHistorySize(t.image) <= maxMovableHistorySize
}
