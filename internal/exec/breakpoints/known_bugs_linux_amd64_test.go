package breakpoints_test

import (
	"context"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness/knownbug"
)

func TestTrapKeepsAMaskThatGeneratedCodeHasSet(t *testing.T) {
	t.Parallel()
	argv, f := []string{compileProgram(t, "gcc -g -pthread transparency.c"), "block_in_generated_code"}, newFixture(t, command.FreezerSignal)
	require.NoError(t, exec.Command(argv[0], argv[1]).Run())
	f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
	knownbug.ExpectFailure(t, "J25", outcome{}, f.waitForOutcome(f.startCommand(argv...)))
}

func TestExitCodeOfAStaticProgramWithUBSanIsNoReport(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -static -fsanitize=undefined plain_failure.c"), newFixture(t, command.FreezerSignal)
	started, err := f.group.NewCommand()
	require.NoError(t, err)
	var hasHit atomic.Bool
	require.NoError(t, started.StartProcess(t.Context(), command.Process{
		Argv: []string{program}, RecordsCrashes: true, ReportsAllCrashes: true, HandleHit: func(context.Context, *pb.Hit) { hasHit.Store(true) },
	}))
	require.Equal(t, outcome{exitCode: 1}, f.waitForOutcome(started))
	knownbug.ExpectFailure(t, "V9", false, hasHit.Load())
}
