// Package remotemake runs GNU Make as one build, with its compilations and links on the pool.
//
// Make itself is a traced command on the client, so a stop freezes it. A process that executes a compiler sleeps while the pool does its
// work, and continues as that compiler if the pool cannot. journal/make.md has the reasons.
package remotemake

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"go.starlark.net/starlark"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/projectroots"
	"allstop/internal/client/exclusion"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter"
)

// BuildVariable is set for the processes of a build.
const BuildVariable = "ALLSTOP_IN_MAKE"

// Result describes a build that has started on the pool.
type Result struct {
	Status *pb.BuildStatus
	Exit   command.Exit
	// These count the compilations and links.
	RemoteCount, CachedCount, LocalCount int
}

type build struct {
	*poolsession.Session
	// ctx is that of the whole build.
	ctx          context.Context
	roots        []string
	exclusions   *exclusion.Tracker
	rules        *ruleFinder
	announceOnce sync.Once
	classifiers  classifierSet
	// jobserver is nil if the user has chosen the number of jobs.
	jobserver                            *jobserver
	remoteCount, cachedCount, localCount atomic.Int64
}

// RunMake runs argv, for which invocation holds. If its error wraps ninjabuild.ErrUnavailable, Make has not started, and should
// run without the pool. The result is nil unless a build was submitted.
func RunMake(ctx context.Context, config poolsession.Config, argv []string, invocation Invocation) (*Result, error) {
	ctx, stopForwarding, err := forwardSignals(ctx)
	if err != nil {
		return nil, err
	}
	defer stopForwarding()
	b := &build{ctx: ctx}
	var directory string
	if directory, b.roots, b.exclusions, err = readProject(argv, invocation); err != nil {
		return nil, fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	defer b.exclusions.Close()
	if b.classifiers.patterns, err = projectroots.ReadPatterns(b.roots); err != nil {
		return nil, err
	}
	if b.rules = newRuleFinder(b.exclusions, b.roots); b.exclusions.HasExclusions() {
		return nil, fmt.Errorf("%w: %s", ninjabuild.ErrUnavailable, exclusionReason)
	}
	if !invocation.HasJobCount {
		if b.jobserver, err = newJobserver(runtime.GOMAXPROCS(0)); err != nil {
			return nil, err
		}
		defer b.jobserver.Close()
	}
	process, err := b.describeProcess(argv)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	b.Session = poolsession.New(config, directory)
	if err := b.StartBuild(ctx, poolsession.BuildDescription{
		Roots: b.roots, Exclusions: b.exclusions, Variables: map[string]string{}, EntryFunction: interpreter.RecipeFunction,
		DescribeTargets: func(*poolsession.Upload) (*pb.TargetTable, error) { return &pb.TargetTable{}, nil },
	}); err != nil {
		return nil, err
	}
	return b.runBuild(process, argv)
}

func (b *build) describeProcess(argv []string) (process command.Process, err error) {
	process.Argv, process.IsConsole, process.Env = argv, true, keyvalue.SetEntries(os.Environ(), BuildVariable+"=1")
	process.DeletesPartialOutputs = true
	process.IgnoredSignals = slices.DeleteFunc([]syscall.Signal{syscall.SIGHUP, syscall.SIGINT}, func(number syscall.Signal) bool { return !signal.Ignored(number) })
	if b.jobserver != nil {
		process.Env = AddFlags(process.Env, b.jobserver.getFlags())
	}
	b.rules.ignoreVariables(process.Env)
	process.WorkPath, err = os.Getwd()
	return process, err
}

// announceLocalReason prints the first result of rules.getLocalReason.
func (b *build) announceLocalReason() {
	b.announceOnce.Do(func() {
		b.PrintNotice(b.ctx, "allstop: %s. The rest of the build runs on this machine.", b.rules.getLocalReason())
	})
}

// runBuild ends the build.
func (b *build) runBuild(process command.Process, argv []string) (*Result, error) {
	server := newCallServer(b)
	process.ProgramObserver = server
	if b.jobserver != nil {
		b.Goroutines.Go(func() {
			b.jobserver.paceWaiters(b.Background, b.Clock.SleepFor, func() int {
				sleepingCount := int(server.sleepingCount.Load())
				return countActiveProcesses() - min(sleepingCount, int(server.sleepingCount.Load()))
			})
		})
	}
	exit, err := b.runMakeThread(process, argv)
	server.abandonCalls()
	result := &Result{Exit: exit, RemoteCount: int(b.remoteCount.Load()), CachedCount: int(b.cachedCount.Load()), LocalCount: int(b.localCount.Load())}
	var outcome *poolsession.BuildOutcome
	if err == nil {
		outcome = &poolsession.BuildOutcome{Result: map[string]int{"commands": result.RemoteCount + result.CachedCount + result.LocalCount, "cached": result.CachedCount}}
	}
	err = errors.Join(err, b.EndBuild(b.ctx, outcome), b.rules.Close())
	result.Status = b.Status
	return result, err
}

// runMakeThread runs Make again whenever a debugger restarts its thread.
func (b *build) runMakeThread(process command.Process, argv []string) (command.Exit, error) {
	task := b.NewTask("make", func() (starlark.Tuple, int) { return listVariables("", argv, process.WorkPath) })
	defer task.CloseTask(b.ctx)
	for {
		run, err := task.RunOnClient(b.ctx, process, 0, func() {})
		if err != nil {
			return command.Exit{}, err
		}
		if run.Code == 0 {
			task.FinishThread("")
			return run.Exit, nil
		}
		if isFinal, err := task.FailThread(b.ctx, poolsession.NewFailureStep(fmt.Sprint("make exited with code ", run.Code), "", run.Code, false, nil)); isFinal || err != nil {
			return run.Exit, err
		}
	}
}
