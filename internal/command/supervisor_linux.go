package command

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// supervisor is the agent's handle on a supervisor process.
type supervisor struct {
	process *exec.Cmd
	socket  *messageSocket
	// cgroup holds the supervisor's descendants, but not itself. It is empty with the signal freezer.
	cgroup  cgroup
	freezer freezer
}

// startSupervisor uses the signal freezer if cgroups is nil.
func startSupervisor(cgroups *cgroupFactory) (*supervisor, error) {
	s := &supervisor{}
	if cgroups != nil {
		var err error
		if s.cgroup, err = cgroups.createCgroup(); err != nil {
			return nil, err
		}
	}
	if err := s.startProcess(); err != nil {
		return nil, errors.Join(err, s.destroyCgroup())
	}
	if cgroups != nil {
		s.freezer = &cgroupFreezer{cgroup: s.cgroup}
	} else {
		s.freezer = &signalFreezer{supervisorPID: s.process.Process.Pid, signalledPIDs: map[int]bool{}}
	}
	// Initialization takes milliseconds, which must not fall into a start that a freeze waits for.
	if err := s.socket.receiveMessage(&supervisorReply{}); err != nil {
		s.close()
		return nil, fmt.Errorf("supervisor ended with %s: %w", s.process.ProcessState, err)
	}
	return s, nil
}

func (s *supervisor) startProcess() error {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	supervisorEnd := os.NewFile(uintptr(descriptors[1]), "agent socket")
	defer supervisorEnd.Close()
	if s.socket, err = newMessageSocket(os.NewFile(uintptr(descriptors[0]), "supervisor socket")); err != nil {
		return err
	}
	s.process = &exec.Cmd{
		// This path stays valid when an upgrade replaces the executable.
		Path:       "/proc/self/exe",
		Args:       []string{supervisorName, string(s.cgroup)},
		Env:        []string{"GOMAXPROCS=2"},
		Dir:        "/",
		Stderr:     os.Stderr,
		ExtraFiles: []*os.File{supervisorEnd},
		// The supervisor must survive a signal to the agent's process group.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err := s.process.Start(); err != nil {
		s.socket.connection.Close()
		return err
	}
	return nil
}

func (s *supervisor) destroyCgroup() error {
	if s.cgroup == "" {
		return nil
	}
	return s.cgroup.removeTree()
}

// close ends the supervisor and waits for it. If it was killed, close removes its cgroup.
func (s *supervisor) close() {
	s.socket.connection.Close()
	if err := s.process.Wait(); err != nil {
		slog.Warn("command supervisor failed", "pid", s.process.Process.Pid, "error", errors.Join(err, s.destroyCgroup()))
	}
}

// isAlive is false if the supervisor has exited. It does not reap it.
func (s *supervisor) isAlive() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, s.process.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo == 0
}
