package breakpoints_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestExitOfAStaticProgramIsAReportOnlyIfUBSanCausesIt(t *testing.T) {
	t.Parallel()
	for _, linkage := range []string{"-static", "-static-pie", "-static-libubsan"} {
		t.Run(linkage, func(t *testing.T) { checkExitReports(t, linkage) })
	}
}

func checkExitReports(t *testing.T, linkage string) {
	program, f := compileProgram(t, "gcc "+linkage+" -fsanitize=undefined -fno-sanitize-recover plain_failure.c"), newFixture(t, command.FreezerSignal)
	for isReport, argv := range map[bool][]string{false: {program}, true: {program, "overflow"}} {
		started, err := f.group.NewCommand()
		require.NoError(t, err)
		var hasHit atomic.Bool
		require.NoError(t, started.StartProcess(t.Context(), command.Process{
			Argv: argv, RecordsCrashes: true, ReportsAllCrashes: true, HandleHit: func(context.Context, *pb.Hit) { hasHit.Store(true) },
		}))
		require.Equal(t, 1, f.waitForOutcome(started).exitCode)
		require.Equal(t, isReport, hasHit.Load(), argv)
	}
}
