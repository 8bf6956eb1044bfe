package breakpoints_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestTrapsKeepTheMaskAndTheActionOfSIGTRAP(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc -g -pthread", "gcc -g -O2 -pthread -static"} {
		program := compileProgram(t, compiler+" trap_signal.c")
		for _, action := range []string{"default", "handled", "ignored"} {
			t.Run(compiler+" "+action, func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, command.FreezerSignal)
				require.Greater(t, len(f.collectHits([]string{program, action}, &pb.Breakpoint{Function: "visit"})[0]), 160)

				endPath := filepath.Join(t.TempDir(), "end")
				f.setBreakpoints()
				expected := f.waitForOutcome(f.startCommand(program, action, program))
				require.Contains(t, expected.firstLine, "end")
				started := f.startCommand(program, action, endPath)
				require.Eventually(t, func() bool { output, _ := started.ReadOutput(); return len(output) > 0 }, testTimeout, time.Millisecond)
				// Each round attaches to the process and releases it.
				for range 5 {
					f.setBreakpoints()
					time.Sleep(5 * time.Millisecond)
					f.takeHits()
					f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
					require.Eventually(t, func() bool { return len(f.takeHits()) > 0 }, testTimeout, time.Millisecond)
				}
				require.NoError(t, os.WriteFile(endPath, nil, 0o644))
				require.Equal(t, expected, f.waitForOutcome(started))
			})
		}
	}
}
