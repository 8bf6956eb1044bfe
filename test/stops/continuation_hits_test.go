package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Each continuation counts its sites from 0, so all hits have the same execution point.
func TestBreakpointStopsInEachContinuation(t *testing.T) {
	t.Parallel()
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 3, "--controllers", "1"), `
def count_up(index):
    index += 1  # break
    if index < 4:
        continue_as(count_up, index)
    return index
def main():
    return join_thread(spawn_thread(count_up, 0))
`, nil)
	for range 4 {
		s.ResumeBuild(s.RequireStop().ThreadId)
	}
	e2e.RequireResult(t, "4", s.RequireEnd())
}

// The continuation moves to the larger node before its first statement, and counts its sites from 0 there.
func TestStepEndsAtTheFirstStatementOfAContinuationThatHasMoved(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def get_exit_code(result):
    return result.exit_code  # end
link_program = lambda: get_exit_code(run_command(["true"], cpus = 4))
def run_worker():
    count = 1
    count += 1
    continue_as(link_program)  # break
def main():
    while True: join_thread(spawn_thread(run_worker))
`
	pool := harness.StartPool(t, nil, make([][]string, 3))
	pool.Nodes[2].KillProcess()
	pool.Nodes[2].StartProcess("--slots", "4")
	pool.WaitUntilHealthy()
	s := e2e.LaunchProgram(t, pool.Client, source, nil)
	threadID := s.RequireStop().ThreadId
	for e2e.FindThread(t, s.RequireSnapshot(), "run_worker").Node == pool.Nodes[2].Name {
		s.ResumeBuild(threadID)
		threadID = s.RequireStop().ThreadId
	}
	stopped := stepThread(t, s, "next", threadID)
	require.Equal(t, "step", stopped.Reason, stopped.Text+stopped.Description)
	requireLine(t, s, threadID, dapclient.FindLine(source, "# end"))
}
