package breakpoints

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneRiseOfCPUTimeDoesNotEndTheWaitForAThread(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// The first three tests have the samples of threads that had woken, and not yet reached a breakpoint a few statements later.
		samplesUs []time.Duration
		isAwaited bool
	}{
		{"stalled processor", []time.Duration{1931, 3942}, true},
		{"stalled processor after a wait in its queue", []time.Duration{8238, 8238, 8238, 10296}, true},
		{"stalled processor after a short run", []time.Duration{16759, 16759, 17212, 19994}, true},
		{"busy thread", []time.Duration{1000, 5000, 5000, 9000}, false},
		{"short time slices", []time.Duration{0, 300, 600, 900, 1200}, false},
	} {
		progress, isAwaited := threadProgress{cpuTime: test.samplesUs[0] * time.Microsecond}, true
		for _, sample := range test.samplesUs {
			require.True(t, isAwaited, test.name)
			isAwaited = progress.addSample(0, sample*time.Microsecond)
		}
		require.Equal(t, test.isAwaited, isAwaited, test.name)
		require.False(t, progress.addSample(1, progress.cpuTime), "%s, after a pass", test.name)
	}
}
