//go:build linux

package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"allstop/test/harness"
)

func TestReportNamesASenderThatHasEnded(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	build := cluster.SubmitProgram(`
def send(parent):
    send_message(parent, 1)
def main():
    join_thread(spawn_thread(send, get_current_thread(), name = "early-" + "sender"))
    print("joined")
    sleep_ms(3600000)
`)
	cluster.WaitForLog(build, "joined")
	path := filepath.Join(t.TempDir(), "stop.html")
	harness.WaitUntil(t, "the report names the sender", func() bool {
		cluster.RunAllstop("pause", build)
		cluster.RunAllstop("inspect", build, "--html", path).RequireSuccess(t)
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return strings.Contains(harness.ReadFile(t, path), "(early-sender, ended)")
	})
	cluster.RunAllstop("kill", build).RequireSuccess(t)
}
