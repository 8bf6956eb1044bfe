package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ThreadState says whether a thread can run.
type ThreadState int

// These are the values of ThreadState.
const (
	StateRunning ThreadState = iota
	// StateUninterruptible means that the thread takes no signal until the kernel has finished an operation.
	StateUninterruptible
	// StateInVfork means that the thread cannot take a signal, or run, before its child calls exec or exits.
	StateInVfork
	// StateStopped means that the thread cannot run before a SIGCONT, or before its tracer lets it.
	StateStopped
	StateExited
)

// ThreadStatus is what /proc reports about one thread.
type ThreadStatus struct {
	PID, TID, ParentPID int
	State               ThreadState
}

// MayRun reports whether the thread can run user code without first being continued by another thread.
func (t ThreadStatus) MayRun() bool {
	return t.State == StateRunning || t.State == StateUninterruptible
}

// IsExiting reports whether the kernel has begun to end the thread, which then runs no user code and takes no signal.
// Freeing its memory can take seconds.
func (t ThreadStatus) IsExiting() bool {
	// The flags follow the name, the state and five ids.
	const flagsIndex, exitingFlag = 6, 4      // PF_EXITING
	stat, _ := ReadFile(t.GetPath() + "stat") // The thread may have gone.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= flagsIndex {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 64)
	return flags&exitingFlag != 0
}

// GetPath returns the thread's /proc directory, with a final slash.
func (t ThreadStatus) GetPath() string {
	return fmt.Sprintf("/proc/%d/task/%d/", t.PID, t.TID)
}

// CheckProcChildren reports whether the kernel lists the children of a thread.
func CheckProcChildren() error {
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", os.Getpid())); err != nil {
		return fmt.Errorf("commands require /proc and a kernel with CONFIG_PROC_CHILDREN: %w", err)
	}
	return nil
}

// ListDescendantThreads returns the threads of all descendants of rootPID, parents first. It may miss a process while other
// processes fork or exit. A process that exits during the listing is therefore returned with StateRunning.
func ListDescendantThreads(rootPID int) ([]ThreadStatus, error) {
	var threads []ThreadStatus
	for queue := []ThreadStatus{{PID: rootPID}}; len(queue) > 0; queue = queue[1:] {
		pid, parentPID := queue[0].PID, queue[0].ParentPID
		tids, err := ListThreadIDs(pid)
		if err != nil && !isProcessGone(err) {
			return threads, err
		}
		if len(tids) == 0 && pid != rootPID {
			threads = append(threads, ThreadStatus{PID: pid, TID: pid, ParentPID: parentPID})
		}
		for _, tid := range tids {
			thread := ThreadStatus{PID: pid, TID: tid, ParentPID: parentPID}
			path := thread.GetPath()
			var children []int
			// The state is read first: the children of a thread that is already stopped are complete.
			if pid != rootPID {
				thread.State, err = ReadThreadState(path)
			}
			if err == nil {
				children, err = ReadIntegers(path + "children")
			}
			if err != nil && !isProcessGone(err) {
				return threads, err
			}
			if pid != rootPID {
				threads = append(threads, thread)
			}
			for _, child := range children {
				queue = append(queue, ThreadStatus{PID: child, ParentPID: pid})
			}
			err = nil
		}
	}
	return threads, nil
}

// ListNamespaceProcesses returns the names of all process directories in /proc, except that of
// pid 1. In an isolated supervisor, these are the command's processes.
func ListNamespaceProcesses() []string {
	names, _ := listNames("/proc") // The next sample follows a failed one.
	return slices.DeleteFunc(names, func(name string) bool { return name == "1" || name[0] > '9' })
}

func isProcessGone(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH)
}

// listNames is os.ReadDir without the system calls that register a file with the poller.
func listNames(path string) ([]string, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	return directory.Readdirnames(0)
}

// ListThreadIDs returns the threads of process pid.
func ListThreadIDs(pid int) ([]int, error) {
	names, err := listNames(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil, err
	}
	return parseIntegers(names)
}

// ReadStateLetter returns the kernel's state of the thread whose /proc directory, with a final slash, is path.
func ReadStateLetter(path string) (byte, error) {
	stat, err := ReadFile(path + "stat")
	if err != nil {
		return 0, err
	}
	// The state follows the name, which is in parentheses and may contain any character.
	stateIndex := bytes.LastIndexByte(stat, ')') + 2
	if stateIndex >= len(stat) {
		return 0, fmt.Errorf("%sstat has no state: %q", path, stat)
	}
	return stat[stateIndex], nil
}

// ReadThreadState reads the state of the thread whose /proc directory, with a final slash, is path.
func ReadThreadState(path string) (ThreadState, error) {
	letter, err := ReadStateLetter(path)
	if err != nil {
		return StateRunning, err
	}
	switch letter {
	case 'T', 't':
		return StateStopped, nil
	case 'Z', 'X':
		return StateExited, nil
	case 'D':
		if isWaitingForVfork(path) {
			return StateInVfork, nil
		}
		return StateUninterruptible, nil
	}
	return StateRunning, nil
}

