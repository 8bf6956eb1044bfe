package testsuite

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"slices"
	"time"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/exec/command"
)

// LocalExecutor runs tests on this machine without a pool, by default one for each processor.
type LocalExecutor struct {
	runner    *command.Runner
	commands  *command.Group
	slotCount int
}

// BeginSuite implements Executor.
func (e *LocalExecutor) BeginSuite(_ context.Context, suite *Suite) (err error) {
	e.slotCount = cmp.Or(suite.jobCount, runtime.GOMAXPROCS(0))
	// Nothing freezes these commands, so they need no cgroup.
	if e.runner, err = command.NewInPlaceRunner(command.FreezerSignal); err == nil {
		e.commands = e.runner.NewGroup("tests")
	}
	return err
}

// GetCapacity implements Executor.
func (e *LocalExecutor) GetCapacity() (slotCount, queuedCount int) { return e.slotCount, 0 }

// RunEffect implements Executor.
func (*LocalExecutor) RunEffect(_ context.Context, effect func()) error {
	effect()
	return nil
}

// EndSuite implements Executor.
func (e *LocalExecutor) EndSuite(context.Context, *Summary, error) error {
	e.runner.Close()
	return nil
}

// RunTest implements Executor.
func (e *LocalExecutor) RunTest(ctx context.Context, test *Test, decide func(*Run) Decision) error {
	for {
		if run := e.runProcess(ctx, test); ctx.Err() != nil || decide(run).Next == NextNone {
			return ctx.Err()
		}
	}
}

// RunRepetition implements Executor.
func (e *LocalExecutor) RunRepetition(ctx context.Context, test *Test, repetition *Repetition, decide func(*Run) Decision) error {
	if repetition.LocalReason == "" {
		return &IsolationError{"there is no pool"}
	}
	return e.RunTest(ctx, test, decide)
}

// NewLocalProcess describes a run of the test on this machine.
func (t *Test) NewLocalProcess() command.Process {
	return command.Process{
		Argv: t.Argv, Env: t.ApplyEnvironment(os.Environ()), WorkPath: t.Directory, SplitsOutput: t.SplitsOutput, Convention: t.Convention, ExpectsCrash: t.ExpectsFailure,
		SharesTerminal: t.SharesTerminal,
	}
}

// runProcess lasts until the process has exited and no descendant has its output open, as under ctest and meson test.
func (e *LocalExecutor) runProcess(ctx context.Context, test *Test) *Run {
	process, err := e.commands.NewCommand()
	if err == nil {
		defer process.Close()
		err = process.StartProcess(ctx, test.NewLocalProcess())
	}
	if err != nil {
		return &Run{StartError: err.Error()}
	}
	run, startTime := &Run{}, time.Now()
	var expired <-chan time.Time
	if test.Timeout > 0 {
		expired = time.After(test.Timeout)
	}
	select {
	case <-process.Done():
	case <-ctx.Done():
		process.EndProcesses(ninjabuild.GetEndCause(ctx))
	case <-expired:
		run.TimedOut = true
		process.EndProcesses(command.EndCause{IsTimeout: true})
	}
	exit := process.GetExit()
	stdout, stderr := process.ReadOutput()
	run.ExitCode, run.IsSignaled, run.Duration = exit.Code, exit.Signal != 0, time.Since(startTime)
	run.Stdout, run.Output = stdout, append(slices.Clip(stdout), stderr...)
	return run
}
