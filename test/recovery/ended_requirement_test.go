package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

func TestRequirementOfAnEndedThreadBlocksNoDrain(t *testing.T) {
	p := startRelocationPool(t, 31)
	first := p.addWorker(2)
	build := p.submitProgram(`
def link():
    get_node()  # The thread can now move only with its shard.
    wait_for_test()
    run_command(["true"], cpus = 4)
def wait_for_message():
    receive_message()
def main():
    receiver = spawn_thread(wait_for_message, labels = {"role": "worker"})
    join_thread(spawn_thread(link, labels = {"role": "worker"}))
    print("linked")
    wait_for_test()
    send_message(receiver, None)
    join_thread(receiver)
`)
	p.addWorker(2)
	p.Client.RunAllstop("drain", first.Name).RequireSuccess(t)
	p.Client.RunAllstop("drain", "--undo", first.Name).RequireSuccess(t)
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
	knownbug.ExpectFailure(t, "programs-31", true, hasDrained)
}
