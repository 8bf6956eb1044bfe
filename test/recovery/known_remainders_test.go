package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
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
	drain, drained := p.Client.NewCommand("drain", large.Name), make(chan error, 1)
	go func() { drained <- drain.Run() }()
	// The bug is an endless wait, so only a duration can show it.
	time.Sleep(10 * time.Second)
	hasDrained := len(drained) > 0
	p.resumeProgram()
	e2e.RequireResult(t, `null`, p.Client.WaitForBuild(build))
	require.NoError(t, <-drained)
	knownbug.ExpectFailure(t, "storage-3", true, hasDrained)
}
