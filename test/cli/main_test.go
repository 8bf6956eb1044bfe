//go:build linux

// Package cli_test tests the allstop command on real processes.
package cli_test

import (
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// idleProgram logs "ready" and then runs until it is killed.
const idleProgram = `
def serve():
    receive_message()

def main():
    threads = [spawn_thread(serve, name = "server\x1b[2J") for _ in range(3)]
    print("ready")
    sleep_ms(3600000)
`

// transcript collects the output of a running process.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
	// offset is the end of the last match of expectText.
	offset int
}

func (o *transcript) Write(content []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(content)
}

func (o *transcript) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// expectText waits until expected appears after the previous match.
func (o *transcript) expectText(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, "the output contains "+expected, func() bool { return strings.Contains(o.String()[o.offset:], expected) })
	o.offset += strings.Index(o.String()[o.offset:], expected) + len(expected)
}

func startCommand(t *testing.T, command *exec.Cmd) (stdout, stderr *transcript) {
	stdout, stderr = &transcript{}, &transcript{}
	command.Stdout, command.Stderr = stdout, stderr
	require.NoError(t, command.Start())
	return stdout, stderr
}

func waitForExitCode(command *exec.Cmd) int {
	_ = command.Wait()
	return command.ProcessState.ExitCode()
}

func requireFailure(t *testing.T, result harness.Result, exitCode int, message string) {
	t.Helper()
	require.Equal(t, exitCode, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, message)
}

var requireInOrder = harness.RequireInOrder
