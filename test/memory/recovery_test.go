package memory_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const sequentialWorkersSource = `
def main():
    threads = []
    for _ in range(60):
        threads.append(spawn_thread(work, get_current_thread(), labels = {"os": "linux"}))
        receive_message()
    print("ready")
    wait_for_file(get_param("gate"))
    for thread in threads:
        send_message(thread, None)
        join_thread(thread)
`

const smallTemporariesSource = `
def send_length(parent):
    texts = [str(index % 10) * 100000 for index in range(300)]
    send_message(parent, len(texts))
    pass
def work(parent):
    send_length(parent)
    receive_message()
`

// killWorkersInStop runs the function work of source in 60 threads, each once the previous one has sent a message. It then stops
// the build and kills a node of theirs. isRecovered reports whether a refresh gives a complete stop, and finishBuild requires its success.
func killWorkersInStop(t *testing.T, memoryLimit, source string) (isRecovered func() bool, finishBuild func()) {
	t.Setenv("GOMEMLIMIT", memoryLimit)
	cluster, gatePath := harness.StartCluster(t, 4), filepath.Join(t.TempDir(), "go")
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+source+sequentialWorkersSource, "gate="+gatePath)
	cluster.WaitForLog(build, "ready")
	node := e2e.FindThread(t, cluster.PauseBuild(build), "work").Node
	cluster.KillMember(node)
	isRecovered = func() bool {
		cluster.RunAllstop("refresh", build).RequireSuccess(t)
		snapshot := cluster.InspectBuild(build)
		return snapshot.Complete && !slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Node == node })
	}
	return isRecovered, func() {
		e2e.CreateFile(t, gatePath)
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
	}
}

func TestRecoveredThreadsWithLargeTemporariesCompleteAStop(t *testing.T) {
	isRecovered, finishBuild := killWorkersInStop(t, "3GiB", `
def work(parent):
    send_message(parent, (lambda: len("a" * 10000000))())
    receive_message()
`)
	harness.WaitUntil(t, "the stop is complete after the recovery", isRecovered)
	finishBuild()
}

// The replay ends at the last call of each thread, where its value was still alive. Together these values exceed the heap.
func TestRecoveredThreadsThatDroppedALargeValueCompleteAStop(t *testing.T) {
	isRecovered, finishBuild := killWorkersInStop(t, "320MiB", `
def send_length(parent):
    text = "a" * 10000000
    send_message(parent, len(text))
    pass
def work(parent):
    send_length(parent)
    receive_message()
`)
	harness.WaitUntil(t, "the stop is complete after the recovery", isRecovered)
	finishBuild()
}

// No stop has seen the threads, so each replay ends with its value. A debugger then asks for all of them, which together exceed the heap.
func TestVariablesOfRecoveredThreadsStayWithinTheHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "320MiB")
	cluster, gatePath := harness.StartCluster(t, 4), filepath.Join(t.TempDir(), "go")
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+smallTemporariesSource+sequentialWorkersSource, "gate="+gatePath)
	cluster.WaitForLog(build, "ready")
	// Only node-0 and node-1 have the label of the threads.
	cluster.KillMember("node-1")
	cluster.RunAllstop("pause", build)
	cluster.WaitForCompleteStop(build)
	command := cluster.NewCommand("debug", "--attach", build)
	command.Stdin = strings.NewReader("thread apply function=send_length print len(texts)\ndetach stopped\n")
	output := harness.RunCommand(t, command).RequireSuccess(t)
	require.Greater(t, strings.Count(output, "= 300\n"), 10, output)
	e2e.CreateFile(t, gatePath)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
}

// No element of texts is large enough for a reservation, so all replays may hold their lists at once.
func TestRecoveredThreadsWithManySmallTemporariesStayWithinTheHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "512MiB")
	cluster, gatePath := harness.StartCluster(t, 4), filepath.Join(t.TempDir(), "go")
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+smallTemporariesSource+sequentialWorkersSource, "gate="+gatePath)
	cluster.WaitForLog(build, "ready")
	cluster.KillMember("node-1")
	e2e.CreateFile(t, gatePath)
	e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
}
