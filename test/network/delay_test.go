//go:build linux

package network_test

import (
	"testing"
	"time"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/testnet"
)

func TestDebuggedBuildSucceedsOverSlowLinks(t *testing.T) {
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	pool.Network.SetConditions("*", "*", testnet.Conditions{RoundTrip: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, BitsPerSecond: 20_000_000})
	session := e2e.LaunchProgram(t, pool.Client, `
def produce_artifact():
    return run_command(["sh", "-c", "echo content > output"], outputs = ["output"]).outputs["output"]

def main():
    artifacts = [join_thread(spawn_thread(produce_artifact)) for _ in range(3)]
    return [read_artifact(artifact) for artifact in artifacts]  # break
`, nil)
	session.ResumeBuild(session.RequireStop().ThreadId)
	e2e.RequireResult(t, `["content\n", "content\n", "content\n"]`, session.RequireEnd())
}
