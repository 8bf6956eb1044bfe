package coordinator

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// reservationTimeout is how long a slot and a thread count as taken after an order for them that has no answer. The slot's node keeps the real reservation.
const reservationTimeout = 200 * time.Millisecond

// moveRetryDelay is how long a node gets no order after one that it could not follow, although its status says that it can.
const moveRetryDelay = 200 * time.Millisecond

// maxCountedSlotCount bounds the slots of one node that count in a placement, whose time is proportional to them.
const maxCountedSlotCount = 4096

// slotTable is a build's view of the CPU slots of its nodes. It decides which waiting threads move where, and has no I/O.
//
// A node sends a pb.SlotStatus when a command of this build starts or ends. Its
// heartbeats also reflect the slots that other builds use.
type slotTable struct {
	nodes  map[ids.Node]*nodeSlots
	shards []shardSlots
	// isLowPriority is that of the build.
	isLowPriority bool
}

// countFreeSlots returns the number of slots that a build with that priority would get at once.
func countFreeSlots(free *pb.FreeSlots, isLowPriority bool) uint32 {
	count := min(free.GetCount(), maxCountedSlotCount)
	if isLowPriority {
		return count
	}
	return count + min(free.GetYieldableCount(), maxCountedSlotCount)
}

// nodeSlots is the last slot status of a node, adjusted for the moves that were ordered since.
type nodeSlots struct {
	// status is nil if the node takes no threads.
	status                   *pb.NodeStatus
	version                  uint64
	freeCount, reservedCount uint32
	reservationTime          time.Time
	// requestedCounts holds, for each shard, the movable threads for which another node has been asked, the last at requestTime.
	requestedCounts map[uint32]uint32
	requestTime     time.Time
	// retryTime is the end of moveRetryDelay.
	retryTime     time.Time
	movableCounts map[uint32]uint32
	maxPriority   uint32
}

type shardSlots struct {
	record *pb.Shard
	// selectorKey is the formatted selector. Threads move only between shards with equal keys.
	selectorKey string
	node        *nodeSlots
}

// move is one step in the move of a thread, and the node that is to take it.
type move struct {
	node  ids.Node
	order *pb.MoveOrder
}

// shortage is a number of threads with one selector, for which the build may add shards.
type shortage struct {
	selector map[string]string
	count    int
	// isWaiting is set if the threads are waiting for a free slot. Otherwise they are about to be spawned.
	isWaiting bool
}

func (t *slotTable) setShards(shards []*pb.Shard) {
	previous := t.nodes
	t.nodes, t.shards = make(map[ids.Node]*nodeSlots, len(shards)), t.shards[:0]
	for _, record := range shards {
		if owner := record.Current.GetOwner(); owner != nil {
			t.nodes[owner.Name] = cmp.Or(t.nodes[owner.Name], previous[owner.Name], &nodeSlots{})
			t.shards = append(t.shards, shardSlots{record, shard.FormatLabels(record.Selector), t.nodes[owner.Name]})
		}
	}
}

// applyHeartbeats takes the health and the free slots of each node from nodes.
func (t *slotTable) applyHeartbeats(nodes nodeIndex) {
	for _, entry := range t.shards {
		node, status := entry.node, nodes.findStatus(entry.record.Current.Owner)
		if node.status = status; !isUsable(status) || status.Impairment != nil {
			node.status = nil
		} else if free := status.Load.GetFreeSlots(); free.GetVersion() > node.version {
			node.version, node.freeCount = free.Version, countFreeSlots(free, t.isLowPriority)
		}
	}
}

// applyStatus returns the answers of status that are to be passed on.
func (t *slotTable) applyStatus(name ids.Node, status *pb.SlotStatus, now time.Time) (moves []move) {
	node := t.nodes[name]
	if node == nil {
		return nil
	}
	*node = nodeSlots{
		status: node.status, version: status.FreeSlots.GetVersion(), freeCount: countFreeSlots(status.FreeSlots, t.isLowPriority),
		movableCounts: status.MovableCounts, maxPriority: status.MaxPriority, requestedCounts: node.requestedCounts, requestTime: node.requestTime,
	}
	for _, order := range status.Answers {
		source, target := t.findShard(order.FromShard), t.findShard(order.ToShard)
		switch {
		case source == nil || target == nil:
		case order.Step == pb.MoveStep_MOVE_STEP_MOVE:
			decrementCount(source.node.requestedCounts, order.FromShard)
			decrementCount(source.node.movableCounts, order.FromShard)
			moves = append(moves, move{source.record.Current.Owner.Name, order})
		case order.Step == pb.MoveStep_MOVE_STEP_RELEASE:
			if moves = append(moves, move{target.record.Current.Owner.Name, order}); source.countMovableThreads() > 0 {
				node.retryTime = now.Add(moveRetryDelay)
			}
		case order.Step == pb.MoveStep_MOVE_STEP_REFUSE:
			if decrementCount(source.node.requestedCounts, order.FromShard); node.freeCount > 0 {
				node.retryTime = now.Add(moveRetryDelay)
			}
		}
	}
	return moves
}

func decrementCount(counts map[uint32]uint32, shard uint32) {
	if counts[shard] > 0 {
		counts[shard]--
	}
}

