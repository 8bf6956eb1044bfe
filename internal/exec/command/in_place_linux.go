package command

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/intercept"
)

func newInPlacePlatform(freezer string) (platform, error) {
	if err := kernel.CheckProcChildren(); err != nil {
		return nil, err
	}
	// A new Runner removes the existing cgroups with its name prefix, so each client needs a unique AgentName and Directory.
	cgroups, err := selectCgroups(Config{Freezer: freezer, AgentName: strconv.Itoa(os.Getpid()), Directory: time.Now().String()})
	if err != nil {
		return nil, err
	}
	return &linuxPlatform{isInPlace: true, cgroups: cgroups, startPermits: make(chan struct{}, runtime.NumCPU())}, nil
}

// prepareInPlace is prepareSandboxed for a Runner from NewInPlaceRunner.
func (t *supervisedTree) prepareInPlace(process Process) error {
	workPath, err := filepath.Abs(cmp.Or(process.WorkPath, "."))
	if err != nil {
		return err
	}
	request := &supervisor.PrepareRequest{Argv: process.Argv, Env: process.Env, WorkPath: workPath, Session: process.session, Convention: process.Convention}
	if process.IsConsole {
		// Ctrl-Z also stops the calling process, which then could not pass that signal on as a tracer. A command with a ProgramObserver has one anyway.
		process.RecordsCrashes = process.RecordsCrashes && process.ProgramObserver != nil
		request.ProcessGroupID, process.streams = unix.Getpgrp(), []*os.File{cmp.Or(process.ConsoleStdout, os.Stdout), os.Stderr, os.Stdin}
		request.DeletesPartialOutputs, request.IgnoredSignals = process.DeletesPartialOutputs, process.IgnoredSignals
	}
	process.MergesOutput = true
	if t.pendingStreams, err = t.openStreams(process, request, unlimitedOutputSize); err != nil {
		return err
	}
	groupStreams, err := t.testGroup.prepareGroup(process, request)
	if err != nil {
		return err
	}
	t.pendingStreams = append(t.pendingStreams, groupStreams...)
	t.processGroupID, t.startTime = request.ProcessGroupID, time.Now()
	if request.IsObserved = process.Observer != nil; !request.IsObserved {
		t.pendingPreparation = request
		if err = t.acquireSupervisor(); err == nil && (process.RecordsCrashes || process.ProgramObserver != nil) {
			t.startLocalWatcher(t.supervisor.inPlaceLauncherTID, process)
		}
		return err
	}
	reply, err := t.sendPreparation(request, t.pendingStreams)
	if t.pendingStreams = nil; err == nil {
		reply.LauncherTID, reply.NeedsCrashRecorder = t.supervisor.inPlaceLauncherTID, process.RecordsCrashes
		err = t.startWatcher(reply, workPath, process.Observer)
	}
	if !errors.Is(err, intercept.ErrUnavailable) {
		return err
	}
	// The user's own files need no interception, so the command runs on a host that refuses it. Its Observer then gets no path.
	_ = process.Observer.HandleUnobservable(err)
	t.releaseResources()
	*t, process.Observer = supervisedTree{platform: t.platform, directory: t.directory, program: t.program, exit: t.exit}, nil
	t.configureDebugging(process)
	return t.prepareInPlace(process)
}
