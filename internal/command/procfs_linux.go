package command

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

type threadState int

const (
	stateRunning threadState = iota
	// stateUninterruptible: the thread takes no signal until the kernel has finished an operation.
	stateUninterruptible
	// stateInVfork: the thread cannot take a signal, or run, before its child calls exec or exits.
	stateInVfork
	// stateStopped: the thread cannot run before a SIGCONT, or before its tracer lets it.
	stateStopped
	stateExited
)

// threadStatus is what /proc reports about one thread.
type threadStatus struct {
	pid, tid, parentPID int
	state               threadState
}

// mayRun is true if the thread can run user code without the help of another.
func (t threadStatus) mayRun() bool {
	return t.state == stateRunning || t.state == stateUninterruptible
}

// getPath returns the thread's /proc directory, with a final slash.
func (t threadStatus) getPath() string {
	return fmt.Sprintf("/proc/%d/task/%d/", t.pid, t.tid)
}

// checkProcChildren reports whether the kernel lists the children of a thread.
func checkProcChildren() error {
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", os.Getpid())); err != nil {
		return fmt.Errorf("commands require /proc and a kernel with CONFIG_PROC_CHILDREN: %w", err)
	}
	return nil
}

// listDescendantThreads returns the threads of all descendants of rootPID, parents first. It may miss a
// process while others fork or exit, so one that exits during the listing appears as not stopped.
func listDescendantThreads(rootPID int) ([]threadStatus, error) {
	var threads []threadStatus
	for queue := []threadStatus{{pid: rootPID}}; len(queue) > 0; queue = queue[1:] {
		pid, parentPID := queue[0].pid, queue[0].parentPID
		tids, err := listThreadIDs(pid)
		if err != nil && !isProcessGone(err) {
			return threads, err
		}
		if len(tids) == 0 && pid != rootPID {
			threads = append(threads, threadStatus{pid: pid, tid: pid, parentPID: parentPID})
		}
		for _, tid := range tids {
			thread := threadStatus{pid: pid, tid: tid, parentPID: parentPID}
			path := thread.getPath()
			var children []int
			// The state is read first: the children of a thread that is already stopped are complete.
			if pid != rootPID {
				thread.state, err = readThreadState(path)
			}
			if err == nil {
				children, err = readIntegers(path + "children")
			}
			if err != nil && !isProcessGone(err) {
				return threads, err
			}
			if pid != rootPID {
				threads = append(threads, thread)
			}
			for _, child := range children {
				queue = append(queue, threadStatus{pid: child, parentPID: pid})
			}
			err = nil
		}
	}
	return threads, nil
}

// listNamespaceProcesses returns the directories in /proc of all processes but the first, for an isolated supervisor.
func listNamespaceProcesses() []string {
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

func listThreadIDs(pid int) ([]int, error) {
	names, err := listNames(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil, err
	}
	return parseIntegers(names)
}

// readStateLetter returns the kernel's state of the thread whose /proc directory, with a final slash, is path.
func readStateLetter(path string) (byte, error) {
	stat, err := readKernelFile(path + "stat")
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

func readThreadState(path string) (threadState, error) {
	letter, err := readStateLetter(path)
	if err != nil {
		return stateRunning, err
	}
	switch letter {
	case 'T', 't':
		return stateStopped, nil
	case 'Z', 'X':
		return stateExited, nil
	case 'D':
		if isWaitingForVfork(path) {
			return stateInVfork, nil
		}
		return stateUninterruptible, nil
	}
	return stateRunning, nil
}

// readThreadStatus returns nil if the thread has exited.
func readThreadStatus(tid int) []byte {
	status, _ := readKernelFile(threadStatus{pid: tid, tid: tid}.getPath() + "status")
	return status
}

// parseIDs returns the ids in the line name of a status file: one for each PID namespace, the outermost first. It returns a 0 for none.
func parseIDs(status []byte, name string) []int {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if ids, _ := parseIntegers(strings.Fields(string(line))); len(ids) > 0 {
		return ids
	}
	return []int{0}
}

// parseInnerID returns the id in a supervisor's PID namespace.
func parseInnerID(status []byte, name string) int {
	ids := parseIDs(status, name)
	return ids[min(1, len(ids)-1)]
}

// parseInnermostID returns the id that a thread has for itself.
func parseInnermostID(status []byte) int {
	ids := parseIDs(status, "NSpid:")
	return ids[len(ids)-1]
}

// hasSignal reports whether the set in the line name of a status file has signal.
func hasSignal(status []byte, name string, signal unix.Signal) bool {
	var set uint64
	_, rest, _ := bytes.Cut(status, []byte("\n"+name))
	_, _ = fmt.Sscanf(string(rest), "%x", &set)
	return set>>(signal-1)&1 != 0
}

func isWaitingForVfork(path string) bool {
	function, _ := readKernelFile(path + "wchan")
	return slices.Contains([]string{"kernel_clone", "wait_for_vfork_done", "_do_fork"}, string(function))
}

func readIntegers(path string) ([]int, error) {
	content, err := readKernelFile(path)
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

func writeKernelFile(path, value string) error {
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

// readKernelFile is os.ReadFile without the system calls that register a file with the poller.
func readKernelFile(path string) ([]byte, error) {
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
