package command

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// The thaw detaches the threads of a signalled process, whose observed system calls then fail with ENOSYS.
func TestFreezerDoesNotSignalAThreadThatExitedAfterItsListing(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	thread := kernel.ThreadStatus{PID: child.Process.Pid, TID: child.Process.Pid, State: kernel.StateUninterruptible}
	require.NoError(t, child.Process.Kill())
	waitUntil(t, "a zombie", func() bool {
		letter, _ := kernel.ReadStateLetter(thread.GetPath())
		return letter == 'Z'
	})
	tracer := tracing.NewTracer(thread.PID, func(int) {})
	defer tracer.Close()
	<-tracer.InterruptThreads([]int{thread.TID}, nil)
	require.Equal(t, map[int]bool{thread.TID: false}, tracer.GetInterruptResults())

	for _, earlierResults := range []map[int]bool{{}, {thread.TID: true}} {
		f := &signalFreezer{signalledPIDs: map[int]bool{}, wokenTIDs: map[int]bool{}}
		_, _, err := f.stopThreads(tracer, []kernel.ThreadStatus{thread}, earlierResults)
		require.NoError(t, err)
		require.Empty(t, f.signalledPIDs)
	}
}
