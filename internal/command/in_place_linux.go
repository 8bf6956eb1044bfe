package command

import (
	"cmp"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

func newInPlacePlatform(freezer string) (platform, error) {
	if err := checkProcChildren(); err != nil {
		return nil, err
	}
	// A Runner destroys the cgroups that have its name, so no two clients may share one.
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
	request := &prepareRequest{Argv: process.Argv, Env: process.Env, WorkPath: workPath, Session: process.session}
	if process.IsConsole {
		request.ProcessGroupID, process.streams = unix.Getpgrp(), []*os.File{os.Stdout, os.Stderr, os.Stdin}
	}
	process.MergesOutput = true
	streams, err := t.openStreams(process, request, unlimitedOutputSize)
	if err == nil {
		_, err = t.sendPreparation(request, streams)
	}
	return err
}

// handleInterruptions gives commands the default actions of the signals that Ninja handles, and keeps the supervisor alive until its socket closes.
func handleInterruptions() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
}

// awaitInPlaceEnd is awaitEnd without limits. It leaves the daemons of a command alive, but not those of a session.
func (j *job) awaitInPlaceEnd() supervisorReply {
	select {
	case reply := <-j.finished:
		if j.request.Session != nil {
			return j.killDescendants(&reply)
		}
		reply.HasDaemons = hasChildren()
		j.hasDaemons = reply.HasDaemons
		return reply
	case <-j.killed:
		return j.killDescendants(nil)
	}
}

// releaseProcesses moves the processes of the cgroup to its parent.
func (c cgroup) releaseProcesses() error {
	parent := cgroup(filepath.Dir(string(c)))
	for {
		pids, err := readIntegers(c.getFilePath("cgroup.procs"))
		for _, pid := range pids {
			if moveErr := parent.writeFile("cgroup.procs", strconv.Itoa(pid)); !isProcessGone(moveErr) {
				err = errors.Join(err, moveErr)
			}
		}
		if err != nil || len(pids) == 0 {
			return err
		}
	}
}
