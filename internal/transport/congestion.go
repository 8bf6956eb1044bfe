package transport

import (
	"sync"
	"time"
)

const (
	// DefaultPacketBudget is the packets a second, for each CPU, above which a node aggregates its frames.
	DefaultPacketBudget = 800
	congestionWindow    = time.Second
)

// congestionMeter decides whether a node sends so many scattered frames that their packets would
// overload it. Its times are durations since the start of the mesh.
type congestionMeter struct {
	mutex sync.Mutex
	// budget is the packets of one window; 0 for no limit.
	budget      int
	windowEnd   time.Duration
	packetCount int
	isCongested bool
}

// recordPackets counts packets and reports whether the node is congested. It is from the moment that
// a window exceeds the budget, until a whole window has used less than half of it.
func (c *congestionMeter) recordPackets(now time.Duration, packetCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now >= c.windowEnd {
		c.isCongested = c.isCongested && 2*c.packetCount >= c.budget && now < c.windowEnd+congestionWindow
		c.windowEnd, c.packetCount = now+congestionWindow, 0
	}
	c.packetCount += packetCount
	c.isCongested = c.isCongested || c.budget > 0 && c.packetCount > c.budget
	return c.isCongested
}
