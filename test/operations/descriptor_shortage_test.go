package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestNodeWithoutDescriptorsIsImpairedAndItsBuildGoesOn(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 4})
	build := p.submitProgram(`
def work():
    print("ready on", get_node().name)
    receive_message()
    return run_command(["echo", "done"]).stdout

def release(threads):
    wait_for_release()
    for thread in threads:
        send_message(thread, None)

def main():
    threads = [spawn_thread(work) for _ in range(16)]
    join_thread(spawn_thread(release, threads, labels = {"name": "n0"}))
    return len([thread for thread in threads if join_thread(thread) == "done\n"])
`)
	p.waitForLog(build, "ready on n3")
	var limit unix.Rlimit
	pid := p.nodes[3].command.Process.Pid
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	waitForImpairment := func(expectedKind string) {
		harness.WaitUntil(t, "n3 has the impairment "+expectedKind, func() bool {
			kind, _ := p.getImpairment("n3")
			return kind == expectedKind
		})
	}
	p.releaseThreads()
	p.requireResult(build, "16")
	waitForImpairment("resources")
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
	waitForImpairment("")
}
