package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
)

const (
	// terminationTimeout is the time between SIGINT and SIGKILL.
	terminationTimeout = 5 * time.Second
	// killTimeout bounds the wait after SIGKILL.
	killTimeout = 30 * time.Second
)

// StopCluster ends all members of the cluster in directory, suspended ones too, and waits for them and their
// commands. It keeps the data.
func StopCluster(ctx context.Context, directory string) error {
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	c, err := loadCluster(directory)
	if err != nil {
		return err
	}
	return c.stopMembers(ctx, terminationTimeout)
}

// listAliveProcesses includes processes that are still exiting.
func (c *cluster) listAliveProcesses() ([]process, error) {
	var processes []process
	for _, m := range c.listMembers() {
		process, err := m.loadProcess()
		if err != nil {
			return nil, err
		}
		if process.getState() != stateExited {
			processes = append(processes, process)
		}
	}
	return processes, nil
}

// stopMembers gives the members gracePeriod, which may be 0, to end on SIGINT, and then kills them. On SIGTERM a node would try to hand over its work.
func (c *cluster) stopMembers(ctx context.Context, gracePeriod time.Duration) error {
	processes, err := c.listAliveProcesses()
	if err != nil {
		return err
	}
	sessions := map[int]bool{}
	for _, process := range processes {
		if stat, err := readProcessStat(process.PID); err == nil && stat.startTime == process.StartTime {
			sessions[stat.session] = true
		}
	}
	if gracePeriod > 0 {
		if err := errors.Join(signalProcesses(processes, syscall.SIGINT), signalProcesses(processes, syscall.SIGCONT)); err != nil {
			return err
		}
		if waitForSessions(ctx, sessions, gracePeriod) == nil {
			return nil
		}
	}
	if err := signalProcesses(processes, syscall.SIGKILL); err != nil {
		return err
	}
	return waitForSessions(ctx, sessions, killTimeout)
}

func signalProcesses(processes []process, signal syscall.Signal) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.sendSignal(signal))
	}
	return err
}

// waitForSessions waits until sessions are empty. A node's session holds the supervisors
// of its commands, and each of those exits only after the whole process tree of its command.
func waitForSessions(ctx context.Context, sessions map[int]bool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %v", timeout))
	defer cancel()
	for {
		pid, err := findSessionMember(sessions)
		if err != nil || pid == 0 {
			return err
		}
		if !wakeup.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("wait for pid %d to exit: %w", pid, context.Cause(ctx))
		}
	}
}

// findSessionMember returns the pid of a process in one of sessions, or 0 if all have exited.
func findSessionMember(sessions map[int]bool) (int, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// getsid is much cheaper than a read of /proc, and a shared host has thousands of processes.
		if session, err := unix.Getsid(pid); err != nil || !sessions[session] {
			continue
		}
		if stat, err := readProcessStat(pid); err == nil && sessions[stat.session] && stat.state != stateExited {
			return pid, nil
		}
	}
	return 0, nil
}
