package congestion

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const stormNodeCount = 18

// The threads start at one time and wait for no message afterwards, so a failed router cannot make one late.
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
	checkStormsUnderFaults(t, func(pool *harness.Pool) (backups []*harness.Daemon) {
		for index := 1; index < stormNodeCount; index += 2 {
			backups = append(backups, pool.Nodes[index])
		}
		return backups
	})
}

// TestStormsWhileRoutersFail fails the controllers that do not coordinate the storms, but forward their messages.
func TestStormsWhileRoutersFail(t *testing.T) {
	checkStormsUnderFaults(t, func(pool *harness.Pool) []*harness.Daemon {
		pool.WaitUntilHealthy()                   // Two failed controllers would leave no quorum.
		coordinator := pool.GetCoordinator("b-2") // b-1 exhausts the packet budgets.
		return slices.DeleteFunc(slices.Clone(pool.Controllers), func(controller *harness.Daemon) bool { return controller == coordinator })
	})
}

// checkStormsUnderFaults runs the storms on the nodes with even indexes, and chooses each fault's daemon from listTargets.
func checkStormsUnderFaults(t *testing.T, listTargets func(pool *harness.Pool) []*harness.Daemon) {
	const threadCount, stormsPerFault = 200, 8
	flags := make([][]string, stormNodeCount)
	for index := 0; index < len(flags); index += 2 {
		flags[index] = append(flags[index], "--label", "role=worker")
	}
	pool, random, client, ctx := harness.StartPool(t, harness.ListCongestedFlags(len(flags)), flags), newRandom(), harness.StartAdapter(t), harness.NewContext(t)
	pool.ExhaustPacketBudgets()
	faults := shuffleFaults(random, []string{"kill", "pause", "add"})
	source := fmt.Sprintf(stormProgram, threadCount, len(faults)*stormsPerFault)
	program := harness.WriteProgram(t, source)
	require.NoError(t, client.BeginSession(ctx, "launch", dapclient.Object{"program": program, "config": pool.Client.ConfigPath}, func() error {
		return client.SetBreakpoints(ctx, program, dap.SourceBreakpoint{Line: dapclient.FindLine(source, "# breakpoint")})
	}))
	var hitCounts []int
	// After a split, one epoch can have hits of two storms, so the counts carry over between calls.
	total, expectedTotal := 0, 0
	runStorms := func(count int) {
		for expectedTotal += count * threadCount; total < expectedTotal; {
			stopped, err := client.WaitForStop(ctx)
			require.NoError(t, err)
			// Only after a whole storm are all threads known to wait for the same one.
			if stopped.HitCount < threadCount && total%threadCount == 0 && (total == 0 || hitCounts[len(hitCounts)-1] == threadCount) {
				harness.RequireSplitCause(ctx, t, client, stopped, true)
			}
			hitCounts, total = append(hitCounts, stopped.HitCount), total+stopped.HitCount
			require.NoError(t, client.ContinueBuild(ctx, stopped.ThreadId))
		}
	}
	for _, fault := range faults {
		target := chooseElement(random, listTargets(pool))
		runStorms(1)
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		switch fault {
		case "kill":
			target.KillProcess()
			runStorms(2)
			target.StartProcess()
		case "pause":
			target.SendSignal(syscall.SIGSTOP)
			runStorms(2)
			target.SendSignal(syscall.SIGCONT)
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
