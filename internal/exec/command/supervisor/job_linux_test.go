package supervisor

import (
	"os"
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

func TestSignalSparesAForeignGroupWithoutALeader(t *testing.T) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	own, foreign := os.NewFile(uintptr(descriptors[0]), "own"), os.NewFile(uintptr(descriptors[1]), "foreign")
	defer own.Close()
	leader := exec.Command("sh", "-c", "cat <&3 >&3 &")
	leader.SysProcAttr, leader.ExtraFiles = &syscall.SysProcAttr{Setpgid: true}, []*os.File{foreign}
	require.NoError(t, leader.Run())
	require.NoError(t, foreign.Close())
	j := &job{done: make(chan struct{})}
	j.firstPID.Store(int64(leader.Process.Pid))
	j.isFirstReaped.Store(true)
	j.signalProcessGroup(syscall.SIGKILL)
	_, err = own.WriteString("x")
	require.NoError(t, err)
	_, err = own.Read(make([]byte, 1))
	require.NoError(t, err)
}
