package mesh

import "time"

// This file lets a busy node write one packet to each backup and one to its router for each group commit of its event logs.

// frameGroup is the last call of GroupFrames.
type frameGroup struct {
	router   *channel
	interval time.Duration
	// endTime is when the node counts as no longer busy, unless another group follows.
	endTime time.Time
}

// GroupFrames calls sendFrames, which must not block, and writes its frames to each direct link in one packet. The
// caller does so once in each interval while the node is busy.
//
// The peers' answers cause frames for the router, which then share a packet too. The answer to the router's last
// packet waits for that one, for up to interval, and so paces the router.
func (m *Mesh) GroupFrames(interval time.Duration, sendFrames func()) {
	var channels []*channel
	m.mutex.RLock()
	for _, direct := range m.directLinks {
		if c := direct.current.Load(); c != nil {
			channels = append(channels, c)
		}
	}
	m.lastGroup.Store(&frameGroup{router: m.chooseRouterLocked(), interval: interval, endTime: time.Now().Add(2 * interval)})
	m.mutex.RUnlock()
	for _, c := range channels {
		c.updateWindow((*window).holdPacket)
		defer c.updateWindow((*window).releasePacket)
	}
	sendFrames()
}

// getGroup returns nil unless the node is busy and has a router.
func (m *Mesh) getGroup() *frameGroup {
	if group := m.lastGroup.Load(); group != nil && group.router != nil && time.Now().Before(group.endTime) {
		return group
	}
	return nil
}

// handlePacket calls handleFrames for a packet of packetSize bytes from the peer.
func (c *channel) handlePacket(header packetHeader, packetSize int, handleFrames func()) {
	var group *frameGroup
	if c.getGroup != nil {
		group = c.getGroup()
	}
	c.updateWindow(func(w *window) { w.beginHandling(header) })
	if group != nil && group.router != c && header.answerCount > 0 {
		group.router.updateWindow((*window).holdPacket)
		defer group.router.updateWindow((*window).releasePacket)
	}
	handleFrames()
	c.updateWindow(func(w *window) {
		// More packets follow a full one, so its answer never waits.
		if w.endHandling(group != nil && group.router == c && packetSize < maxPacketSize) {
			c.setAnswerTimerLocked(group.interval)
		}
	})
}

func (c *channel) setAnswerTimerLocked(delay time.Duration) {
	if c.answerTimer == nil {
		c.answerTimer = time.AfterFunc(delay, func() { c.updateWindow((*window).endAnswerDelay) })
	} else {
		c.answerTimer.Reset(delay)
	}
}
