package localcluster

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// The launcher is a process that starts the members, so that they share its session. Linux divides the CPUs equally
// among sessions, whatever the priorities inside them. With a session each, a controller would get no more than one
// node, and a node's commands would delay the other nodes' agents. journal/local-scheduling.md has the measurements.

const (
	launcherName = "allstop-cluster-launcher"
	// lockDescriptor is the launcher's copy of the lock of the cluster's directory.
	lockDescriptor = 3
)

// launchMembers runs a startup in a new launcher, and returns its result.
func launchMembers(ctx context.Context, options Options, lock *os.File) error {
	launcher := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{launcherName}, Dir: "/",
		ExtraFiles: []*os.File{lock}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	stdin, stdinErr := launcher.StdinPipe()
	stdout, stdoutErr := launcher.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr); err != nil {
		return err
	}
	if err := launcher.Start(); err != nil {
		return fmt.Errorf("start %s: %w", launcherName, err)
	}
	// Wait keeps stdin open until the launcher or this process exits.
	defer func() { go func() { _ = launcher.Wait() }() }()
	defer context.AfterFunc(ctx, func() { _ = stdin.Close() })()
	var failure string
	switch err := errors.Join(gob.NewEncoder(stdin).Encode(options), gob.NewDecoder(stdout).Decode(&failure)); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return fmt.Errorf("%s ended without a result: %w", launcherName, err)
	case failure != "":
		return errors.New(failure)
	}
	return nil
}

// RunLauncherIfRequested belongs at the start of main. It returns unless this process was started as a launcher.
func RunLauncherIfRequested() {
	if len(os.Args) != 1 || os.Args[0] != launcherName {
		return
	}
	syscall.CloseOnExec(lockDescriptor)
	var options Options
	err := gob.NewDecoder(os.Stdin).Decode(&options)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var members sync.WaitGroup
	if err == nil {
		err = runStartup(ctx, options, &members)
	}
	_ = syscall.Close(lockDescriptor)
	var failure string
	if err != nil {
		failure = err.Error()
	}
	// The members of a temporary cluster die with the launcher.
	if gob.NewEncoder(os.Stdout).Encode(failure) == nil && options.Temporary {
		go func() {
			members.Wait()
			cancel()
		}()
		<-ctx.Done()
	}
	// os.Exit(0) sleeps for a second under the race detector.
	syscall.Exit(0)
}
