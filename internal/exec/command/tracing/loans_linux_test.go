package tracing

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

func startSleepingProcess(t *testing.T) (pid int) {
	process := exec.Command("sleep", "1000")
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	return process.Process.Pid
}

func waitForStateLetter(t *testing.T, pid int, expected byte) {
	require.Eventually(t, func() bool {
		letter, _ := kernel.ReadStateLetter(kernel.ThreadStatus{PID: pid, TID: pid}.GetPath())
		return letter == expected
	}, time.Minute, time.Millisecond, "state %c of process %d", expected, pid)
}

func TestBorrowerRunsAfterAThawHasDetachedItsThread(t *testing.T) {
	lentPID, borrowerPID := startSleepingProcess(t), startSleepingProcess(t)
	tracer := NewTracer(os.Getpid(), func(int) {})
	defer tracer.Close()
	require.NoError(t, unix.Kill(lentPID, unix.SIGSTOP))
	waitForStateLetter(t, lentPID, 'T')
	tracer.HoldStops()
	<-tracer.InterruptThreads([]int{lentPID, borrowerPID}, nil)
	waitForStateLetter(t, lentPID, 't')
	waitForStateLetter(t, borrowerPID, 't')

	<-tracer.SubmitOperation(func() { tracer.LendThread(lentPID, borrowerPID) })
	<-tracer.DetachStoppedThreads([]int{lentPID})
	tracer.ReleaseStops()
	waitForStateLetter(t, borrowerPID, 'S')
}
