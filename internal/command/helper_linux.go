package command

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// supervisorName is argv[0] of a supervisor. argv[1] is its cgroup's path, or empty.
	supervisorName = "allstop-supervisor"
	// supervisorSocketDescriptor is the supervisor's end of the socket to the agent.
	supervisorSocketDescriptor = 3
	// signalExitBase is added to a signal number to form an exit code, as shells do.
	signalExitBase = 128
)

// RunHelperIfRequested must be the first statement of main, and of TestMain in every package that runs
// commands. It returns unless this process was started as a supervisor.
func RunHelperIfRequested() {
	if len(os.Args) != 2 || os.Args[0] != supervisorName {
		return
	}
	if err := runSupervisor(cgroup(os.Args[1])); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", supervisorName, err)
		os.Exit(1)
	}
	// os.Exit(0) sleeps for a second under the race detector.
	syscall.Exit(0)
}

// runSupervisor runs commands, one at a time, until the agent closes the socket or dies.
func runSupervisor(commandCgroup cgroup) (err error) {
	if commandCgroup != "" {
		defer func() { err = errors.Join(err, commandCgroup.removeTree()) }()
	}
	socket, err := newMessageSocket(os.NewFile(supervisorSocketDescriptor, "agent socket"))
	if err != nil {
		return fmt.Errorf("open the socket to the agent: %w", err)
	}
	if err := isolateSupervisor(); err != nil {
		return err
	}
	// Handling these signals also gives commands their default action if the agent ignores them.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	go func() {
		<-signals
		socket.connection.Close()
	}()
	launcher, err := newLauncher(commandCgroup)
	if err != nil {
		return err
	}
	serveRequests(socket, launcher)
	return nil
}

// isolateSupervisor adopts orphaned descendants, and keeps from commands what the agent inherited.
func isolateSupervisor() error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	// The name would be "exe" in process listings.
	_ = os.WriteFile("/proc/self/comm", []byte(supervisorName), 0)
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return fmt.Errorf("list inherited descriptors: %w", err)
	}
	for _, entry := range descriptors {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			unix.CloseOnExec(descriptor)
		}
	}
	// setsid would also detach the terminal, but it creates a scheduler autogroup, which competes with
	// the agent as an equal whatever the priority of its processes.
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil // There is no controlling terminal.
	}
	defer unix.Close(terminal)
	if err := unix.IoctlSetInt(terminal, unix.TIOCNOTTY, 0); err != nil {
		return fmt.Errorf("detach the controlling terminal: %w", err)
	}
	return nil
}

// serveRequests returns when the socket has closed and no descendant is left. Send errors are ignored,
// because the next receive fails as well.
func serveRequests(socket *messageSocket, launcher *launcher) {
	var reaping sync.WaitGroup
	var firstPID atomic.Int64
	killFirstProcess := func() {
		if pid := firstPID.Load(); pid != 0 {
			_ = unix.Kill(int(pid), unix.SIGKILL)
		}
	}
	defer reaping.Wait()
	defer killFirstProcess()
	_ = socket.sendMessage(supervisorReply{})
	for {
		var request supervisorRequest
		if socket.receiveMessage(&request) != nil {
			return
		}
		if request.Start == nil {
			killFirstProcess()
			continue
		}
		reaping.Wait()
		pid, err := launcher.startProcess(request.Start, socket.takeFiles())
		if err != nil {
			_ = socket.sendMessage(supervisorReply{StartError: err.Error(), ExitCode: getShellExitCode(err)})
			continue
		}
		firstPID.Store(int64(pid))
		_ = socket.sendMessage(supervisorReply{PID: pid})
		reaping.Go(func() {
			exitCode := reapUntilExit(pid)
			firstPID.Store(0)
			killDescendants()
			_ = socket.sendMessage(supervisorReply{ExitCode: exitCode})
		})
	}
}

// reapUntilExit reaps children, adopted ones included, until firstPID exits, and returns its exit code.
func reapUntilExit(firstPID int) int {
	for {
		// The only possible error is EINTR, because firstPID is a child.
		var status unix.WaitStatus
		if pid, _ := unix.Wait4(-1, &status, unix.WALL, nil); pid != firstPID {
			continue
		}
		switch {
		case status.Signaled():
			return signalExitBase + int(status.Signal())
		case status.Exited():
			return status.ExitStatus()
		}
	}
}

// killDescendants returns when this process has no child. For a subreaper, that means no descendant.
func killDescendants() {
	for {
		pid, err := unix.Wait4(-1, nil, unix.WNOHANG|unix.WALL, nil)
		if errors.Is(err, unix.ECHILD) {
			return
		}
		if pid > 0 {
			continue
		}
		// The next iteration finds what a failed or outdated listing has missed.
		threads, _ := listDescendantThreads(os.Getpid())
		for _, thread := range threads {
			_ = unix.Tgkill(thread.pid, thread.tid, unix.SIGKILL)
		}
		time.Sleep(time.Millisecond)
	}
}
