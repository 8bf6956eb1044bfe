package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
)

const testGroupInterval = 16 * time.Millisecond

// newGroupedChannels returns the channels of a busy node. They never write, so their windows show what is due.
func newGroupedChannels() (m *Mesh, router, direct *channel) {
	m = &Mesh{routers: []*dialledChannel{{}}}
	router, direct = &channel{isWriting: true, getGroup: m.getGroup}, &channel{isWriting: true, getGroup: m.getGroup}
	link := &directLink{}
	m.routers[0].current.Store(router)
	link.current.Store(direct)
	m.directLinks = map[ids.Node]*directLink{"backup": link}
	m.GroupFrames(testGroupInterval, func() {})
	return m, router, direct
}

func isWriteDue(c *channel) (isDue bool) {
	c.updateWindow(func(w *window) { isDue = w.isWriteDue() })
	return isDue
}

func queueTestFrame(c *channel, urgency urgency) { c.forwardFrame(frameHeader{urgency: urgency}, nil) }

func TestFramesOfAGroupAndOfItsAnswerShareAPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, router, direct := newGroupedChannels()
		m.GroupFrames(testGroupInterval, func() {
			queueTestFrame(direct, urgencyPrompt)
			require.False(t, isWriteDue(direct))
		})
		require.True(t, isWriteDue(direct))
		direct.handlePacket(packetHeader{answerCount: 1}, 100, func() {
			queueTestFrame(router, urgencyPrompt)
			require.False(t, isWriteDue(router))
		})
		require.True(t, isWriteDue(router))
	})
}

func TestImmediateFrameDoesNotWaitForAGroup(t *testing.T) {
	m, _, direct := newGroupedChannels()
	m.GroupFrames(testGroupInterval, func() {
		queueTestFrame(direct, urgencyImmediate)
		require.True(t, isWriteDue(direct))
	})
}

func TestBusyNodeDelaysOnlyItsAnswersToTheRouter(t *testing.T) {
	request := packetHeader{isRequest: true}
	for name, endDelay := range map[string]func(router *channel){
		"timeout":        func(*channel) { time.Sleep(testGroupInterval); synctest.Wait() },
		"prompt frame":   func(router *channel) { queueTestFrame(router, urgencyPrompt) },
		"second request": func(router *channel) { router.handlePacket(request, 100, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, router, direct := newGroupedChannels()
				direct.handlePacket(request, 100, func() {})
				require.True(t, isWriteDue(direct))
				router.handlePacket(request, 100, func() { queueTestFrame(router, urgencyLazy) })
				require.False(t, isWriteDue(router))
				endDelay(router)
				require.True(t, isWriteDue(router))
			})
		})
	}
}

func TestFullPacketAndIdleNodeDelayNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, router, _ := newGroupedChannels()
		router.handlePacket(packetHeader{isRequest: true}, packetHeaderSize+maxPacketSize, func() {})
		require.True(t, isWriteDue(router))

		_, router, _ = newGroupedChannels()
		time.Sleep(2 * testGroupInterval)
		router.handlePacket(packetHeader{isRequest: true}, 100, func() {})
		require.True(t, isWriteDue(router))
	})
}
