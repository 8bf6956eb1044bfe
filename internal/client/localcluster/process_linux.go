package localcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// exitingFlag is the kernel's PF_EXITING.
const exitingFlag = 0x4

// process identifies a process for all time, which a pid alone does not. The zero value has exited.
type process struct {
	PID int `json:"pid"`
	// StartTime is in clock ticks since the boot named by BootID.
	StartTime uint64 `json:"start_time"`
	BootID    string `json:"boot_id"`
	// Directory identifies the cluster's directory, so that a copy of it has no processes. Earlier releases left it empty.
	Directory string `json:"directory,omitempty"`
}

type processState int

const (
	stateExited processState = iota
	// stateExiting: the process executes no more code, but may still hold its port and file locks.
	stateExiting
	stateSuspended
	stateRunning
)

func (s processState) isAlive() bool {
	return s == stateRunning || s == stateSuspended
}

// processStat holds fields of /proc/PID/stat.
type processStat struct {
	state     processState
	session   int
	startTime uint64
}

var getBootID = sync.OnceValue(func() string {
	// Without a boot id, the pid and the start time remain.
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(content))
})

func readProcessStat(pid int) (processStat, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStat{}, err
	}
	// fields[0] is field 3 of proc_pid_stat(5). The name before it may contain any character.
	fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
	if len(fields) < 29 {
		return processStat{}, fmt.Errorf("/proc/%d/stat has %d fields after the name, expected at least 29", pid, len(fields))
	}
	parseField := func(number int) uint64 {
		value, _ := strconv.ParseUint(string(fields[number-3]), 10, 64)
		return value
	}
	stat := processStat{session: int(parseField(6)), startTime: parseField(22)}
	flags, threadCount, pendingSignals := parseField(9), parseField(20), parseField(31)
	switch state := fields[0][0]; {
	case state == 'X' || state == 'Z' && threadCount <= 1:
		stat.state = stateExited
	case flags&exitingFlag != 0 || pendingSignals&(1<<(unix.SIGKILL-1)) != 0:
		stat.state = stateExiting
	case state == 'T' || state == 't':
		stat.state = stateSuspended
	default:
		stat.state = stateRunning
	}
	return stat, nil
}

func identifyProcess(pid int) (process, error) {
	stat, err := readProcessStat(pid)
	return process{PID: pid, StartTime: stat.startTime, BootID: getBootID()}, err
}

func (p process) getState() processState {
	stat, err := readProcessStat(p.PID)
	if err != nil || stat.startTime != p.StartTime || p.BootID != getBootID() {
		return stateExited
	}
	return stat.state
}

// sendSignal does nothing if the process has exited.
func (p process) sendSignal(signal syscall.Signal) error {
	if p.PID <= 0 {
		return nil
	}
	// The handle is a pidfd, so the pid cannot be reused between the check and the signal.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Release() }()
	if !p.getState().isAlive() {
		return nil
	}
	if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %s to pid %d: %w", unix.SignalName(signal), p.PID, err)
	}
	return nil
}

// loadProcess returns the member's latest process, or the zero value if there was none.
func (m *member) loadProcess() (process, error) {
	var p process
	content, err := os.ReadFile(m.getProcessPath())
	// The file is not synced, so a power loss can leave it empty.
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return p, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &p)
	}
	if err != nil {
		return p, fmt.Errorf("read the process of %s from %s: %w", m.name, m.getProcessPath(), err)
	}
	if directory, err := m.cluster.identifyDirectory(); err != nil || p.Directory != "" && p.Directory != directory {
		return process{}, err
	}
	return p, nil
}

// identifyDirectory returns the device and inode of the cluster's directory, which a rename keeps and a copy does not.
func (c *cluster) identifyDirectory() (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(c.directory, &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", c.directory, err)
	}
	return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino), nil
}

func (m *member) saveProcess(pid int) error {
	p, err := identifyProcess(pid)
	if err != nil {
		return err
	}
	if p.Directory, err = m.cluster.identifyDirectory(); err != nil {
		return err
	}
	content, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := os.WriteFile(m.getProcessPath()+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(m.getProcessPath()+".new", m.getProcessPath())
}

// startProcess starts the member in a process group of its own, and calls handleExit when it has exited.
func (m *member) startProcess(options Options, processes *sync.WaitGroup, handleExit func(*os.ProcessState)) error {
	logFile, err := os.OpenFile(m.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	daemon := exec.Command(options.Executable, m.buildArguments()...)
	daemon.Dir, daemon.Env = "/", m.buildEnvironment()
	daemon.Stdout, daemon.Stderr = logFile, logFile
	daemon.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	started := make(chan error)
	processes.Go(func() {
		if options.Temporary {
			// The kernel sends this signal when the forking thread exits, so that thread must stay.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			daemon.SysProcAttr.Pdeathsig = syscall.SIGKILL
		}
		if err := daemon.Start(); err != nil {
			started <- err
			return
		}
		err := m.saveProcess(daemon.Process.Pid)
		if err != nil {
			// StopCluster could not find this process.
			err = errors.Join(err, daemon.Process.Kill())
		}
		started <- err
		_ = daemon.Wait() // ProcessState holds the result.
		handleExit(daemon.ProcessState)
	})
	return <-started
}
