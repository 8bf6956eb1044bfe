package testsuite

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"allstop/internal/base/processgroup"
	"allstop/internal/base/wakeup"
	"allstop/internal/build/ninjabuild"
)

// groupPollInterval is the time between two checks whether a process group still has a member.
const groupPollInterval = 10 * time.Millisecond

// terminateGroups ends the process groups of a run of test whose ctx has ended. They first get Test.TimeoutSignal, or else the signal of
// the interrupt, and time to handle it. waitForExit reaps the first process, which has no time limit after SIGINT.
func terminateGroups(ctx context.Context, test *Test, groupIDs []int, waitForExit func() error) {
	sendSignal := func(signal syscall.Signal) {
		groupIDs = slices.DeleteFunc(groupIDs, func(groupID int) bool { return processgroup.SendSignal(groupID, signal) != nil })
	}
	defer sendSignal(syscall.SIGKILL)
	signal := ninjabuild.GetInterruptSignal(ctx)
	if test.TimeoutSignal != 0 || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		signal = test.TimeoutSignal
	}
	if signal == 0 {
		return
	}
	sendSignal(signal)
	// Job control may have stopped a process that has used the terminal.
	sendSignal(processgroup.ContinueSignal)
	exited := make(chan struct{})
	go func() {
		_ = waitForExit() // runProcess reports the error.
		close(exited)
	}()
	deadline := time.Now().Add(processgroup.CleanupTimeout)
	for len(groupIDs) > 0 && (time.Now().Before(deadline) || signal == syscall.SIGINT && !wakeup.IsClosed(exited)) {
		time.Sleep(groupPollInterval)
		sendSignal(0)
	}
}
