package supervisor

import (
	"cmp"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// childPollInterval is the time between two checks whether a terminating command still has a process.
const childPollInterval = 10 * time.Millisecond

// handleInterruptions catches the signals that Ninja handles. Commands then start with the default
// actions for them, and the supervisor survives them until its socket closes.
func handleInterruptions() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
}

// prepareTracing answers the PrepareRequest of an in-place command, which precedes the start only if the agent will trace it.
// The filter lets the agent release a process that the command wants to trace itself.
func (j *job) prepareTracing() {
	if err := <-j.launcher.SubmitOperation(func() error {
		return cmp.Or(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), j.installFilter())
	}); err != nil {
		j.preparation.Error = err.Error()
	}
	j.sendReply(j.preparation, j.replyFiles...)
	kernel.CloseFiles(j.replyFiles)
}

// awaitInPlaceEnd returns once the job has ended or been killed. It enforces no limit. Processes
// that outlive the first one keep running, unless the job is a session or isTerminating is set.
func (j *job) awaitInPlaceEnd() Reply {
	select {
	case reply := <-j.finished:
		if j.request.Session != nil {
			return j.killDescendants(&reply)
		}
		for j.isTerminating.Load() && hasChildren() {
			select {
			case <-j.killed:
				return j.killDescendants(&reply)
			case <-time.After(childPollInterval):
			}
		}
		reply.HasDaemons = hasChildren()
		j.hasDaemons = reply.HasDaemons
		return reply
	case <-j.killed:
		return j.killDescendants(nil)
	}
}

// signalDescendantGroups sends signal once to each process group that has a descendant, except that of the supervisor.
func signalDescendantGroups(signal unix.Signal) {
	threads, _ := kernel.ListDescendantThreads(os.Getpid()) // killDescendants ends what a failed listing has missed.
	isVisited := map[int]bool{unix.Getpgrp(): true}
	for _, thread := range threads {
		// kill(2) gives the pids 0 and -1 other meanings.
		if groupID, err := unix.Getpgid(thread.PID); err == nil && groupID > 1 && !isVisited[groupID] {
			isVisited[groupID] = true
			_ = unix.Kill(-groupID, signal) // The group may have ended.
		}
	}
}
