//go:build linux

package native_test

import (
	"fmt"
	"os"
	"regexp"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMessagesOfLogpointsOnTheClientSurviveAFailover(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const messageCount = 1500
	pool, directory := harness.StartPool(t, nil, [][]string{nil, nil, nil}), t.TempDir()
	e, build := attachToPollingBuild(t, pool.Client, pool.Client.ConfigPath, directory, fmt.Sprintf("build first: poll\n  arguments = %d flag\n", messageCount))
	e.replaceBreakpoints(dap.SourceBreakpoint{Line: 6, LogMessage: "pass {index};"})
	var expected, messages []string
	for index := messageCount - 1; index >= 0; index-- {
		require.NoError(t, os.WriteFile(fmt.Sprint(directory, "/flag", index), nil, 0o644))
		expected = append(expected, fmt.Sprintf("pass %d;", len(expected)))
	}
	coordinator := pool.GetCoordinator(build)
	for len(messages) == 0 || messages[len(messages)-1] != expected[messageCount-1] {
		event, err := e.WaitForEvent(harness.NewContext(t), "output")
		require.NoError(t, err)
		if messages = append(messages, regexp.MustCompile(`pass \d+;`).FindAllString(string(event.Body), -1)...); len(messages) > 0 && coordinator != nil {
			// The client reaches the new coordinator before the session can.
			harness.SignalProcess(t, e.GetProcess(), syscall.SIGSTOP)
			coordinator.KillProcess()
			pool.Client.PauseBuild(build)
			pool.Client.RunAllstop("resume", build).RequireSuccess(t)
			require.NoError(t, e.GetProcess().Signal(syscall.SIGCONT))
			coordinator = nil
		}
	}
	require.Equal(t, expected, messages)
	require.Equal(t, "succeeded", pool.Client.WaitForBuild(build).State)
}
