package coordinator

import (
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
}

func (c *Coordinator) applySlotStatus(m *member, status *pb.SlotStatus) {
	m.slots = slotState{freeCount: status.FreeSlots, movableCounts: status.MovableCounts}
	if len(status.MovableCounts) > 0 {
		c.hasMovableThreads = true
	}
	if status.SizeVT() > 0 {
		c.balanceThreads()
	}
}

// balanceThreads gives every free CPU slot a thread from the longest queue with the same selector.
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
			source := c.findLongestQueue(sources, target.Selector)
			if source == nil {
				break
			}
			c.members[source.Current.Owner.Name].slots.movableCounts[source.Id]--
			free.reservedCount, free.reservationTime = free.reservedCount+1, now
			order := &pb.MoveOrder{FromShard: source.Id, ToShard: target.Id}
			c.sendFrame(source.Current.Owner.Name, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Move{Move: order}})
		}
	}
}

func (c *Coordinator) findLongestQueue(sources []*pb.Shard, selector map[string]string) *pb.Shard {
	var longest *pb.Shard
	var longestCount uint32
	for _, source := range sources {
		count := c.members[source.Current.Owner.Name].slots.movableCounts[source.Id]
		if count > longestCount && maps.Equal(source.Selector, selector) {
			longest, longestCount = source, count
		}
	}
	return longest
}
