package guard

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// heapObserver records the largest heap size at any poll.
type heapObserver struct {
	idleObserver
	peakSize int
}

func (o *heapObserver) PollThread() error {
	o.peakSize = max(o.peakSize, getHeapSize())
	return nil
}

func TestThreadWaitsForAnOverdueCollection(t *testing.T) {
	// Without a trigger, the collector is as late as one that has no CPU time.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 40))
	defer memorySize.Store(memorySize.Swap(256 << 20))
	runtime.GC()
	observer := &heapObserver{}
	meter := NewMeter(observer)
	meter.NotifyPressure = func() {}

	result, err := executeSource(`
def main():
    total_size = 0
    for _ in range(500):
        total_size += len("a" * (1 << 20))
    return total_size >> 20
`, meter)

	require.NoError(t, err)
	require.Equal(t, "500", result)
	require.Less(t, observer.peakSize, GetHeapCapacity()+2*heapCheckInterval)
}