// ReadThreadStatus returns nil if the thread has exited.
func ReadThreadStatus(tid int) []byte {
	status, _ := ReadFile(ThreadStatus{PID: tid, TID: tid}.GetPath() + "status")
	return status
}

// parseIDs returns the ids on the line of status that begins with name: one for each PID
// namespace, the outermost first. If there is no such line, it returns []int{0}.
func parseIDs(status []byte, name string) []int {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if ids, _ := parseIntegers(strings.Fields(string(line))); len(ids) > 0 {
		return ids
	}
	return []int{0}
}

// ParseInnerID returns, from the line of status that begins with name, the id in the supervisor's PID namespace.
func ParseInnerID(status []byte, name string) int {
	ids := parseIDs(status, name)
	return ids[min(1, len(ids)-1)]
}

// ParseInnermostID returns the id that the thread of status has in its own PID namespace.
func ParseInnermostID(status []byte) int {
	ids := parseIDs(status, "NSpid:")
	return ids[len(ids)-1]
}

// HasSignal reports whether signal is in the signal set on the line of status that begins with name.
func HasSignal(status []byte, name string, signal unix.Signal) bool {
	return ParseSignalSet(status, name)>>(signal-1)&1 != 0
}

// ParseSignalSet returns the signal set on the line of status that begins with name.
func ParseSignalSet(status []byte, name string) (set uint64) {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name))
	_, _ = fmt.Sscanf(string(rest), "%x", &set)
	return set
}

func isWaitingForVfork(path string) bool {
	function, _ := ReadFile(path + "wchan")
	return slices.Contains([]string{"kernel_clone", "wait_for_vfork_done", "_do_fork"}, string(function))
}

// ReadIntegers returns the numbers in the file at path, which white space separates.
func ReadIntegers(path string) ([]int, error) {
	content, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseIntegers(strings.Fields(string(content)))
}

func parseIntegers(fields []string) ([]int, error) {
	integers := make([]int, len(fields))
	for index, field := range fields {
		var err error
		if integers[index], err = strconv.Atoi(field); err != nil {
			return nil, err
		}
	}
	return integers, nil
}

// WriteFile writes value to a file of /proc or of a cgroup.
func WriteFile(path, value string) error {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_, err = unix.Write(descriptor, []byte(value))
		unix.Close(descriptor)
	}
	if err != nil {
		return &os.PathError{Op: "write", Path: path, Err: err}
	}
	return nil
}

// ReadFile is os.ReadFile without the system calls that register a file with the poller.
func ReadFile(path string) ([]byte, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	var content []byte
	for {
		content = slices.Grow(content, max(512, len(content)))
		size, err := unix.Read(descriptor, content[len(content):cap(content)])
		if err != nil {
			return nil, &os.PathError{Op: "read", Path: path, Err: err}
		}
		if size == 0 {
			return content, nil
		}
		content = content[:len(content)+size]
	}
}

// BlockSize is the unit of unix.Stat_t.Blocks.
const BlockSize = 512

// SignalCount includes the real-time signals.
const SignalCount = 64

// ReadProcessMemory returns the memory of the process of thread in bytes, or zeros if it has exited.
// With isProportional, a page that several processes map is divided among them.
func ReadProcessMemory(thread ThreadStatus, isProportional bool) (privateSize, sharedSize int64) {
	if isProportional {
		// The file is unreadable for a process that forbids tracing, and lacks these fields before Linux 5.3.
		if content, _ := ReadFile(thread.GetPath() + "smaps_rollup"); bytes.Contains(content, []byte("Pss_Anon:")) {
			return (ParseField(content, "Pss_Anon:") + ParseField(content, "SwapPss:")) << 10, ParseField(content, "Pss_Shmem:") << 10
		}
	}
	content, _ := ReadFile(thread.GetPath() + "status")
	return (ParseField(content, "RssAnon:") + ParseField(content, "VmSwap:")) << 10, ParseField(content, "RssShmem:") << 10
}

// ParseField returns the number that follows name at the start of a line of content, or 0. It does not search the first line.
func ParseField(content []byte, name string) (value int64) {
	_, rest, _ := bytes.Cut(content, []byte("\n"+name))
	_, _ = fmt.Fscan(bytes.NewReader(rest), &value)
	return value
}

// HasVersion reports whether the kernel is Linux major.minor or newer.
func HasVersion(major, minor int) bool {
	var name unix.Utsname
	_ = unix.Uname(&name) // The address is valid.
	version := []int{0, 0}
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &version[0], &version[1])
	return slices.Compare(version, []int{major, minor}) >= 0
}