// findShard returns nil unless the shard id has an owner.
func (t *slotTable) findShard(id uint32) *shardSlots {
	if index, found := slices.BinarySearchFunc(t.shards, id, func(entry shardSlots, id uint32) int { return cmp.Compare(entry.record.Id, id) }); found {
		return &t.shards[index]
	}
	return nil
}

func (n *nodeSlots) countAvailableSlots(now time.Time) uint32 {
	if n.status == nil || n.freeCount == 0 {
		return 0
	}
	if now.Sub(n.reservationTime) >= reservationTimeout {
		n.reservedCount = 0
	}
	return n.freeCount - min(n.reservedCount, n.freeCount)
}

func (n *nodeSlots) reserveSlot(now time.Time) {
	n.reservedCount, n.reservationTime = n.reservedCount+1, now
}

func (s shardSlots) countMovableThreads() uint32 {
	count := s.node.movableCounts[s.record.Id]
	if count == 0 {
		return 0
	}
	return count - min(s.node.requestedCounts[s.record.Id], count)
}

func (s shardSlots) addRequest(now time.Time) {
	if s.node.requestedCounts == nil {
		s.node.requestedCounts = map[uint32]uint32{}
	}
	s.node.requestedCounts[s.record.Id]++
	s.node.requestTime = now
}

// planMoves asks for each free slot, on behalf of a waiting thread. The threads with the highest
// priority go to the nodes with the largest share of free slots.
func (t *slotTable) planMoves(now time.Time) (moves []move) {
	var sources, targets []shardSlots
	for _, entry := range t.shards {
		if entry.node.requestedCounts != nil && now.Sub(entry.node.requestTime) >= reservationTimeout {
			entry.node.requestedCounts = nil
		}
		switch {
		case now.Before(entry.node.retryTime):
		case entry.countMovableThreads() > 0:
			sources = append(sources, entry)
		case entry.node.countAvailableSlots(now) > 0:
			targets = append(targets, entry)
		}
	}
	computeFreeFraction := func(entry shardSlots) float64 {
		return float64(entry.node.countAvailableSlots(now)) / float64(entry.node.status.Record.Slots)
	}
	for len(sources) > 0 && len(targets) > 0 {
		slices.SortStableFunc(targets, func(left, right shardSlots) int {
			return cmp.Compare(computeFreeFraction(right), computeFreeFraction(left))
		})
		targets = slices.DeleteFunc(targets, func(target shardSlots) bool {
			source, found := chooseSource(sources, target.selectorKey)
			if !found || target.node.countAvailableSlots(now) == 0 {
				return true
			}
			source.addRequest(now)
			// The priority of the remaining threads is unknown until the next status.
			source.node.maxPriority = 0
			target.node.reserveSlot(now)
			order := &pb.MoveOrder{FromShard: source.record.Id, ToShard: target.record.Id, Step: pb.MoveStep_MOVE_STEP_RESERVE}
			moves = append(moves, move{target.record.Current.Owner.Name, order})
			return false
		})
	}
	return moves
}

// chooseSource returns the shard with selectorKey whose waiting threads have the highest
// priority. Among equals, it returns the one with the most waiting threads.
func chooseSource(sources []shardSlots, selectorKey string) (chosen shardSlots, found bool) {
	var chosenPriority, chosenCount uint32
	for _, source := range sources {
		count := source.countMovableThreads()
		order := cmp.Or(cmp.Compare(source.node.maxPriority, chosenPriority), cmp.Compare(count, chosenCount))
		if count > 0 && order > 0 && source.selectorKey == selectorKey {
			chosen, chosenPriority, chosenCount = source, source.node.maxPriority, count
		}
	}
	return chosen, chosenCount > 0
}

// listShortages counts, for each selector, the waiting threads that planMoves has left. It must follow that call.
func (t *slotTable) listShortages() (shortages []shortage) {
	indexes := map[string]int{}
	for _, entry := range t.shards {
		if count := entry.countMovableThreads(); count > 0 {
			if _, isListed := indexes[entry.selectorKey]; !isListed {
				indexes[entry.selectorKey], shortages = len(shortages), append(shortages, shortage{selector: entry.record.Selector, isWaiting: true})
			}
			shortages[indexes[entry.selectorKey]].count += int(count)
		}
	}
	return shortages
}

// reserveShard reserves a slot on the node called name, and returns the id of its shard with
// selector. It returns nil if the node has no free slot or no such shard.
func (t *slotTable) reserveShard(name ids.Node, selector map[string]string, now time.Time) []uint32 {
	node, selectorKey := t.nodes[name], shard.FormatLabels(selector)
	index := slices.IndexFunc(t.shards, func(entry shardSlots) bool { return entry.node == node && entry.selectorKey == selectorKey })
	if index < 0 || node.countAvailableSlots(now) == 0 {
		return nil
	}
	node.reserveSlot(now)
	return []uint32{t.shards[index].record.Id}
}

// balanceThreads does nothing during a stop, in which no thread can move.
func (c *Coordinator) balanceThreads() {
	if !c.debug.IsInEpoch() {
		c.sendMoves(c.slots.planMoves(time.Now()))
	}
}

func (c *Coordinator) sendMoves(moves []move) {
	for _, move := range moves {
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Move{Move: move.order}}, move.node)
	}
}
