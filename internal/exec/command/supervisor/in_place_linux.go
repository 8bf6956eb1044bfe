package supervisor

import (
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

// handleInterruptions catches the signals that Ninja handles. Commands then start with the default
// actions for them, and the supervisor survives them until its socket closes.
func handleInterruptions() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
}

// awaitInPlaceEnd returns once the job has ended or been killed. It enforces no limit. Processes
// that outlive the first one keep running, unless the job is a session.
func (j *job) awaitInPlaceEnd() Reply {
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
