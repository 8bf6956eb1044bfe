package node

import (
	"slices"
	"sync"
	"time"
)

// slotReservationTimeout ends a reservation whose thread has been cancelled or stopped on its way, or whose order was lost in a failover.
const slotReservationTimeout = 5 * time.Second

// reservedSlots counts the CPU slots that the node has promised to threads of one build that are moving to it. It keeps no
// command from starting, but no coordinator is told of those slots. The zero value is ready, and safe for concurrent use.
type reservedSlots struct {
	mutex sync.Mutex
	// deadlines is in ascending order.
	deadlines []time.Time
}

func (r *reservedSlots) addReservation() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deadlines = append(r.deadlines, time.Now().Add(slotReservationTimeout))
}

// removeReservation ends the oldest reservation, or the newest if isNewest is set. It does nothing if there is none.
func (r *reservedSlots) removeReservation(isNewest bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.deadlines); count > 0 && isNewest {
		r.deadlines = r.deadlines[:count-1]
	} else if count > 0 {
		r.deadlines = r.deadlines[1:]
	}
}

func (r *reservedSlots) countReservations() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deadlines = slices.DeleteFunc(r.deadlines, func(deadline time.Time) bool { return time.Now().After(deadline) })
	return len(r.deadlines)
}
