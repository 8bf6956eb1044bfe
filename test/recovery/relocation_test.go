package recovery_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// relocationPrelude's wait_for_test returns once the test has killed its command.
const relocationPrelude = `
def sleep():
    run_command(["sleep", get_param("duration")], check = False)
def wait_for_test():
    join_thread(spawn_thread(sleep, labels = {"role": "waiter"}))
`

// relocationPool has four nodes with two slots. node-0 has the label role=waiter.
type relocationPool struct {
	*harness.Pool
	t        *testing.T
	duration string
}

func startRelocationPool(t *testing.T, index int) relocationPool {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "role=waiter"}, nil, nil, nil})
	return relocationPool{pool, t, fmt.Sprintf("500%d.%d", index, os.Getpid())}
}

func (p relocationPool) addWorker(slotCount int) *harness.Daemon {
	node := p.AddNode("--label", "role=worker")
	node.KillProcess()
	node.StartProcess("--slots", fmt.Sprint(slotCount))
	p.WaitUntilHealthy()
	return node
}

func (p relocationPool) submitProgram(source string) string {
	build := p.Client.SubmitProgram(relocationPrelude+source, "duration="+p.duration)
	e2e.WaitForProcess(p.t, "sleep", p.duration)
	return build
}

func (p relocationPool) resumeProgram() {
	require.NoError(p.t, syscall.Kill(e2e.WaitForProcess(p.t, "sleep", p.duration), syscall.SIGKILL))
}

func (p relocationPool) waitForReason(text string) {
	harness.WaitUntil(p.t, "ps says why the build waits", func() bool { return strings.Contains(p.Client.RunAllstop("ps").RequireSuccess(p.t), text) })
}

func TestRecoveredThreadWaitsForALargeNodeOnlyWhileItNeedsOne(t *testing.T) {
	p := startRelocationPool(t, 0)
	large := p.addWorker(4)
	build := p.submitProgram(`
def link():
    run_command(["true"], cpus = 4)
    get_node()
    wait_for_test()
    print("ran on", run_command(["echo", "any node"]).stdout)
    return run_command(["echo", "linked"], cpus = 4).stdout
def main():
    return join_thread(spawn_thread(link, labels = {"role": "worker"}))
`)
	p.addWorker(2)
	large.KillProcess()
	p.resumeProgram()
	p.Client.WaitForLog(build, "ran on any node")
	harness.WaitUntil(t, "the build waits or has ended", func() bool {
		return strings.Contains(p.Client.RunAllstop("ps").Stdout, "slots>=") || !strings.Contains(p.Client.RunAllstop("ps").Stdout, "running")
	})
	large.StartProcess("--slots", "4")
	e2e.RequireResult(t, `"linked\n"`, p.Client.WaitForBuild(build))
}

func TestThreadThatHasMovedToTheOnlyLargeNodeSurvivesIt(t *testing.T) {
	p := startRelocationPool(t, 1)
	// The large node joins after the thread has started, so the thread must move.
	build := p.submitProgram(`
def link():
    wait_for_test()
    run_command(["true"], cpus = 4)
    print("linked")
    wait_for_test()
    return run_command(["echo", "tested"]).stdout
def main():
    return join_thread(spawn_thread(link))
`)
	large := p.addWorker(4)
	p.resumeProgram()
	p.Client.WaitForLog(build, "linked")
	large.KillProcess()
	p.resumeProgram()
	e2e.RequireResult(t, `"tested\n"`, p.Client.WaitForBuild(build))
}

const endedWorkerProgram = `
def sign():
    return write_artifact("signature"), get_node().labels["role"]
def main():
    signer = spawn_thread(sign, labels = {"role": "worker"})
    signature, _ = join_thread(signer)
    wait_for_test()
    send_message(signer, "stop")
    print("read", read_artifact(signature))
    return join_thread(spawn_thread(sign, labels = {"role": "worker"}))[1]
`

func TestLabelOfAnEndedThreadBlocksNoRecovery(t *testing.T) {
	p := startRelocationPool(t, 2)
	worker := p.addWorker(2)
	build := p.submitProgram(endedWorkerProgram)
	worker.KillProcess()
	p.resumeProgram()
	p.Client.WaitForLog(build, "read signature")
	// A new thread with the label must not run on the node that has taken the shard.
	p.waitForReason(`"role": "worker"`)
	worker.StartProcess()
	e2e.RequireResult(t, `"worker"`, p.Client.WaitForBuild(build))
}

func TestLabelOfAnEndedThreadBlocksNoDrain(t *testing.T) {
	p := startRelocationPool(t, 3)
	worker := p.addWorker(2)
	build := p.submitProgram(endedWorkerProgram)
	p.Client.RunAllstop("drain", worker.Name).RequireSuccess(t)
	p.Client.RunAllstop("drain", "--undo", worker.Name).RequireSuccess(t)
	p.resumeProgram()
	e2e.RequireResult(t, `"worker"`, p.Client.WaitForBuild(build))
}
