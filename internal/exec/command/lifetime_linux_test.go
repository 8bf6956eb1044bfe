package command

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
	"allstop/test/harness"
)

func startTree(t *testing.T, group *Group) (*Command, []int) {
	command := startScript(t, group, treeScript)
	return command, waitForTree(t, getSupervisorPID(command), func() string { return readStdout(command) })
}

func TestDescendantsDieWithFirstProcess(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		command, pids := startTree(t, runner.NewGroup("build"))
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "exit"), nil, 0o644))
		waitForSuccess(t, command)
		requireExited(t, pids)
	})
}

func TestKillEndsOnlyItsTree(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		_, unrelatedPIDs := startTree(t, group)
		for _, isFrozen := range []bool{true, false} {
			command, pids := startTree(t, group)
			if isFrozen {
				waitForClose(t, group.FreezeCommands(), "the freeze")
			}
			command.KillProcesses()
			waitForClose(t, command.Done(), "the kill")
			require.Equal(t, 137, command.GetExit().Code)
			requireExited(t, pids)
			group.ThawCommands()
		}
		for _, pid := range unrelatedPIDs {
			require.False(t, hasExited(pid))
		}
	})
}

func TestCloseWhileFrozenLeavesNothing(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command, pids := startTree(t, group)
		pids = append(pids, getSupervisorPID(command))
		waitForClose(t, group.FreezeCommands(), "the freeze")
		runner.Close()
		requireExited(t, pids)
		require.Empty(t, listCgroups(t, runner))
		entries, err := os.ReadDir(runner.directory)
		require.NoError(t, err)
		require.Empty(t, entries)
		_, err = runner.NewGroup("late").NewCommand()
		require.ErrorIs(t, err, ErrKilled)
	})
}

func TestHandleCloseRunsOnceForCommandKilledBeforeStart(t *testing.T) {
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	for _, endCommand := range []func(*Command){(*Command).KillProcesses, (*Command).Close} {
		command, callCount := newTestCommand(t, group), 0
		endCommand(command)
		require.ErrorIs(t, command.StartProcess(t.Context(), Process{Argv: []string{"true"}, HandleClose: func() { callCount++ }}), ErrKilled)
		command.Close()
		require.Equal(t, 1, callCount)
	}
}

func getSupervisorPID(command *Command) int {
	return command.tree.(*supervisedTree).supervisor.process.Process.Pid
}

func listCgroups(t *testing.T, runner *Runner) []kernel.Cgroup {
	factory := runner.platform.(*linuxPlatform).cgroups
	if factory == nil {
		return nil
	}
	cgroups, err := factory.listCgroups()
	require.NoError(t, err)
	return cgroups
}

// runAgent starts a prelude and treeScript, prints its pids and waits to be killed.
func runAgent(directory, freezer string, shouldFreeze bool) {
	runner, err := NewRunner(Config{Directory: directory, Freezer: freezer, Slots: 1})
	if err != nil {
		panic(err)
	}
	group := runner.NewGroup("build")
	command, err := createCommand(group)
	if err == nil {
		err = command.StartProcess(context.Background(), Process{Argv: []string{"sh", "-c", os.Args[4] + treeScript}})
	}
	if err != nil {
		panic(err)
	}
	for strings.Count(readStdout(command), "\n") < 4 || len(listSleepProcesses(os.Getpid())) < 3 {
		time.Sleep(time.Millisecond)
	}
	if shouldFreeze {
		<-group.FreezeCommands()
	}
	fmt.Print(readStdout(command))
	time.Sleep(testTimeout)
	os.Exit(1)
}

// startAgent starts runAgent in a process group of its own, and returns the pids of its tree.
func startAgent(t *testing.T, runner *Runner, state, prelude string) (*exec.Cmd, []int) {
	log, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	require.NoError(t, err)
	agent := exec.CommandContext(t.Context(), getExecutable(t), runner.directory, runner.GetFreezer(), state, prelude)
	agent.Env, agent.Stdout, agent.Stderr = []string{roleVariable + "=agent"}, log, os.Stderr
	agent.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, agent.Start())
	require.NoError(t, log.Close())
	pids := waitForTree(t, agent.Process.Pid, func() string {
		content, _ := os.ReadFile(log.Name())
		return string(content)
	})
	return agent, pids
}

