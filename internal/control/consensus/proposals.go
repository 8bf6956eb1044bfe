package consensus

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

const (
	// maxBatchSize is the size past which a batch takes no further command.
	maxBatchSize = 1 << 20
	// proposalRetryTicks is the time after which a batch is assumed lost on its way to the leader.
	proposalRetryTicks = 20
)

type proposal struct {
	ctx     context.Context
	command []byte
	done    chan<- outcome
}

// proposalQueue keeps one batch in flight, and repeats it until it is applied. The next batch takes
// all that arrived meanwhile. Ids rise, so a delayed copy of a batch can never follow a later one.
type proposalQueue struct {
	waiting  []proposal
	inFlight []proposal
	// id belongs to the batch in flight, or else to the last one.
	id *pb.RaftBatchID
	// sentTerm and sentTick record when the batch in flight was last sent. sentTerm is 0 if it never was.
	sentTerm, sentTick uint64
}

// ProposeCommand returns the state machine's result once this member has applied command. It waits through
// elections and partitions. If ctx ends first, the command is applied either before this member's
// later commands or never.
func (n *Node) ProposeCommand(ctx context.Context, command []byte) (any, error) {
	return n.callAction(ctx, func(done chan<- outcome) {
		n.proposals.waiting = append(n.proposals.waiting, proposal{ctx: ctx, command: command, done: done})
	})
}

// sendProposals starts the next batch, or repeats the one in flight if it may have been lost.
func (n *Node) sendProposals() {
	queue, status := &n.proposals, n.raft.BasicStatus()
	if status.Lead == raft.None {
		return
	}
	if len(queue.inFlight) == 0 {
		queue.startBatch(status.GetTerm())
	}
	if len(queue.inFlight) == 0 || queue.sentTerm == status.GetTerm() && n.tickCount-queue.sentTick < proposalRetryTicks {
		return
	}
	batch := &pb.RaftBatch{Member: n.config.Name, Id: queue.id}
	for _, proposal := range queue.inFlight {
		batch.Commands = append(batch.Commands, proposal.command)
	}
	queue.sentTerm, queue.sentTick = status.GetTerm(), n.tickCount
	if data, err := proto.Marshal(batch); err == nil {
		_ = n.raft.Propose(data) // A dropped batch is repeated like a lost one.
	}
}

func (q *proposalQueue) startBatch(term uint64) {
	q.dropCancelled()
	if len(q.waiting) == 0 {
		return
	}
	count := 0
	for size := 0; count < len(q.waiting) && size < maxBatchSize; count++ {
		size += len(q.waiting[count].command)
	}
	q.inFlight = slices.Clone(q.waiting[:count])
	q.waiting = slices.Delete(q.waiting, 0, count)
	q.id = &pb.RaftBatchID{FirstTerm: cmp.Or(q.id.GetFirstTerm(), term), Sequence: q.id.GetSequence() + 1}
	q.sentTerm = 0
}

// completeBatch answers the batch in flight if id is its id.
func (q *proposalQueue) completeBatch(id *pb.RaftBatchID, getOutcome func(index int) outcome) {
	if compareBatchIDs(id, q.id) != 0 {
		return
	}
	for index, proposal := range q.inFlight {
		proposal.done <- getOutcome(index)
	}
	q.inFlight = nil
}

// dropCancelled bounds the queue by the number of callers that still wait.
func (q *proposalQueue) dropCancelled() {
	q.waiting = slices.DeleteFunc(q.waiting, func(p proposal) bool { return p.ctx.Err() != nil })
}

func compareBatchIDs(first, second *pb.RaftBatchID) int {
	return cmp.Or(cmp.Compare(first.GetFirstTerm(), second.GetFirstTerm()), cmp.Compare(first.GetSequence(), second.GetSequence()))
}
