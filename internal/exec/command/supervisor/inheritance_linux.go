package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// This file gives a supervisor the process state that commands inherit, whatever the agent was started with.

const commandUmask = 0o022

// softLimits are the resource limits of a command, as far as the agent's hard limits allow them.
var softLimits = map[int]uint64{
	unix.RLIMIT_AS:     unix.RLIM_INFINITY,
	unix.RLIMIT_CORE:   0,
	unix.RLIMIT_CPU:    unix.RLIM_INFINITY,
	unix.RLIMIT_DATA:   unix.RLIM_INFINITY,
	unix.RLIMIT_FSIZE:  unix.RLIM_INFINITY,
	unix.RLIMIT_NOFILE: 65536,
	unix.RLIMIT_NPROC:  unix.RLIM_INFINITY,
	unix.RLIMIT_STACK:  8 << 20,
}

// resourceLimits maps a resource to its limits.
type resourceLimits map[int]unix.Rlimit

func computeResourceLimits() (resourceLimits, error) {
	limits := resourceLimits{}
	for resource, softLimit := range softLimits {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil {
			return nil, os.NewSyscallError("getrlimit", err)
		}
		limits[resource] = unix.Rlimit{Cur: min(softLimit, limit.Max), Max: limit.Max}
	}
	return limits, nil
}

// applyLimits fails if a command has lowered a hard limit of its supervisor.
func (l resourceLimits) applyLimits() error {
	for resource, limit := range l {
		if err := unix.Setrlimit(resource, &limit); err != nil {
			return fmt.Errorf("set resource limit %d: %w", resource, err)
		}
	}
	return nil
}

// resetProcessState resets the inheritable state that belongs to the whole process.
func resetProcessState() error {
	unix.Umask(commandUmask)
	// The kernel would otherwise kill the largest process, which is the agent if many small commands exhaust the memory.
	if err := kernel.WriteFile("/proc/self/oom_score_adj", "1000"); err != nil {
		return err
	}
	resetSignalActions()
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return fmt.Errorf("list inherited descriptors: %w", err)
	}
	for _, entry := range descriptors {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			unix.CloseOnExec(descriptor)
		}
	}
	return detachTerminal()
}

// resetSignalActions leaves no signal ignored, which is the only action that survives execve. The supervisor
// discards every signal, so a command cannot end it by accident.
func resetSignalActions() {
	signal.Notify(make(chan os.Signal, 1))
	// Package signal leaves the signals that C libraries reserve unchanged. The
	// first word of the kernel's struct sigaction is the handler.
	const ignoreHandler, signalSetSize = 1, kernel.SignalCount / 8
	for number := uintptr(1); number <= kernel.SignalCount; number++ {
		var action, defaultAction [8]uintptr
		_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, number, 0, uintptr(unsafe.Pointer(&action)), signalSetSize, 0, 0)
		if action[0] == ignoreHandler {
			_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, number, uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0)
		}
	}
}

// detachTerminal does not use setsid, which creates a scheduler autogroup. An autogroup gets
// as much CPU time as the agent, whatever the priority of its processes.
func detachTerminal() error {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil //nolint:nilerr // There is no controlling terminal.
	}
	defer unix.Close(terminal)
	if err := unix.IoctlSetInt(terminal, unix.TIOCNOTTY, 0); err != nil {
		return fmt.Errorf("detach the controlling terminal: %w", err)
	}
	return nil
}

// resetThreadState resets the inheritable state that belongs to the calling thread.
func resetThreadState() error {
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{}, nil); err != nil {
		return fmt.Errorf("unblock signals: %w", err)
	}
	// This undoes setarch. A seccomp filter that refuses the call has also refused setarch.
	_, _, _ = unix.RawSyscall(unix.SYS_PERSONALITY, 0, 0, 0)
	// This undoes ionice: with no class, the I/O priority follows the nice value.
	const whoProcess, classNone = 1, 0
	_, _, _ = unix.RawSyscall(unix.SYS_IOPRIO_SET, whoProcess, 0, classNone)
	// A setuid program could be neither stopped nor killed by an unprivileged agent.
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	return nil
}
