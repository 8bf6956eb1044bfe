package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/e2e"
)

func TestDrainMovesAThreadThatNoLongerNeedsTheLargeNode(t *testing.T) {
	p := startRelocationPool(t, 93)
	build := p.submitProgram(`
def link():
    wait_for_test()
    run_command(["true"], cpus = 4)
    print("linked")
    wait_for_test()
def main():
    join_thread(spawn_thread(link))
`)
	large := p.addWorker(4)
	p.resumeProgram()
	p.Client.WaitForLog(build, "linked")
	p.Client.RunAllstop("drain", large.Name).RequireSuccess(t)
	large.KillProcess()
	p.resumeProgram()
	e2e.RequireResult(t, `null`, p.Client.WaitForBuild(build))
}

func TestDrainWaitsForCommandsThatNeedTheLargeNode(t *testing.T) {
	p := startRelocationPool(t, 94)
	build := p.submitProgram(`
def link():
    wait_for_test()
    print("linking")
    run_command(["sleep", get_param("duration")], cpus = 4, check = False)
    for _ in range(5):
        run_command(["sleep", "0.1"], cpus = 4)
def main():
    join_thread(spawn_thread(link))
`)
	large := p.addWorker(4)
	p.resumeProgram()
	p.Client.WaitForLog(build, "linking")
	e2e.WaitForProcess(t, "sleep", p.duration)
	drain, drained := p.Client.NewCommand("drain", large.Name), make(chan error, 1)
	go func() { drained <- drain.Run() }()
	// Only a duration can show that the drain waits.
	time.Sleep(2 * time.Second)
	require.Empty(t, drained)
	p.resumeProgram()
	e2e.RequireResult(t, `null`, p.Client.WaitForBuild(build))
	require.NoError(t, <-drained)
}

func TestThreadReturnsToADrainedNodeForItsNextLargeCommand(t *testing.T) {
	p := startRelocationPool(t, 95)
	build := p.submitProgram(`
def link():
    wait_for_test()
    run_command(["true"], cpus = 4)
    run_command(["true"])
    print("linked")
    wait_for_test()
    sleep_ms(1000)
    run_command(["true"], cpus = 4)
    print("linked again")
    wait_for_test()
def main():
    join_thread(spawn_thread(link))
`)
	large := p.addWorker(4)
	p.resumeProgram()
	p.Client.WaitForLog(build, "linked")
	p.Client.RunAllstop("drain", large.Name).RequireSuccess(t)
	p.resumeProgram()
	p.Client.WaitForLog(build, "linked again")
	p.Client.RunAllstop("drain", large.Name).RequireSuccess(t)
	large.KillProcess()
	p.resumeProgram()
	e2e.RequireResult(t, `null`, p.Client.WaitForBuild(build))
}
