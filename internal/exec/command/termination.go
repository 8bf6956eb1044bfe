package command

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command/supervisor"
)

// The tools whose process groups and signals a command can get. pb.ProcessConvention describes them.
const (
	ConventionCTest = pb.ProcessConvention_PROCESS_CONVENTION_CTEST
	ConventionMeson = pb.ProcessConvention_PROCESS_CONVENTION_MESON
	ConventionBazel = pb.ProcessConvention_PROCESS_CONVENTION_BAZEL
)

// BazelUmask is the umask of a command with ConventionBazel.
const BazelUmask = supervisor.BazelUmask

const (
	// mesonGracePeriod is the time between the SIGTERM and the SIGKILL of meson test.
	mesonGracePeriod = 500 * time.Millisecond
	// bazelGracePeriod is the default of Bazel's --local_termination_grace_seconds.
	bazelGracePeriod = 15 * time.Second
	// mesonKillTimeout is how long meson test waits for the first process after SIGKILL.
	mesonKillTimeout = 2 * time.Second
	// defaultGracePeriod is how long any other command can keep its output open after a signal.
	defaultGracePeriod = supervisor.GracePeriod
	// graceSampleInterval is the most that one stall of this process takes from a grace period.
	graceSampleInterval = 20 * time.Millisecond
)

// TerminatedExitCode is the exit code after SIGTERM.
const TerminatedExitCode = 143

// EndCause is why a command must end before it has exited. The zero value means that its build has been aborted.
type EndCause struct {
	IsTimeout bool
	// Signal, unless 0, is the signal that the user has sent to Allstop.
	Signal syscall.Signal
	// ReachesConsole sends Signal to the first process of a console command, which otherwise gets none.
	ReachesConsole bool
}

// killScope selects the processes that get SIGKILL after the grace period.
type killScope int

const (
	// killNothing waits for the first process without a limit.
	killNothing killScope = iota
	// killFirstGroup kills the group of the first process, unless that process has exited.
	killFirstGroup
	killAll
)

// termination is how a command is ended. Processes outside scope keep running if the command is in place. A sandbox ends with its first process.
type termination struct {
	// request has no signal if SIGKILL comes first.
	request     supervisor.SignalRequest
	gracePeriod time.Duration
	scope       killScope
}

// selectTermination returns what the tool of process.Convention does after cause.
func selectTermination(process Process, cause EndCause) termination {
	switch {
	case process.Convention == ConventionMeson:
		return termination{supervisor.SignalRequest{Signal: syscall.SIGTERM, AwaitsDescendants: true}, mesonGracePeriod, killFirstGroup}
	case process.Convention == ConventionBazel && cause.IsTimeout:
		return termination{supervisor.SignalRequest{Signal: syscall.SIGTERM}, bazelGracePeriod, killAll}
	case process.Convention == ConventionBazel:
		return termination{supervisor.SignalRequest{Signal: syscall.SIGTERM}, defaultGracePeriod, killAll}
	case cause.IsTimeout:
		return termination{scope: killAll}
	case cause.Signal != 0:
		return termination{supervisor.SignalRequest{Signal: cause.Signal, IsForFirstProcess: cause.ReachesConsole}, defaultGracePeriod, killNothing}
	case process.DeletesPartialOutputs:
		return termination{supervisor.SignalRequest{Signal: syscall.SIGTERM, ReachesAllProcesses: true, AwaitsDescendants: true}, defaultGracePeriod, killAll}
	}
	return termination{supervisor.SignalRequest{Signal: syscall.SIGTERM}, defaultGracePeriod, killAll}
}

// EndProcesses ends a command that is not held, with the signals, process groups and delays of Process.Convention. It returns once
// Done has closed, and reports whether the command has ended within its grace period, so that no cleanup was cut off.
func (c *Command) EndProcesses(cause EndCause) (hasCleanedUp bool) {
	plan := selectTermination(c.getProcess(), cause)
	if plan.request.Signal != 0 {
		if c.sendSignalRequest(plan.request); c.waitForEnd(plan.gracePeriod) {
			return !c.GetExit().IsKilledOnRequest
		}
	}
	switch plan.scope {
	case killNothing:
		c.sendSignalRequest(supervisor.SignalRequest{EndsWithFirstProcess: true})
	case killFirstGroup:
		if c.sendSignalRequest(supervisor.SignalRequest{Signal: syscall.SIGKILL, EndsWithFirstProcess: true}); !c.waitForEnd(mesonKillTimeout) {
			c.KillProcesses()
		}
	case killAll:
		c.KillProcesses()
	}
	<-c.done
	return false
}

// DeletesPartialOutputs returns that field of the command's Process, or false before its start.
func (c *Command) DeletesPartialOutputs() bool { return c.getProcess().DeletesPartialOutputs }

// AbortProcesses ends a command whose result is not needed. It is KillProcesses, unless Process.DeletesPartialOutputs needs EndProcesses.
func (c *Command) AbortProcesses() {
	if c.DeletesPartialOutputs() {
		c.EndProcesses(EndCause{})
	}
	c.KillProcesses()
}

// EndHeldProcesses is EndProcesses for a command that has timed out, and whose GetHeldChannel has closed. It first saves the processes for debuggers.
func (c *Command) EndHeldProcesses(ctx context.Context) (hasCleanedUp bool) {
	if err := c.SaveProcesses(ctx); err != nil {
		slog.Debug("cannot save the processes of a command that has timed out", "error", err)
	}
	if c.HandlesTimeout() && c.ReleaseHold(ctx) == nil {
		return c.EndProcesses(EndCause{IsTimeout: true})
	}
	c.KillProcesses()
	<-c.done
	return false
}

// HandlesTimeout reports whether the command gets a signal that it can handle when it times out.
func (c *Command) HandlesTimeout() bool {
	return selectTermination(c.getProcess(), EndCause{IsTimeout: true}).request.Signal != 0
}

func (c *Command) getProcess() Process {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.process
}

// sendSignalRequest waits until the command has started and is not frozen, or has ended.
func (c *Command) sendSignalRequest(request supervisor.SignalRequest) {
	select {
	case c.signals <- request:
	case <-c.done:
	}
}

// waitForEnd reports whether Done closes before the command has been able to run for duration. That leaves out
// the stalls of this process, since a traced command waits for it at each signal and each fork.
func (c *Command) waitForEnd(duration time.Duration) bool {
	for sampleTime, blockedTime := time.Now(), c.measureBlockedTime(); duration > 0; {
		select {
		case <-c.done:
			return true
		case <-time.After(graceSampleInterval):
		}
		previousSampleTime, previousBlockedTime := sampleTime, blockedTime
		sampleTime, blockedTime = time.Now(), c.measureBlockedTime()
		duration -= min(sampleTime.Sub(previousSampleTime)-(blockedTime-previousBlockedTime), graceSampleInterval)
	}
	return false
}

// measureBlockedTime returns the sum of the command's freezes and of Process.GetWaitDuration.
func (c *Command) measureBlockedTime() (total time.Duration) {
	if getWaitDuration := c.getProcess().GetWaitDuration; getWaitDuration != nil {
		total = getWaitDuration()
	}
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	for _, freeze := range c.ended.earlierFreezes {
		total += freeze[1].Sub(freeze[0])
	}
	if c.frozen != nil {
		total += time.Since(c.frozen.startTime)
	}
	return total
}
