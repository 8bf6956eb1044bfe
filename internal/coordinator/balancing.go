package coordinator

import (
	"cmp"
	"maps"
	"time"

	"allstop/internal/pb"
)

// reservationTimeout is when slots count as free again if the threads ordered to them have not arrived.
const reservationTimeout = 200 * time.Millisecond

// slotState is a node's last pb.SlotStatus, less the moves ordered since.
type slotState struct {
	freeCount, reservedCount uint32
	reservationTime          time.Time
	movableCounts            map[uint32]uint32
	maxPriority              uint32
}

func (c *Coordinator) applySlotStatus(m *member, status *pb.SlotStatus) {
	m.slots = slotState{freeCount: status.FreeSlots, movableCounts: status.MovableCounts, maxPriority: status.MaxPriority}
	if len(status.MovableCounts) > 0 {
		c.hasMovableThreads = true
	}
	if status.SizeVT() > 0 {
		c.balanceThreads()
	}
}

// balanceThreads gives every free CPU slot a thread from a queue with the same selector.
func (c *Coordinator) balanceThreads() {
	if !c.hasMovableThreads {
		return
	}
	now := time.Now()
	var sources, targets []*pb.Shard
	for _, record := range c.shards {
		m := c.members[record.Current.GetOwner().GetName()]
		if m == nil {
			continue
		}
		if m.slots.reservedCount > 0 && now.Sub(m.slots.reservationTime) >= reservationTimeout {
			m.slots.reservedCount = 0
		}
		if m.slots.movableCounts[record.Id] > 0 {
			sources = append(sources, record)
		} else if m.slots.freeCount > m.slots.reservedCount {
			targets = append(targets, record)
		}
	}
	c.hasMovableThreads = len(sources) > 0
	for _, target := range targets {
		free := &c.members[target.Current.Owner.Name].slots
		if node := c.nodes.findStatus(target.Current.Owner); !isUsable(node) || node.Impairment != nil {
			continue
		}
		for free.reservedCount < free.freeCount {
			source := c.chooseSource(sources, target.Selector)
			if source == nil {
				break
			}
			queue := &c.members[source.Current.Owner.Name].slots
			queue.movableCounts[source.Id]--
			// The priority of the remaining threads is unknown until the next status.
			queue.maxPriority = 0
			free.reservedCount, free.reservationTime = free.reservedCount+1, now
			order := &pb.MoveOrder{FromShard: source.Id, ToShard: target.Id}
			c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Move{Move: order}}, source.Current.Owner.Name)
		}
	}
}

// chooseSource returns the shard with selector whose queue has the highest priority, and among those the longest, or nil.
func (c *Coordinator) chooseSource(sources []*pb.Shard, selector map[string]string) (chosen *pb.Shard) {
	var chosenPriority, chosenCount uint32
	for _, source := range sources {
		slots := &c.members[source.Current.Owner.Name].slots
		count := slots.movableCounts[source.Id]
		order := cmp.Or(cmp.Compare(slots.maxPriority, chosenPriority), cmp.Compare(count, chosenCount))
		if count > 0 && order > 0 && maps.Equal(source.Selector, selector) {
			chosen, chosenPriority, chosenCount = source, slots.maxPriority, count
		}
	}
	return chosen
}
