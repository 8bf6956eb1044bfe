package eventlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On these links a chunk takes longer than the retransmission timeout, and nothing is lost.
func TestWindowUsesMostOfASlowLink(t *testing.T) {
	const size = 200 * chunkSize
	for _, bytesPerMillisecond := range []uint64{100, 500} {
		type transmission struct {
			start, end  uint64
			arrivalTime time.Duration
		}
		var w window
		var queue []transmission
		var idleTime time.Duration
		deadline := time.Duration(size/bytesPerMillisecond) * time.Millisecond * 3 / 2
		for now := time.Duration(0); w.acknowledged < size; now += 10 * time.Millisecond {
			require.Less(t, now, deadline, "%d of %d bytes have arrived at %d kB/s", w.acknowledged, size, bytesPerMillisecond)
			for ; len(queue) > 0 && queue[0].arrivalTime <= now; queue = queue[1:] {
				if queue[0].start <= w.acknowledged {
					w.acknowledgeOffset(now, queue[0].end)
				}
			}
			w.rewindIfExpired(now)
			for start, end, found := w.takeChunk(now, size, size); found; start, end, found = w.takeChunk(now, size, size) {
				idleTime = max(idleTime, now) + time.Duration((end-start)/bytesPerMillisecond)*time.Millisecond
				queue = append(queue, transmission{start, end, idleTime})
			}
		}
	}
}
