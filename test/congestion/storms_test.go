package congestion

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// The threads start at one time and wait for no message afterwards, so a failed forwarder cannot make one late.
const stormProgram = `
def work(index):
    start_ms, peers = receive_message()
    for round in range(%[2]d):
        sleep_until_ms(start_ms + round * 300)
        value = round  # breakpoint
        send_message(peers[(index + 1 + round) %% len(peers)], round)
    return sorted([receive_message() for _ in range(%[2]d)]) == list(range(%[2]d))
def main():
    threads = [spawn_thread(work, index, labels = {"role": "worker"}) for index in range(%[1]d)]
    start_ms = get_time_ms() + 2000
    [send_message(thread, (start_ms, threads)) for thread in threads]
    return all([join_thread(thread) for thread in threads])
`

// TestStormsWhileBackupsFail fails the nodes that run no thread of the storms, but back up their event logs.
func TestStormsWhileBackupsFail(t *testing.T) {
	harness.SkipUnlessLong(t)
	const threadCount, stormsPerFault = 200, 8
	flags := make([][]string, 18)
	for index := 0; index < len(flags); index += 2 {
		flags[index] = append(flags[index], "--label", "role=worker")
	}
	pool, random, client, ctx := harness.StartPool(t, harness.ListCongestedFlags(len(flags)), flags), newRandom(), harness.StartAdapter(t), harness.NewContext(t)
	faults := shuffleFaults(random, []string{"kill", "pause", "add"})
	source := fmt.Sprintf(stormProgram, threadCount, len(faults)*stormsPerFault)
	program := harness.WriteProgram(t, source)
	require.NoError(t, client.BeginSession(ctx, "launch", dapclient.Object{"program": program, "config": pool.Client.ConfigPath}, func() error {
		return client.SetBreakpoints(ctx, program, dap.SourceBreakpoint{Line: dapclient.FindLine(source, "# breakpoint")})
	}))
	var hitCounts []int
	runStorms := func(count int) {
		for total := 0; total < count*threadCount; {
			stopped, err := client.WaitForStop(ctx)
			require.NoError(t, err)
			hitCounts, total = append(hitCounts, stopped.HitCount), total+stopped.HitCount
			require.NoError(t, client.ContinueBuild(ctx, stopped.ThreadId))
		}
	}
	for _, fault := range faults {
		node := pool.Nodes[1+2*random.IntN(len(flags)/2)]
		runStorms(1)
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		switch fault {
		case "kill":
			node.KillProcess()
			runStorms(2)
			node.StartProcess()
		case "pause":
			node.SendSignal(syscall.SIGSTOP)
			runStorms(2)
			node.SendSignal(syscall.SIGCONT)
		case "add":
			pool.AddNode()
			runStorms(2)
		}
		runStorms(stormsPerFault - 3)
	}
	ended, err := client.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "true", string(ended.Result), ended.Error)
	stormCount := len(faults) * stormsPerFault
	t.Logf("%d storms under %d faults took %d epochs: %v", stormCount, len(faults), len(hitCounts), hitCounts)
	// A stall of the host can spread the hits of a storm over more time than an epoch collects.
	assert.LessOrEqual(t, len(hitCounts), stormCount+max(2, stormCount/20))
}
