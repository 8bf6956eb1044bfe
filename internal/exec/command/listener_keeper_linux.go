package command

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"allstop/internal/exec/intercept"
)

// keeperProcessName is argv[0] of the process that lets the calls of an in-place command's daemons continue. Those inherit the filter,
// and the kernel would fail their calls with ENOSYS once nobody holds its listener. The process exits with the last of them.
const keeperProcessName = "allstop-listener"

func runKeeperProcess() error { return intercept.ContinueCalls(os.Stdin) }

// listenerLease is this process's turn to serve the listener of an in-place command.
type listenerLease struct {
	// stopWriter closes at the end of the turn, and done once the listener is closed.
	stopWriter *os.File
	done       chan struct{}
	hasDaemons atomic.Bool
}

// leaseListener takes ownership of listener.
func leaseListener(server *intercept.Server, listener *os.File, handleError func(error)) (*listenerLease, error) {
	stopReader, stopWriter, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	l := &listenerLease{stopWriter: stopWriter, done: make(chan struct{})}
	go func() {
		defer close(l.done)
		defer listener.Close()
		defer stopReader.Close()
		if handleError(server.ServeListenerUntil(listener, stopReader)); !l.hasDaemons.Load() {
			return
		}
		keeper := &exec.Cmd{
			Path: "/proc/self/exe", Args: []string{keeperProcessName}, Env: []string{"GOMAXPROCS=1"}, Dir: "/", Stdin: listener,
			SysProcAttr: &syscall.SysProcAttr{Setsid: true},
		}
		if err := keeper.Start(); err != nil {
			slog.Warn("the processes that a command has left cannot open files", "error", err)
			return
		}
		go func() { _ = keeper.Wait() }() // Nothing depends on its result.
	}()
	return l, nil
}

// endLease accepts nil. With hasDaemons, it returns once another process has the listener.
func (l *listenerLease) endLease(hasDaemons bool) {
	if l == nil {
		return
	}
	l.hasDaemons.Store(hasDaemons)
	if _ = l.stopWriter.Close(); hasDaemons {
		<-l.done
	}
}
