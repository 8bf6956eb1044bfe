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
	// innerTIDs maps the threads that findThread has seen to their ids in the PID namespace.
	innerTIDs map[int]int
}

func (p *linuxPlatform) startSupervisor() (*supervisor, error) {
	s, cgroups, view := &supervisor{}, p.cgroups, p.sandbox
	if cgroups != nil {
		var err error
		if s.cgroup, err = cgroups.createCgroup(); err != nil {
			return nil, err
		}
	}
	if err := s.startProcess(view != nil); err != nil {
		return nil, errors.Join(err, s.destroyCgroup())
	}
	if cgroups != nil {
		s.freezer = &cgroupFreezer{cgroup: s.cgroup}
	} else {
		s.freezer = &signalFreezer{supervisorPID: s.process.Process.Pid, signalledPIDs: map[int]bool{}}
	}
	config := supervisorConfig{Cgroup: s.cgroup, IsIsolated: view != nil, IsInPlace: p.isInPlace}
	if view != nil {
		config.Sandbox = *view
	}
	// Initialization takes milliseconds, which must not fall into a start that a freeze waits for.
	if _, err := s.exchangeMessages(config); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// exchangeMessages sends request, and returns its reply.
func (s *supervisor) exchangeMessages(request any, files ...*os.File) (reply supervisorReply, err error) {
	err = s.socket.sendMessage(request, files...)
	if err == nil {
		err = s.socket.receiveMessage(&reply)
	}
	if err != nil {
		return reply, fmt.Errorf("lost the supervisor: %w", err)
	}
	if reply.Error != "" {
		return reply, errors.New(reply.Error)
	}
	return reply, nil
}

// requestNamespaces makes the process of attributes the init of a PID namespace, with mounts of its own. Without root, it
// needs a user namespace for that. There it keeps its ids, and has the capabilities to build and to measure a sandbox.
func requestNamespaces(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags = unix.CLONE_NEWPID | unix.CLONE_NEWNS
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SETPCAP, unix.CAP_SYS_PTRACE, unix.CAP_DAC_OVERRIDE}
	}
}

func (s *supervisor) startProcess(isIsolated bool) (err error) {
	// The supervisor must survive a signal to the agent's process group.
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if isIsolated {
		requestNamespaces(attributes)
	}
	s.process, s.socket, err = startHelper(supervisorName, attributes, "GOMAXPROCS=2")
	return err
}

// startHelper runs this executable under name, and returns the agent's end of its socket. The other end is
// stdin, because an in-place command inherits the descriptors from 3 on, such as those of a jobserver.
func startHelper(name string, attributes *syscall.SysProcAttr, env ...string) (*exec.Cmd, *messageSocket, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	helperEnd := os.NewFile(uintptr(descriptors[1]), "agent socket")
	defer helperEnd.Close()
	socket, err := newMessageSocket(os.NewFile(uintptr(descriptors[0]), name+" socket"))
	if err != nil {
		return nil, nil, err
	}
	process := &exec.Cmd{
		// This path stays valid when an upgrade replaces the executable.
		Path:        "/proc/self/exe",
		Args:        []string{name},
		Env:         env,
		Dir:         "/",
		Stderr:      os.Stderr,
		Stdin:       helperEnd,
		SysProcAttr: attributes,
	}
	if err := process.Start(); err != nil {
		socket.connection.Close()
		return nil, nil, err
	}
	return process, socket, nil
}

// findThread returns the host's id of the supervisor's thread innerTID, or 0.
func (s *supervisor) findThread(innerTID int) (found int) {
	tids, _ := listThreadIDs(s.process.Process.Pid)
	known := s.innerTIDs
	s.innerTIDs = make(map[int]int, len(tids))
	for _, tid := range tids {
		if s.innerTIDs[tid] = known[tid]; known[tid] == 0 {
			s.innerTIDs[tid] = parseInnerID(readThreadStatus(tid), "NSpid:")
		}
		if s.innerTIDs[tid] == innerTID {
			found = tid
		}
	}
	return found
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
