package supervisor

import (
	"cmp"
	"os"
	"os/signal"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// handleInterruptions catches the signals that Ninja handles. Commands then start with the default
// actions for them, and the supervisor survives them until its socket closes.
func handleInterruptions() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
	// The supervisor of a console command is briefly in the foreground group, and would miss the SIGCONT after a Ctrl-Z.
	// Commands inherit an ignored SIGTSTP, which signal.Ignored does not report.
	if !kernel.HasSignal(kernel.ReadThreadStatus(os.Getpid()), "SigIgn:", unix.SIGTSTP) {
		signal.Notify(make(chan os.Signal, 1), unix.SIGTSTP)
	}
}

// prepareTracing answers the PrepareRequest of an in-place command, which precedes the start only if the command has an observer.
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
// that outlive the first one keep running, unless the job is a session.
func (j *job) awaitInPlaceEnd() Reply {
	select {
	case reply := <-j.finished:
		if j.request.Session != nil || j.request.isBazelAction() {
			return j.killDescendants(&reply)
		}
		reply.HasDaemons = hasChildren()
		j.hasDaemons = reply.HasDaemons
		return reply
	case <-j.killed:
		return j.killDescendants(nil)
	}
}
