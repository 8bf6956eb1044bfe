//go:build linux

package clientagent_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// BenchmarkCalls runs b.N threads, 1,000 at a time, which each call the client twice with 1 KiB.
func BenchmarkCalls(b *testing.B) {
	cluster := harness.StartCluster(b, 4, "--controllers", "1")
	b.ResetTimer()
	build := startBuild(b, cluster, fmt.Sprintf(`
def run_edge(parent):
    call_client([b"x" * 1024])
    call_client([b"x" * 1024])
    send_message(parent, None)

def main():
    for index in range(%d):
        if index >= 1000:
            receive_message()
        spawn_thread(run_edge, get_current_thread())
`, b.N), nil)
	require.NoError(b, build.process.Wait())
	b.StopTimer()
	state := build.process.ProcessState
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "threads/s")
	b.ReportMetric(float64((state.UserTime()+state.SystemTime())/time.Microsecond)/float64(b.N), "client-µs/thread")
	b.ReportMetric(float64(state.SysUsage().(*syscall.Rusage).Maxrss>>10), "client-MiB")
	require.Equal(b, "succeeded", cluster.WaitForBuild(build.id).State)
}

// BenchmarkStop pauses a build while eight local commands compute, and threads exchange calls of 4 MiB with the client.
func BenchmarkStop(b *testing.B) {
	build := startBuild(b, harness.StartCluster(b, 4, "--controllers", "1"), `
def exchange_calls():
    payload = [b"x" * (4 << 20)]
    while True:
        call_client(payload)
        continue_as(exchange_calls)

def compute():
    run_on_client("compute")

def main():
    for function in [exchange_calls] * 2 + [compute] * 8:
        spawn_thread(function)
    run_on_client("tick")
`, map[string]string{"compute": "while :; do :; done"})
	build.waitForTicks()
	editor, ctx := build.StartAdapter(), harness.NewContext(b)
	require.NoError(b, editor.BeginSession(ctx, "attach", dapclient.Object{"build": build.id, "config": build.ConfigPath}, nil))
	var durations []time.Duration
	partialCount := 0
	for b.Loop() {
		build.waitForTicks()
		startTime := time.Now()
		editor.SendRequest("pause", dapclient.Object{"threadId": 1})
		stopped, err := editor.WaitForStop(ctx)
		require.NoError(b, err)
		if durations = append(durations, stopped.Time.Sub(startTime)); !stopped.Complete {
			partialCount++
		}
		require.NoError(b, editor.ContinueBuild(ctx, stopped.ThreadId))
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(partialCount), "partial-stops")
}
