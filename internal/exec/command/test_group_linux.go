package command

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"allstop/internal/base/processgroup"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/command/tracing"
)

// testGroup is the process group of a CTest test that runs in place. Under ctest, a test is a member of the group of ctest itself.
// With Process.SharesTerminal it likewise joins the group of this process, since only that one may use the terminal. Otherwise it joins
// a new group, whose leader is no descendant of the supervisor and so no process of the command. The zero value is for other commands.
type testGroup struct {
	isShared bool
	// member leads the new group, or shows whether the shared one has been signaled.
	member *processgroup.IdleMember
	// released ends when the test may receive a Ctrl-C. It is nil unless isShared is set.
	released context.Context
	release  context.CancelFunc
}

// prepareGroup completes request, and returns the descriptors that must follow those of the command's output.
func (g *testGroup) prepareGroup(process Process, request *supervisor.PrepareRequest) (streams []*os.File, err error) {
	if process.Convention != ConventionCTest {
		return nil, nil
	}
	if g.isShared = process.SharesTerminal; g.isShared {
		request.ProcessGroupID, request.HasJobControl, request.HasStdin = unix.Getpgrp(), hasJobControl(), true
		g.released, g.release = context.WithCancel(context.Background())
		return []*os.File{os.Stdin}, nil
	}
	if g.member, err = processgroup.StartIdleMember(processgroup.NewAttributes()); err != nil {
		return nil, fmt.Errorf("create a process group: %w", err)
	}
	request.GroupLeaderPID = g.member.GetPID()
	return nil, nil
}

// hasJobControl reports whether the nearest ancestor outside the group of this process is in its session, as an interactive shell is.
func hasJobControl() bool {
	ownSession, _ := unix.Getsid(0) // This process exists.
	for pid := os.Getppid(); pid != 0; pid = int(kernel.ParseField(kernel.ReadThreadStatus(pid), "PPid:")) {
		if groupID, _ := unix.Getpgid(pid); groupID != unix.Getpgrp() {
			session, err := unix.Getsid(pid)
			return err == nil && session == ownSession
		}
	}
	return false
}

// handleStart follows the start of the first process. A signal that reaches the member from now on has therefore reached the test too.
func (g *testGroup) handleStart() {
	if g.isShared {
		g.member, _ = processgroup.StartIdleMember(nil) // Without it, each signal is passed on.
	}
}

// findInterruptDelay returns nil, or a function for whose duration the tracer must hold stop. A Ctrl-C has reached this process too, which
// first keeps the stacks of the test in the build's last stop, and then signals or kills the command. It runs on the tracer's thread.
func (g *testGroup) findInterruptDelay(stop tracing.Stop) (wait func()) {
	if !g.isShared || !stop.IsTerminalInterrupt() {
		return nil
	}
	// The test may have a terminal of its own.
	if groupID, _ := unix.Getpgid(stop.TID); groupID != unix.Getpgrp() {
		return nil
	}
	return func() { <-g.released.Done() }
}

// completeSignalRequest passes a signal on to a shared group unless that has had it, since a second one could end the test's cleanup.
func (g *testGroup) completeSignalRequest(request *supervisor.SignalRequest) {
	if g.isShared {
		request.ReachesSharedGroup = request.Signal != 0 && !g.member.EndProcess()
		g.release()
	}
}

// close follows the end of the command.
func (g *testGroup) close() {
	if g.member.EndProcess(); g.isShared {
		g.release()
	}
}
