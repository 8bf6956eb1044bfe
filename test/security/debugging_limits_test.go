//go:build linux

package security_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const deepStackProgram = `
def recurse(depth):
    return recurse(depth - 1) if depth else breakpoint()

def main():
    recurse(2500)

def never_called():
`

func TestLimitsOfDebuggersSpareAnotherBuild(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	requireProgress := p.startBystander()
	s := e2e.LaunchProgram(t, p.Cluster, deepStackProgram+strings.Repeat("    print()\n", 2001), nil)
	frames, err := s.GetStack(s.Context, s.RequireStop().ThreadId)
	require.NoError(t, err)
	require.Len(t, frames, 2000, "ReportedFrameCount")

	evaluate := func(expression string) error {
		_, err := s.EvaluateExpression(s.Context, frames[0].Id, expression)
		return err
	}
	require.NoError(t, evaluate(fmt.Sprintf("len('%s')", strings.Repeat("x", 65_000))))
	require.ErrorContains(t, evaluate(fmt.Sprintf("len('%s')", strings.Repeat("x", 65_536))), "65536", "QuerySize")
	require.NoError(t, evaluate("len([0 for _ in range(400000) if False])"))
	require.ErrorContains(t, evaluate("len([0 for _ in range(5000000) if False])"), "limit of 5000000 steps", "EvaluationSteps")

	var breakpoints []dap.SourceBreakpoint
	for index := range 2001 {
		breakpoints = append(breakpoints, dap.SourceBreakpoint{Line: strings.Count(deepStackProgram, "\n") + 1 + index})
	}
	require.NoError(t, s.SetBreakpoints(s.Context, frames[0].Source.Path, breakpoints[:2000]...))
	require.ErrorContains(t, s.SetBreakpoints(s.Context, frames[0].Source.Path, breakpoints...), "2001 breakpoints exceed the limit of 2000", "BreakpointCount")
	requireProgress(p)
}

func TestSharedUserCountIsLimited(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	arguments := []string{"share", p.SubmitProgram(idleProgram)}
	for index := range 1001 {
		arguments = append(arguments, fmt.Sprint("user-", index))
	}
	requireRefusal(t, p.RunAllstop(arguments...), exitUsage, "1001 users, and the limit is 1000")
	p.RunAllstop(arguments[:1002]...).RequireSuccess(t)
	requireRefusal(t, p.RunAllstop("share", arguments[1], "user-1000"), exitPermission, "1001 users, and the limit is 1000")
}

// The arguments of a live thread stay in memory, so they count towards its node's part. The spawner has copies, so it runs on another node.
func TestNodeDumpSizeSparesAnotherBuild(t *testing.T) {
	t.Parallel()
	const source = `
def hold_text(parent, text):
    send_message(parent, None)
    receive_message()

def spawn_holders():
    for _ in range(%d):
        spawn_thread(hold_text, get_current_thread(), "x" * (1 << 20), labels = {"os": "windows"})
        receive_message()
    print("ready")
    receive_message()

def main():
    join_thread(spawn_thread(spawn_holders, labels = {"os": "linux"}))
`
	p := startPool(t)
	requireProgress := p.startBystander()
	dumpBuild := func(mebibyteCount int) harness.Result {
		build := p.SubmitProgram(fmt.Sprintf(source, mebibyteCount))
		p.WaitForLog(build, "ready")
		p.PauseBuild(build)
		defer p.RunAllstop("kill", build)
		return p.RunAllstop("dump", build, "--output", filepath.Join(t.TempDir(), "build.dump"))
	}
	dumpBuild(63).RequireSuccess(t)
	requireRefusal(t, dumpBuild(65), exitUsage, `part of the dump has 68\d+ bytes, which exceeds the limit of 67108864`)
	requireProgress(p)
}