// The death of a tracer continues its threads. A supervisor that is slow to kill them is stopped here.
func TestFrozenCommandDoesNotContinueWhenAgentDies(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const prelude = `echo 'int vfork(), creat(), pause(); int main() { if (!vfork()) creat("forked", 0600), pause(); }' | cc -w -std=gnu89 -x c - -o waiter
		./waiter & until [ -e forked ]; do sleep 0.01; done`
	agent, pids := startAgent(t, newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1}), "frozen", prelude)
	threads, err := kernel.ListDescendantThreads(agent.Process.Pid)
	require.NoError(t, err)
	var supervisorTIDs []int
	vforkCount := 0
	for _, thread := range threads {
		if thread.State == kernel.StateInVfork {
			pids, vforkCount = append(pids, thread.PID), vforkCount+1
		}
		// The agent traces the launcher thread, which only starts the command.
		if thread.ParentPID == agent.Process.Pid && kernel.ParseField(kernel.ReadThreadStatus(thread.TID), "TracerPid:") == 0 {
			supervisorTIDs = append(supervisorTIDs, thread.TID)
		}
	}
	// The kernel would undo a SIGSTOP once the supervisor's process group is orphaned.
	holder := tracing.NewTracer(agent.Process.Pid, func(int) {})
	holder.HoldStops()
	defer holder.Close()
	waitUntil(t, "the stop of the supervisor", func() bool {
		threads, _ := kernel.ListDescendantThreads(agent.Process.Pid)
		holder.InterruptThreads(supervisorTIDs, nil)
		return !slices.ContainsFunc(threads, func(thread kernel.ThreadStatus) bool {
			return slices.Contains(supervisorTIDs, thread.TID) && thread.MayRun()
		})
	})
	require.Positive(t, vforkCount)
	require.NoError(t, agent.Process.Kill())
	require.Error(t, agent.Wait())
	for _, pid := range pids {
		waitUntil(t, "the exit of a descendant", func() bool { return hasExited(pid) })
	}
}

func TestCommandsDieWithAgent(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		for _, state := range []string{"running", "frozen"} {
			agent, pids := startAgent(t, runner, state, "")
			require.NoError(t, syscall.Kill(-agent.Process.Pid, syscall.SIGKILL))
			require.Error(t, agent.Wait())
			for _, pid := range pids {
				waitUntil(t, "the exit of a descendant", func() bool { return hasExited(pid) })
			}
			waitUntil(t, "the removal of the cgroup", func() bool { return len(listCgroups(t, runner)) == 0 })
		}
	})
}

func TestSupervisorDeathFailsOnlyItsCommand(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command, pids := startTree(t, group)
		require.NoError(t, syscall.Kill(getSupervisorPID(command), syscall.SIGKILL))
		waitForClose(t, command.Done(), "the failure")
		_, stderr := command.ReadOutput()
		require.Contains(t, string(stderr), "supervisor")
		require.Equal(t, 137, command.GetExit().Code)
		requireExited(t, pids)
		require.Empty(t, listCgroups(t, runner))

		// The death of an idle supervisor fails nothing.
		command = startScript(t, group, "true")
		waitForSuccess(t, command)
		require.NoError(t, syscall.Kill(getSupervisorPID(command), syscall.SIGKILL))
		waitUntil(t, "the exit of the supervisor", func() bool { return !command.tree.(*supervisedTree).supervisor.isAlive() })
		waitForSuccess(t, startScript(t, group, "true"))
	})
}

func TestNewRunnerRemovesEarlierState(t *testing.T) {
	earlier := newTestRunner(t, Config{Freezer: FreezerCgroup, Slots: 1})
	group := earlier.NewGroup("build")
	command, pids := startTree(t, group)
	waitForClose(t, group.FreezeCommands(), "the freeze")

	later := newTestRunner(t, Config{Directory: earlier.directory, Freezer: FreezerCgroup, Slots: 1})
	require.Empty(t, listCgroups(t, later))
	require.NoDirExists(t, command.GetDirectory())
	for _, pid := range pids {
		waitUntil(t, "the exit of a descendant", func() bool { return hasExited(pid) })
	}
}
