package promises

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// TestRestartFrame restarts a thread from each of its frames, the second time after a failover.
func TestRestartFrame(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 4))
	d := launchProgram(t, pool.Client, `
def finish(parent, stage):
    send_message(parent, "after")
    print("after")
    return stage
def work(parent):
    stage = "before"
    send_message(parent, stage)
    save_checkpoint()
    stage = "after"
    return finish(parent, stage)
def count(parent):
    value = 0
    send_message(parent, "counting")
    while True:
        value += 1
def main():
    counter = spawn_thread(count, get_current_thread())
    receive_message()
    sleep_ms(100)
    result = join_thread(spawn_thread(work, get_current_thread()))
    cancel_thread(counter)
    join_thread(counter, check = False)
    return [result] + [receive_message(timeout_ms = 0) for _ in range(3)]
`, dap.SourceBreakpoint{Line: 5})
	readCounter := func() string {
		frames, err := d.GetStack(d.ctx, findThread(d.readSnapshot(), "count").ID)
		require.NoError(t, err)
		require.NotEmpty(t, frames)
		value, err := d.EvaluateExpression(d.ctx, frames[0].Id, "value")
		require.NoError(t, err)
		return value
	}
	stopped, frames := d.requireStop("breakpoint", 5)
	build := d.readSnapshot().Build
	for frameIndex := range 2 {
		harness.WaitForCompleteSnapshot(t, d.Client)
		counter := readCounter()
		if frameIndex == 1 {
			pool.GetCoordinator(build).KillProcess()
		}
		d.sendRequest("restartFrame", object{"frameId": frames[frameIndex].Id})
		restarted, _ := d.requireStop("restart", 10)
		d.requireLocal(restarted.ThreadId, 10, "stage", `"before"`)
		assert.Equal(t, []any{stopped.ThreadId, frameIndex + 2, counter}, []any{restarted.ThreadId, findThread(d.readSnapshot(), "work").Attempt, readCounter()})
		require.NoError(t, d.ContinueBuild(d.ctx, restarted.ThreadId))
		_, frames = d.requireStop("breakpoint", 5)
	}
	requireResult(t, d.requireEnd(stopped.ThreadId, 0), `["after", "before", "after", null]`)
	assert.Equal(t, 1, strings.Count(pool.Client.RunAllstop("logs", build).RequireSuccess(t), "after\n"))
}

// TestAutomaticResume holds two stops beyond --max-stop-duration, and kills the coordinator in the second.
func TestAutomaticResume(t *testing.T) {
	t.Parallel()
	const maxStopDuration = 2 * time.Second
	pool := harness.StartPool(t, []string{"--max-stop-duration", maxStopDuration.String()}, make([][]string, 3))
	program := harness.WriteProgram(t, "def main():\n    breakpoint()\n    breakpoint()\n    receive_message()\n")
	d, launch := requestBuild(t, "launch", object{"program": program, "config": pool.Client.ConfigPath})
	build := d.readEvent("allstop/build")["build"].(string)
	// The lookup needs Raft and can outlast a stop, so it precedes the start.
	coordinator := pool.GetCoordinator(build)
	d.sendRequest("configurationDone", object{})
	require.NoError(t, launch.WaitForResponse(d.ctx, nil))
	for line := 2; line <= 3; line++ {
		stopped, _ := d.requireStop("breakpoint", line)
		if line == 3 {
			time.Sleep(500 * time.Millisecond) // The coordinator saves the record of the stop meanwhile.
			coordinator.KillProcess()
			require.Less(t, time.Since(time.Unix(0, stopped.Timing.OpenUnixNs)), maxStopDuration, "the test killed the coordinator too late")
		}
		continued, err := d.WaitForEvent(d.ctx, "continued")
		require.NoError(t, err)
		assert.GreaterOrEqual(t, continued.Time.Sub(time.Unix(0, stopped.Timing.OpenUnixNs)), maxStopDuration)
	}
	expectedUsers := []string{coordinator.Name, pool.GetCoordinator(build).Name}
	var users []string
	var output string
	harness.WaitUntil(t, "both resumes are recorded", func() bool {
		users = nil
		output = pool.Client.RunAllstop("audit", build, "--json").RequireSuccess(t)
		for _, record := range harness.DecodeJSON[struct {
			Records []struct{ User, Action string }
		}](t, output).Records {
			if record.Action == "resume" {
				users = append(users, record.User)
			}
		}
		return len(users) >= len(expectedUsers)
	})
	assert.Equal(t, expectedUsers, users, output)
}
