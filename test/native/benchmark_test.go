//go:build linux

package native_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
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

// BenchmarkListing measures 4,000 pipelined stackTrace requests, each time after a new stop, with few and with many commands.
func BenchmarkListing(b *testing.B) {
	for _, commandCount := range []int{1, 600} {
		b.Run(fmt.Sprint("commands=", commandCount), func(b *testing.B) {
			cluster := harness.StartCluster(b, 8, "--slots", "100")
			build := cluster.SubmitProgram(listingProgram, fmt.Sprint("commands=", commandCount), fmt.Sprint("idle=", 3999-commandCount))
			for b.Loop() {
				b.StopTimer()
				pauseAtReport(b, cluster, build, "summary", "4,000 threads", fmt.Sprint(" ", commandCount, " command"))
				threads, client := cluster.InspectBuild(build).Threads, attachEditor(b, cluster, build, b.TempDir())
				b.StartTimer()
				var requests []dapclient.Pending
				for _, thread := range threads {
					requests = append(requests, client.SendRequest("stackTrace", dapclient.Object{"threadId": thread.ID}))
				}
				for _, request := range requests {
					require.NoError(b, request.WaitForResponse(b.Context(), nil))
				}
				b.StopTimer()
				client.Close()
				cluster.RunAllstop("resume", build).RequireSuccess(b)
				b.StartTimer()
			}
		})
	}
}
