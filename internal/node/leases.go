package node

import (
	"allstop/internal/ids"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// A node asks for few placements first, so that a small build stays on few nodes, and for more
// each time, so that a large one needs few round trips.
const (
	firstLeaseSize = 4
	leaseGrowth    = 8
	maxLeaseSize   = 4096
)

// lease holds the thread ids and shards that the coordinator has granted for one label selector.
type lease struct {
	link       *coordinatorLink
	selector   map[string]string
	placements []placement
	nextSize   uint32
	// isRequested is set while a request is outstanding, which waiters wait for.
	isRequested bool
	waiters     waitList
	// refused is the last answer that had a refusal, or nil.
	refused *pb.Lease
}

type placement struct {
	thread ids.Thread
	shard  ids.Shard
	// err is the reason why the thread cannot be placed.
	err string
}

// takePlacement waits for a thread id and a shard that matches selector, or for the coordinator's refusal of more threads.
// hasAnswer is false if t is interrupted.
func (t *threadRun) takePlacement(selector map[string]string) (next placement, refusal string, hasAnswer bool) {
	b := t.build
	key := shard.FormatLabels(selector)
	l := b.leases[key]
	if l == nil {
		l = &lease{link: b.link, selector: selector, nextSize: firstLeaseSize}
		b.leases[key] = l
	}
	previouslyRefused := l.refused
	isAnswered := func() bool {
		if len(l.placements) > 0 || l.refused != previouslyRefused {
			return true
		}
		l.waiters = append(l.waiters, t.thread)
		l.requestPlacements()
		return false
	}
	if !t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: isAnswered}) {
		return next, "", false
	}
	if len(l.placements) == 0 {
		return next, l.refused.Refusal, true
	}
	next, l.placements = l.placements[0], l.placements[1:]
	return next, "", true
}

// placeChild gives a new thread its id and shard, or fails the call if the coordinator refuses more threads.
func (t *threadRun) placeChild(request *pb.SpawnRequest, call *pb.CallRecord) bool {
	next, refusal, hasAnswer := t.takePlacement(request.Labels)
	if !hasAnswer {
		return false
	}
	if refusal != "" {
		call.Outcome = &pb.Outcome{Error: refusal}
		return true
	}
	if next.err != "" {
		next.shard = t.host.id
	}
	info := &pb.ThreadInfo{Id: uint32(next.thread), Shard: uint32(next.shard), Name: request.Name, Parent: t.image.Info.Id}
	if frames := t.interpreter.AppendFrames(t.frames); len(frames) > 0 {
		info.SpawnFunction, info.SpawnLine = frames[0], frames[1]
	}
	call.Child = &pb.ThreadImage{Info: info, StartError: next.err, EntryStepId: t.passStepToChild()}
	call.Outcome = &pb.Outcome{Thread: shard.GetAddress(call.Child)}
	return true
}

func (l *lease) requestPlacements() {
	if !l.isRequested {
		request := &pb.LeaseRequest{Selector: l.selector, Count: l.nextSize}
		l.isRequested, l.nextSize = true, min(l.nextSize*leaseGrowth, maxLeaseSize)
		l.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: request}}, &request.Id, l.handleResponse)
	}
}

func (l *lease) handleResponse(frame *pb.ControllerFrame) {
	granted := frame.GetLease()
	firstThread := ids.Thread(granted.FirstThreadId)
	l.isRequested = false
	if granted.Refusal != "" {
		l.refused = granted
	}
	if granted.Error != "" {
		l.placements = append(l.placements, placement{thread: firstThread, err: granted.Error})
	}
	for index, shardID := range granted.Shards {
		l.placements = append(l.placements, placement{thread: firstThread + ids.Thread(index), shard: ids.Shard(shardID)})
	}
	l.waiters.wakeThreads()
}
