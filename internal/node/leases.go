package node

import (
	"cmp"
	"errors"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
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
	// unused is what remains of the coordinator's last answer.
	unused   *pb.Lease
	nextSize uint32
	// isRequested is set while a request is outstanding, which waiters wait for.
	isRequested bool
	waiters     scheduler.WaitList
}

// hasPlacement is also true for the id of a thread that no node can run, and that fails with unused.Error.
func (l *lease) hasPlacement() bool {
	return len(l.unused.GetShards()) > 0 || l.unused.GetError() != ""
}

func (l *lease) requestPlacements(link *coordinatorLink, selector map[string]string) {
	request := &pb.LeaseRequest{Selector: selector, Count: l.nextSize}
	l.isRequested, l.nextSize = true, min(l.nextSize*leaseGrowth, maxLeaseSize)
	link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: request}}, &request.Id, func(frame *pb.ControllerFrame) {
		l.unused, l.isRequested = frame.GetLease(), false
		l.waiters.RetryTasks()
	})
}

// takePlacement waits for a thread id and a shard that matches selector. It fails if the coordinator refuses more threads.
func (t *threadRun) takePlacement(selector map[string]string) (*pb.ThreadImage, error) {
	b, key := t.build, shard.FormatLabels(selector)
	l := b.leases[key]
	if l == nil {
		l = &lease{nextSize: firstLeaseSize}
		b.leases[key] = l
	}
	if len(selector) > 0 && l.unused != nil && !slices.ContainsFunc(b.node.agent.ListNodes(), func(node *pb.NodeStatus) bool { return shard.MatchNode(node.Record, selector) }) {
		// The last such node has been removed since the lease, so the coordinator decides again whether the thread waits or fails.
		l.unused.Shards, l.nextSize = nil, firstLeaseSize
	}
	earlierAnswer := l.unused
	err := t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{waiters: &l.waiters, isMet: func() bool {
		l.discardRetiredPlacements(b.shards.table)
		isAnswered := l.hasPlacement() || l.unused != earlierAnswer && l.unused.Refusal != ""
		if !isAnswered && !l.isRequested {
			l.requestPlacements(b.link, selector)
		}
		return isAnswered
	}})
	if err != nil || !l.hasPlacement() {
		return nil, cmp.Or(err, errors.New(l.unused.GetRefusal()))
	}
	placement := &pb.ThreadImage{Info: &pb.ThreadInfo{Id: l.unused.FirstThreadId, Shard: uint32(t.host.id)}}
	if l.unused.FirstThreadId++; l.unused.Error != "" {
		placement.StartError, l.unused.Error = l.unused.Error, ""
	} else {
		placement.Info.Shard, l.unused.Shards = l.unused.Shards[0], l.unused.Shards[1:]
	}
	return placement, nil
}

// placeChild gives a new thread its id and shard.
func (t *threadRun) placeChild(request *pb.SpawnRequest, call *pb.CallRecord) error {
	child, err := t.takePlacement(request.Labels)
	if err != nil {
		return err
	}
	child.Info.Name, child.Info.Parent, child.EntryStepId = request.Name, t.image.Info.Id, t.passStepToChild()
	if frames := t.interpreter.AppendFrames(t.frames); len(frames) > 0 {
		child.Info.SpawnFunction, child.Info.SpawnLine = frames[0], frames[1]
	}
	call.Child, call.Outcome = child, &pb.Outcome{Thread: shard.GetAddress(child)}
	return nil
}
