package testsuite

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"allstop/internal/base/processgroup"
)

// outputTimeout is how long the processes that a test leaves behind may keep its output open.
const outputTimeout = time.Second

// LocalExecutor runs tests as plain processes of this machine, one for each processor.
type LocalExecutor struct{}

// BeginSuite implements Executor.
func (LocalExecutor) BeginSuite(context.Context, *Suite) error { return nil }

// GetCapacity implements Executor.
func (LocalExecutor) GetCapacity() int { return runtime.GOMAXPROCS(0) }

// RunEffect implements Executor.
func (LocalExecutor) RunEffect(_ context.Context, effect func()) error {
	effect()
	return nil
}

// EndSuite implements Executor.
func (LocalExecutor) EndSuite(context.Context, error) error { return nil }

// RunTest implements Executor.
func (LocalExecutor) RunTest(ctx context.Context, test *Test, decide func(*Run) Decision) error {
	for {
		if run := runProcess(ctx, test); ctx.Err() != nil || !decide(run).Repeats {
			return ctx.Err()
		}
	}
}

func runProcess(ctx context.Context, test *Test) *Run {
	if test.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, test.Timeout)
		defer cancel()
	}
	command, run, start := exec.CommandContext(ctx, test.Argv[0], test.Argv[1:]...), &Run{}, time.Now()
	command.Dir, command.Env, command.SysProcAttr, command.WaitDelay = test.Directory, test.ApplyEnvironment(os.Environ()), processgroup.NewAttributes(), outputTimeout
	command.Cancel = func() error {
		run.TimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
		return processgroup.SendSignal(command.Process.Pid, syscall.SIGKILL)
	}
	output, err := command.CombinedOutput()
	if run.Output, run.Duration = output, time.Since(start); command.ProcessState == nil {
		run.StartError = err.Error()
		return run
	}
	status := command.ProcessState.Sys().(syscall.WaitStatus)
	if run.ExitCode, run.IsSignaled = status.ExitStatus(), status.Signaled(); run.IsSignaled {
		run.ExitCode = 128 + int(status.Signal())
	}
	return run
}
