package mesh

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueForASilentPeerIsBounded(t *testing.T) {
	c, payload := &channel{window: window{unansweredCount: maxUnansweredCount}}, make([]byte, 1<<20)
	for range 100 {
		c.forwardFrame(frameHeader{}, payload)
	}
	require.InDelta(t, 32<<20, c.queue.Len(), 2<<20)
}
