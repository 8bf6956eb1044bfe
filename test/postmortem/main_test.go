//go:build linux

// Package postmortem_test checks failed builds, dumps and reverse execution on real processes.
package postmortem_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// requireSession runs a debugger. Each line of script is a command, or starts with "> " and is text that must come next in the output.
func requireSession(t *testing.T, command *exec.Cmd, script string) {
	t.Helper()
	var input, expectedTexts []string
	for line := range strings.Lines(strings.TrimSpace(script)) {
		if text, isOutput := strings.CutPrefix(strings.TrimSpace(line), "> "); isOutput {
			expectedTexts = append(expectedTexts, text)
		} else if text != "" {
			input, expectedTexts = append(input, text), append(expectedTexts, "(allstop) "+text+"\n")
		}
	}
	command.Stdin = strings.NewReader(strings.Join(input, "\n"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	harness.RequireInOrder(t, string(output), expectedTexts...)
}

// writeDump returns the path of a new dump of build.
func writeDump(t *testing.T, cluster *harness.Cluster, build string) string {
	path := filepath.Join(t.TempDir(), "échec de nuit.dump")
	cluster.RunAllstop("dump", build, "--output", path).RequireSuccess(t)
	return path
}

func newCoreCommand(t *testing.T, path string) *exec.Cmd {
	return harness.NewCommand(harness.NewContext(t), "debug", "--core", path)
}

// requireSessions runs script on a dump of build, without the pool, and then on build itself.
func requireSessions(t *testing.T, cluster *harness.Cluster, build, script string) {
	t.Helper()
	requireSession(t, newCoreCommand(t, writeDump(t, cluster, build)), script)
	requireSession(t, cluster.NewCommand("debug", "--attach", build), script)
}

// relayProgram passes a wrong number from a thread that ends, through a relay, to a checker. With hold=true, the checker waits instead of failing.
const relayProgram = `def scale(number):
    factor = 1000 if number == 2 else 10
    return number * factor

def produce(relay):
    for number in range(4):
        send_message(relay, scale(number))
    return "produced"

def forward(checker):
    seen = []
    while True:
        seen.append(receive_message())
        send_message(checker, {"size": seen[-1] + 1})
        if len(seen) == 4:
            send_message(checker, "last")
            receive_message()

def check():
    producer = receive_message(); send_message(producer, "start"); result = join_thread(producer)
    sizes = [receive_message()["size"] for _ in range(2)]
    size = receive_message()["size"]
    late = [receive_message(), receive_message()]
    send_message(get_current_thread(), "unread")
    print("checking")
    if get_param("hold", False):
        sleep_ms(3600000)
    if size > 100:
        run_command(["sh", "-c", "echo size $0 >&2; exit 3", str(size)])

def main():
    checker = spawn_thread(check, name = "checker", labels = {"os": "macos"})
    relay = spawn_thread(forward, checker, name = "relay", labels = {"os": "windows"})
    send_message(checker, spawn_thread(start, relay, name = "producer"))
    join_thread(checker)

def start(relay):
    receive_message()
    return produce(relay)
`
