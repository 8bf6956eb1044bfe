package supervisor

import (
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

// handleInterruptions gives commands the default actions of the signals that Ninja handles, and keeps the supervisor alive until its socket closes.
func handleInterruptions() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
}

// awaitInPlaceEnd returns once the job has ended or is killed, and enforces no limit. It leaves the daemons of a command alive, but not those of a session.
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
