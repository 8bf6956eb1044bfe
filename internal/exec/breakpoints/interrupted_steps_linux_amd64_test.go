package breakpoints_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
)

// The program checks its children, signal masks and handler in four threads. Freezes cancel the steps at random moments.
func TestCancelledStepsLeaveTheProgramIntact(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -g -pthread trap_signal.c")
	for seed, freezer := range []string{command.FreezerCgroup, command.FreezerSignal} {
		for _, action := range []string{"default", "handled"} {
			t.Run(fmt.Sprint(freezer, " ", action), func(t *testing.T) {
				t.Parallel()
				f, random, endPath := newFixture(t, freezer), rand.New(rand.NewPCG(uint64(seed), 0)), filepath.Join(t.TempDir(), "end")
				started, err := f.group.NewCommand()
				require.NoError(t, err)
				var lastHit atomic.Pointer[pb.NativeHit]
				process := command.Process{Argv: []string{program, action, endPath, "repeat"}, Env: os.Environ(), HandleHit: func(_ context.Context, hit *pb.Hit) {
					if hit.Native != nil {
						lastHit.Store(hit.Native)
					}
				}}
				locations := []*pb.Breakpoint{{Function: "visit"}, {Function: "is_blocked", Condition: "visit_count % 7 == 0"}}
				f.setBreakpoints(locations...)
				require.NoError(t, started.StartProcess(t.Context(), process))
				require.Eventually(t, func() bool { return lastHit.Load() != nil }, testTimeout, time.Millisecond)
				for round := range uint64(100) {
					<-f.group.FreezeCommands()
					f.setBreakpoints(locations[:random.IntN(3)]...)
					request := &pb.Step{Id: round + 1, Kind: pb.StepKind(1 + random.IntN(3)), Native: &pb.NativeHit{Tid: lastHit.Load().Tid}}
					switch step := (&breakpoints.Step{Request: request, HandleWait: func() {}}); random.IntN(4) {
					case 0:
						f.group.SetStep(nil, nil)
						f.group.ThawCommands()
					case 1:
						f.group.SetStep(started, step)
						f.group.ThawCommands()
					default:
						step.IsAlone = true
						f.group.SetStep(started, step)
					}
					time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond)
				}
				<-f.group.FreezeCommands()
				f.group.SetStep(nil, nil)
				f.group.ThawCommands()
				require.NoError(t, os.WriteFile(endPath, nil, 0o644))
				actual := f.waitForOutcome(started)
				require.True(t, actual.exitCode == 0 && strings.HasSuffix(actual.firstLine, "end"), actual)
			})
		}
	}
}
