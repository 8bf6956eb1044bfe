package recovery_test

import (
	"testing"

	"allstop/test/harness/e2e"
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
	p.Client.RunAllstop("drain", large.Name).RequireSuccess(t)
	p.resumeProgram()
	e2e.RequireResult(t, `null`, p.Client.WaitForBuild(build))
}
