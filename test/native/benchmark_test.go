//go:build linux

package native_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// BenchmarkMergedStacks measures `allstop inspect BUILD native` on 600 frozen commands, each time after a new stop.
func BenchmarkMergedStacks(b *testing.B) {
	const commandCount = 600
	for _, nodeCount := range []int{8, 75, 300} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			cluster := harness.StartCluster(b, nodeCount, "--slots", fmt.Sprint(commandCount/nodeCount+1))
			build, expected := pauseDeadlock(b, cluster, commandCount)
			var slowest time.Duration
			for b.Loop() {
				b.StopTimer()
				cluster.RunAllstop("resume", build).RequireSuccess(b)
				pauseAtReport(b, cluster, build, "summary")
				b.StartTimer()
				startTime := time.Now()
				require.Equal(b, expected, cluster.RunAllstop("inspect", build, "native").RequireSuccess(b))
				slowest = max(slowest, time.Since(startTime))
			}
			b.ReportMetric(slowest.Seconds()*1000, "max-ms")
		})
	}
}
