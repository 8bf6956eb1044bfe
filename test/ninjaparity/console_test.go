//go:build linux

package ninjaparity_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The console command ends only after the build has passed the signal on to the other command.
func TestTerminatedBuildWaitsForItsConsoleCommand(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.runShell("mkfifo out/started out/signalled")
		p.writeFile("console.sh", "echo > started; read line < signalled; sleep 0.2; echo late > console; touch ended\n")
		p.writeFile("other.sh", "trap 'echo > signalled' TERM; read line < started; "+waitAtGate+"\n")
		p.addEdge("console:", "sh ../console.sh >/dev/null 2>&1; true", "pool = console")
		p.addEdge("other:", "sh ../other.sh >/dev/null 2>&1")
		build := p.startUntilGate("-j2")
		require.NoError(t, build.command.Process.Signal(syscall.SIGTERM))
		require.NotZero(t, build.waitForExit())
		require.FileExists(t, p.getPath("out/ended"))
		require.NoFileExists(t, p.getPath("out/console"))
	})
}
