package breakpoints_test

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
)

var writeCalls = []string{"write", "syscall", "send"}

func TestIgnoredSignalShortensNoWriteUnderBreakpoints(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -g writes.c"), newFixture(t, command.FreezerSignal)
	for _, call := range writeCalls {
		require.NotEmpty(t, f.collectHits([]string{program, call}, &pb.Breakpoint{Function: "visit"})[0], call)
	}
}

// The reader stops the command after each read, while the writer is in its call.
func TestStopShortensNoWrite(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -g writes.c")
	for _, freezer := range []string{command.FreezerCgroup, command.FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, freezer)
			for _, call := range writeCalls {
				f.setBreakpoints()
				expected := f.waitForOutcome(f.startCommand(program, call))
				f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
				require.Equal(t, expected, f.runWithStops(program, call), call)
			}
		})
	}
}

// runWithStops freezes the command at each hit, and checks that no stack is in the follower's code.
func (f *fixture) runWithStops(argv ...string) outcome {
	started, err := f.group.NewCommand()
	require.NoError(f.t, err)
	unwinder := started.GetRunner().NewUnwinder(f.t.Context())
	defer unwinder.Close()
	hits := make(chan chan struct{}, 1)
	require.NoError(f.t, started.StartProcess(f.t.Context(), command.Process{Argv: argv, Env: os.Environ(), HandleHit: func(ctx context.Context, _ *pb.Hit) {
		released := make(chan struct{})
		hits <- released
		breakpoints.AwaitRelease(ctx, released)
	}}))
	for {
		select {
		case released := <-hits:
			<-f.group.FreezeCommands()
			report, err := started.DescribeProcesses(f.t.Context(), pb.NativeDetail_NATIVE_DETAIL_STACKS, unwinder)
			require.NoError(f.t, err)
			for _, process := range report.Processes {
				require.NotContains(f.t, fmt.Sprint(process.Threads), "vdso")
			}
			close(released)
			f.group.ThawCommands()
		case <-started.Done():
			return f.waitForOutcome(started)
		}
	}
}
