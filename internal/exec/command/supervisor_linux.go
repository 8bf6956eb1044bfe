package command

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// supervisorHandle is the agent's handle on a supervisor process.
type supervisorHandle struct {
	process *exec.Cmd
	socket  *kernel.MessageSocket
	// cgroup holds the supervisor's descendants, but not itself. It is empty with the signal freezer.
	cgroup  kernel.Cgroup
	freezer freezer
	// innerTIDs maps the threads that findThread has seen to their ids in the PID namespace.
	innerTIDs map[int]int
	// inPlaceLauncherTID is the thread that forks all commands of an in-place supervisor.
	inPlaceLauncherTID int
}

func (p *linuxPlatform) startSupervisor() (*supervisorHandle, error) {
	s, cgroups, view := &supervisorHandle{}, p.cgroups, p.sandbox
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
		// At its exit, a process with LeakSanitizer forks a child that attaches to it. That fails if the freezer has seized the process first.
		s.freezer = &signalFreezer{
			supervisorPID: s.process.Process.Pid, isExcluded: inspector.HasShadowMemory, seizesParentsFirst: p.isInPlace,
			signalledPIDs: map[int]bool{}, wokenTIDs: map[int]bool{},
		}
	}
	config := supervisor.Config{Cgroup: s.cgroup, IsIsolated: view != nil, IsInPlace: p.isInPlace}
	if view != nil {
		config.Sandbox = *view
	}
	// The supervisor takes milliseconds to initialize. Waiting for it here keeps
	// that time out of startProcess, which a freeze waits for.
	reply, err := s.exchangeMessages(config)
	if err != nil {
		s.close()
		return nil, err
	}
	s.inPlaceLauncherTID = reply.LauncherTID
	return s, nil
}

// exchangeMessages sends request, and returns its reply.
func (s *supervisorHandle) exchangeMessages(request any, files ...*os.File) (reply supervisor.Reply, err error) {
	err = s.socket.SendMessage(request, files...)
	if err == nil {
		err = s.socket.ReceiveMessage(&reply)
	}
	if err != nil {
		return reply, fmt.Errorf("%w: %w", ErrSupervisorLost, err)
	}
	return reply, reply.GetError()
}

// requestNamespaces sets attributes so that the new process is the init process of a PID namespace, and has
// its own mount namespace. An agent that is not root also needs a user namespace, in which the process keeps
// its uid and gid, and has the capabilities to build and to measure a sandbox.
func requestNamespaces(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags = unix.CLONE_NEWPID | unix.CLONE_NEWNS
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT, unix.CAP_NET_ADMIN, unix.CAP_SETPCAP, unix.CAP_SYS_PTRACE, unix.CAP_DAC_OVERRIDE}
	}
}

func (s *supervisorHandle) startProcess(isIsolated bool) (err error) {
	// The supervisor must survive a signal to the agent's process group.
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if isIsolated {
		requestNamespaces(attributes)
	}
	s.process, s.socket, err = kernel.StartHelper(supervisor.ProcessName, attributes, "GOMAXPROCS=2")
	return err
}

// findThread returns the host's id of the supervisor's thread innerTID, or 0.
func (s *supervisorHandle) findThread(innerTID int) (found int) {
	tids, _ := kernel.ListThreadIDs(s.process.Process.Pid)
	known := s.innerTIDs
	s.innerTIDs = make(map[int]int, len(tids))
	for _, tid := range tids {
		if s.innerTIDs[tid] = known[tid]; known[tid] == 0 {
			s.innerTIDs[tid] = kernel.ParseInnerID(kernel.ReadThreadStatus(tid), "NSpid:")
		}
		if s.innerTIDs[tid] == innerTID {
			found = tid
		}
	}
	return found
}

func (s *supervisorHandle) destroyCgroup() error {
	if s.cgroup == "" {
		return nil
	}
	return s.cgroup.RemoveTree()
}

// close ends the supervisor and waits for it. If it was killed, close removes its cgroup.
func (s *supervisorHandle) close() {
	s.socket.Connection.Close()
	if err := s.process.Wait(); err != nil {
		slog.Warn("command supervisor failed", "pid", s.process.Process.Pid, "error", errors.Join(err, s.destroyCgroup()))
	}
}

// isAlive is false if the supervisor has exited. It does not reap it.
func (s *supervisorHandle) isAlive() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, s.process.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo == 0
}
