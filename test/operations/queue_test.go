//go:build linux

package operations_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestDebuggersSayThatTheirBuildIsQueued(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, controllerFlags: []string{"--max-running-builds", "1"}})
	p.waitForLog(p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n"), "started")
	ctx, program, config := harness.NewContext(t), harness.WriteProgram(t, "def main(): return 1"), p.getPath("operator.credentials")
	startDebugger := func(expectedBuild string) *exec.Cmd {
		command := harness.NewCommand(ctx, "debug", program, "--config", config)
		command.Stdin = strings.NewReader("run\n")
		stderr, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		notice, _ := bufio.NewReader(stderr).ReadString('\n')
		require.Contains(t, notice, "Build "+expectedBuild+" is queued")
		return command
	}

	interrupted := startDebugger("b-2")
	require.NoError(t, interrupted.Process.Signal(os.Interrupt))
	require.Error(t, interrupted.Wait())
	require.Equal(t, "cancelled", p.waitForBuild("b-2").State)

	admitted := startDebugger("b-3")
	adapter, launched := harness.StartAdapter(t), make(chan error, 1)
	go func() {
		launched <- adapter.BeginSession(ctx, "launch", dapclient.Object{"program": program, "config": config}, func() error { return nil })
	}()
	event, err := adapter.WaitForEvent(ctx, "output")
	require.NoError(t, err)
	require.Contains(t, harness.DecodeJSON[dap.OutputEventBody](t, event.Body).Output, "Build b-4 is queued")

	p.releaseThreads()
	require.NoError(t, admitted.Wait())
	require.NoError(t, <-launched)
	p.requireResult("b-3", "1")
	p.requireResult("b-4", "1")
}
