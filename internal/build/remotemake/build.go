// Package remotemake runs GNU Make as one build, with its compilations and links on the pool.
//
// Make itself is a command on the client, so a stop freezes it. Scripts in its PATH pass each call of a compiler to a launcher, which
// offers it to this package. A call that the pool cannot serve runs in the launcher's process. journal/make.md has the reasons.
package remotemake

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"go.starlark.net/starlark"

	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/compilelauncher"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/projectroots"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter"
)

// exclusionReason explains why no file of a project with rules reaches the pool.
const exclusionReason = "an .allstopignore applies, and Make does not record which files derive from excluded ones"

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
	ctx         context.Context
	roots       []string
	umask       uint32
	exclusions  *exclusion.Tracker
	classifiers classifierSet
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
	b := &build{ctx: ctx, umask: compilelauncher.ReadUmask()}
	directory, err := filetree.ResolveRealPath(invocation.Directory)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	makefiles := readMakefiles(directory, invocation.Makefiles)
	for _, argument := range argv[1:] {
		if strings.Contains(argument, "=") {
			makefiles.addText(directory, argument)
		}
	}
	if b.roots, err = projectroots.FindRoots(directory, makefiles.sourceDirectories, nil); err != nil {
		return nil, err
	}
	if b.classifiers.patterns, err = projectroots.ReadPatterns(b.roots); err != nil {
		return nil, err
	}
	b.exclusions = exclusion.NewTracker(directory, "build.ninja")
	defer b.exclusions.Close()
	if userfiles.ReadRules(b.exclusions, b.roots, userfiles.JobConfig{Directory: directory, Arguments: makefiles.words}); b.exclusions.HasExclusions() {
		return nil, fmt.Errorf("%w: %s", ninjabuild.ErrUnavailable, exclusionReason)
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "@allstop-make-" + rand.Text()})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if !invocation.HasJobCount {
		if b.jobserver, err = newJobserver(runtime.GOMAXPROCS(0)); err != nil {
			return nil, err
		}
		defer b.jobserver.Close()
	}
	process, err := b.describeProcess(argv, listener.Addr().String())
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
	return b.runBuild(process, argv, listener)
}

func (b *build) describeProcess(argv []string, address string) (process command.Process, err error) {
	searchPath := compilelauncher.RemoveScriptDirectories(os.Getenv("PATH"))
	scriptDirectory, err := createLauncherScripts(searchPath)
	if err != nil {
		return process, err
	}
	process.Argv, process.IsConsole = argv, true
	process.Env = keyvalue.SetEntries(os.Environ(), "PATH="+scriptDirectory+":"+searchPath, compilelauncher.SocketVariable+"="+address)
	if b.jobserver != nil {
		process.Env = keyvalue.SetEntries(process.Env, "MAKEFLAGS="+b.jobserver.addFlags(os.Getenv("MAKEFLAGS")))
	}
	process.WorkPath, err = os.Getwd()
	return process, err
}

// runBuild ends the build.
func (b *build) runBuild(process command.Process, argv []string, listener *net.UnixListener) (*Result, error) {
	var server sync.WaitGroup
	// After an interrupt, the launchers that it has not ended run their compilers, because Make waits for them.
	serverCtx, stopServer := context.WithCancel(b.ctx)
	server.Go(func() { b.serveLaunchers(serverCtx, listener) })
	exit, err := b.runMakeThread(process, argv)
	listener.Close()
	stopServer()
	server.Wait()
	result := &Result{Exit: exit, RemoteCount: int(b.remoteCount.Load()), CachedCount: int(b.cachedCount.Load()), LocalCount: int(b.localCount.Load())}
	var outcome *poolsession.BuildOutcome
	if err == nil {
		outcome = &poolsession.BuildOutcome{Result: map[string]int{"commands": result.RemoteCount + result.CachedCount + result.LocalCount, "cached": result.CachedCount}}
	}
	err = errors.Join(err, b.EndBuild(b.ctx, outcome))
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
