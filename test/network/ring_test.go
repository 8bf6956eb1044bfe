//go:build linux

package network_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const (
	// workerCount repeats a constant of ringProgram.
	workerCount = 8
	// progressTimeout bounds each call of the client beside a fault. A silent member is declared dead after 4 s.
	progressTimeout = 30 * time.Second
)

// ringProgram is a ring of workers. In each round, a worker extends the artifact of its predecessor with
// a command and sends it to its successor, so no worker ends unless messages and artifacts pass between all.
const ringProgram = `
WORKER_COUNT = 8

def run_directory():
    return receive_message()

def run_worker(directory, index):
    successor = join_thread(directory)[(index + 1) % WORKER_COUNT]
    artifact = write_artifact(get_param("name", ""))
    for round_index in range(get_param("round_count", 0)):
        send_message(successor, artifact)
        inputs = {"input": receive_message()}
        argv = ["sh", "-c", 'cat input > output; printf " $0" >> output', str(index)]
        artifact = run_command(argv, inputs = inputs, outputs = ["output"]).outputs["output"]
        print("round", round_index, "of worker", index)
        sleep_ms(200)
    return sync_artifact(artifact)

def main():
    directory = spawn_thread(run_directory)
    workers = [spawn_thread(run_worker, directory, index) for index in range(WORKER_COUNT)]
    send_message(directory, workers)
    return [join_thread(worker) for worker in workers][0]
`

// ring is a build of ringProgram.
type ring struct {
	t           *testing.T
	pool        *harness.Pool
	build, name string
	roundCount  int
}

func submitRing(t *testing.T, pool *harness.Pool, name string, roundCount int) *ring {
	t.Helper()
	r := &ring{t: t, pool: pool, name: name, roundCount: roundCount}
	output := r.runClient("run", harness.WriteProgram(t, ringProgram), "--detach", "--json", "--param=name="+name, fmt.Sprint("--param=round_count=", roundCount))
	r.build = harness.DecodeJSON[dapclient.Build](t, output).Build
	return r
}

// runClient requires success within progressTimeout, and returns the standard output.
func (r *ring) runClient(arguments ...string) string {
	r.t.Helper()
	var stdout, stderr strings.Builder
	command := r.pool.Client.NewCommand(arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	require.NoError(r.t, command.Start())
	timer := time.AfterFunc(progressTimeout, func() { _ = command.Process.Kill() })
	err := command.Wait()
	require.True(r.t, timer.Stop(), "allstop %q of the build %q took more than %v: %s", arguments, r.name, progressTimeout, &stderr)
	require.NoError(r.t, err, "allstop %q of the build %q: %s%s", arguments, r.name, &stdout, &stderr)
	return stdout.String()
}

// waitUntilRunningEverywhere returns once a worker on each node has completed a round.
func (r *ring) waitUntilRunningEverywhere() {
	r.t.Helper()
	harness.WaitUntil(r.t, "each node has printed a line", func() bool {
		nodes := map[string]bool{}
		for line := range strings.Lines(r.runClient("logs", r.build, "--json")) {
			nodes[harness.DecodeJSON[struct{ Node string }](r.t, line).Node] = true
		}
		return len(nodes) == len(r.pool.Nodes)
	})
}

// requireSuccess checks the result, the log and the downloaded output of the build against a clean run.
func (r *ring) requireSuccess() {
	r.t.Helper()
	expected := r.name
	for distance := r.roundCount - 1; distance >= 0; distance-- {
		expected += fmt.Sprint(" ", (workerCount-distance%workerCount)%workerCount)
	}
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(expected)))
	build := harness.DecodeJSON[dapclient.Build](r.t, r.runClient("wait", r.build, "--json"))
	e2e.RequireResult(r.t, fmt.Sprintf(`{"digest": %q, "size": %d}`, digest, len(expected)), build)
	require.Equal(r.t, workerCount*r.roundCount, strings.Count(r.runClient("logs", r.build), " of worker "))
	path := filepath.Join(r.t.TempDir(), "output")
	r.runClient("artifact", "get", digest, "--output", path)
	require.Equal(r.t, expected, e2e.ReadFile(path))
}
