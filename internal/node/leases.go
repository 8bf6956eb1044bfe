package node

import (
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
	placements []placement
	nextSize   uint32
	// request is the outstanding one, or nil.
	request *pb.LeaseRequest
	waiters []*thread
	// refused is the last answer that had a refusal, or nil.
	refused *pb.Lease
}

type placement struct {
	threadID, shard uint32
	// err is the reason why the thread cannot be placed.
	err string
}

// takePlacement waits for a thread id and a shard that matches selector, or for the coordinator's refusal of more threads.
// hasAnswer is false if t is interrupted.
func (t *thread) takePlacement(selector map[string]string) (next placement, refusal string, hasAnswer bool) {
	b := t.build
	key := shard.FormatLabels(selector)
	l := b.leases[key]
	if l == nil {
		l = &lease{nextSize: firstLeaseSize}
		b.leases[key] = l
	}
	previouslyRefused := l.refused
	isAnswered := func() bool {
		if len(l.placements) > 0 || l.refused != previouslyRefused {
			return true
		}
		l.waiters = append(l.waiters, t)
		b.requestLease(l, selector)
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
func (t *thread) placeChild(request *pb.SpawnRequest, call *pb.CallRecord) bool {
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
	info := &pb.ThreadInfo{Id: next.threadID, Shard: next.shard, Name: request.Name, Parent: t.getID()}
	if frames := t.interpreter.AppendFrames(t.frames); len(frames) > 0 {
		info.SpawnFunction, info.SpawnLine = frames[0], frames[1]
	}
	call.Child = &pb.ThreadImage{Info: info, StartError: next.err, EntryStepId: t.passStepToChild()}
	call.Outcome = &pb.Outcome{Thread: shard.GetAddress(call.Child)}
	return true
}

func (b *build) requestLease(l *lease, selector map[string]string) {
	if l.request == nil {
		b.lastRequestID++
		l.request = &pb.LeaseRequest{Id: b.lastRequestID, Selector: selector, Count: l.nextSize}
		l.nextSize = min(l.nextSize*leaseGrowth, maxLeaseSize)
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: l.request}})
	}
}

func (b *build) applyLease(granted *pb.Lease) {
	for _, l := range b.leases {
		if l.request.GetId() != granted.Id {
			continue
		}
		l.request = nil
		if granted.Refusal != "" {
			l.refused = granted
		}
		if granted.Error != "" {
			l.placements = append(l.placements, placement{threadID: granted.FirstThreadId, err: granted.Error})
		}
		for index, shardID := range granted.Shards {
			l.placements = append(l.placements, placement{threadID: granted.FirstThreadId + uint32(index), shard: shardID})
		}
		waiters := l.waiters
		l.waiters = nil
		for _, t := range waiters {
			t.wakeIfRunnable()
		}
	}
}
