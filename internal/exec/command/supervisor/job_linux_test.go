package supervisor

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSignalSparesAProcessThatReusesAReapedPID(t *testing.T) {
	other := exec.Command("cat")
	other.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := other.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, other.Start())
	j := &job{done: make(chan struct{})}
	j.firstPID.Store(int64(other.Process.Pid))
	j.isFirstReaped.Store(true)
	j.signalProcessGroup(syscall.SIGKILL)
	require.NoError(t, input.Close())
	require.NoError(t, other.Wait())
}
