//go:build linux

package suites_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// A local test waits for its tracer at its next fork, which is the client.
func TestSuspensionOfTheClientDoesNotCountAgainstALocalTimeout(t *testing.T) {
	t.Parallel()
	directory := configureCMake(t, `script(waits "touch ready && until test -e released\n do sleep 0.05\n done && sleep 0.5" TIMEOUT 8 ENVIRONMENT_MODIFICATION HOME=unset:)`)
	command := harness.BorrowCluster(t).NewCommand("test", "-C", directory)
	require.NoError(t, command.Start())
	waitForPath(t, directory+"/ready")
	harness.SignalProcess(t, command.Process, syscall.SIGSTOP)
	require.NoError(t, os.WriteFile(directory+"/released", nil, 0o644))
	startTime := time.Now()
	harness.WaitUntil(t, "the timeout has passed", func() bool { return time.Since(startTime) > 9*time.Second })
	harness.SignalProcess(t, command.Process, syscall.SIGCONT)
	require.NoError(t, command.Wait())
}
