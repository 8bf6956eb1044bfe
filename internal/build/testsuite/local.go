package testsuite

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/processgroup"
)

// outputTimeout is how long a process that has left the group of a killed test may keep its output open.
const outputTimeout = time.Second

// LocalExecutor runs tests as plain processes of this machine, one for each processor.
type LocalExecutor struct{}

// BeginSuite implements Executor.
func (LocalExecutor) BeginSuite(context.Context, *Suite) error { return nil }

// GetCapacity implements Executor.
func (LocalExecutor) GetCapacity() (slotCount, queuedCount int) { return runtime.GOMAXPROCS(0), 0 }

// RunEffect implements Executor.
func (LocalExecutor) RunEffect(_ context.Context, effect func()) error {
	effect()
	return nil
}

// EndSuite implements Executor.
func (LocalExecutor) EndSuite(context.Context, *Summary, error) error { return nil }

// RunTest implements Executor.
func (LocalExecutor) RunTest(ctx context.Context, test *Test, decide func(*Run) Decision) error {
	for {
		if run := runProcess(ctx, test); ctx.Err() != nil || !decide(run).Repeats {
			return ctx.Err()
		}
	}
}

// startGroupLeader starts an idle process in a new process group. It exits at the call of release, or with the calling process.
func startGroupLeader() (pid int, release func(), err error) {
	leader := exec.Command("/bin/sh", "-c", "read line")
	leader.Env, leader.SysProcAttr = []string{}, processgroup.NewAttributes()
	if _, err := leader.StdinPipe(); err != nil {
		return 0, nil, err
	}
	if err := leader.Start(); err != nil {
		return 0, nil, err
	}
	return leader.Process.Pid, sync.OnceFunc(func() { _, _ = leader.Process.Kill(), leader.Wait() }), nil
}

// runProcess lasts until the process has exited and no descendant has its output open, as under ctest and meson test.
func runProcess(ctx context.Context, test *Test) *Run {
	if test.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, test.Timeout)
		defer cancel()
	}
	attributes, groupIDs, releaseLeader := processgroup.NewAttributes(), []int(nil), func() {}
	if test.LeadsSession {
		attributes = processgroup.NewSessionAttributes()
	} else if test.HasSeparateGroupLeader {
		leaderPID, release, err := startGroupLeader()
		if err != nil {
			return &Run{StartError: err.Error()}
		}
		defer release()
		attributes, groupIDs, releaseLeader = processgroup.NewMemberAttributes(leaderPID), []int{leaderPID}, release
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return &Run{StartError: err.Error()}
	}
	defer reader.Close()
	stderrReader, stderrWriter, err := os.Pipe()
	if err != nil {
		return &Run{StartError: errors.Join(err, writer.Close()).Error()}
	}
	defer stderrReader.Close()
	command, run, start := exec.Command(test.Argv[0], test.Argv[1:]...), &Run{}, time.Now()
	command.Dir, command.Env, command.SysProcAttr = test.Directory, test.ApplyEnvironment(os.Environ()), attributes
	if command.Stdout, command.Stderr = writer, writer; test.SplitsOutput {
		command.Stderr = stderrWriter
	}
	if err := errors.Join(command.Start(), writer.Close(), stderrWriter.Close()); err != nil {
		return &Run{StartError: err.Error()}
	}
	waitForExit, terminated := sync.OnceValue(command.Wait), make(chan struct{})
	cancelKill := context.AfterFunc(ctx, func() {
		defer close(terminated)
		releaseLeader()
		terminateGroups(ctx, test, append(groupIDs, command.Process.Pid), waitForExit)
		time.AfterFunc(outputTimeout, func() { _ = errors.Join(reader.Close(), stderrReader.Close()) })
	})
	var stderr []byte
	var stderrCopy sync.WaitGroup
	// The reads fail only after the kill.
	stderrCopy.Go(func() { stderr, _ = io.ReadAll(stderrReader) })
	run.Output, _ = io.ReadAll(reader)
	stderrCopy.Wait()
	if err := waitForExit(); command.ProcessState == nil {
		run.StartError = err.Error()
	}
	run.Stdout, run.Output = run.Output, append(run.Output, stderr...)
	if run.Duration = time.Since(start); !cancelKill() {
		run.TimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
		<-terminated
	}
	if run.StartError != "" {
		return run
	}
	status := command.ProcessState.Sys().(syscall.WaitStatus)
	if run.ExitCode, run.IsSignaled = status.ExitStatus(), status.Signaled(); run.IsSignaled {
		run.ExitCode = 128 + int(status.Signal())
	}
	return run
}
