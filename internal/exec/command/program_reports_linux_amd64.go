package command

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// programReporter passes the stops of a localWatcher to a ProgramObserver. Without one it does nothing. Only the tracer's thread uses it.
type programReporter struct {
	observer ProgramObserver
	// tracings has the ProgramHandling.Tracing for each tid for which that is not TraceCallsIfNeeded.
	tracings       map[int]CallTracing
	hasTracedOpens bool
	// callCounts has the number of stops of each tid with TraceOpens.
	callCounts    map[int]int
	substitutions substitutionSet
	pathBuffer    [unix.PathMax]byte
}

func newProgramReporter(observer ProgramObserver, tracer *tracing.Tracer) *programReporter {
	return &programReporter{observer: observer, tracings: map[int]CallTracing{}, callCounts: map[int]int{}, substitutions: substitutionSet{tracer: tracer, pending: map[int]*substitution{}, isDeclined: map[int]bool{}}}
}

func (r *programReporter) followsSystemCalls(tid int) bool {
	return r.reportsPaths(tid) || r.substitutions.pending[tid] != nil
}

func (r *programReporter) reportsPaths(tid int) bool {
	return r.tracings[tid] == TracePaths || r.tracings[tid] == TraceOpens
}

// handleFork takes the first stop of each thread, and may take later ones.
func (r *programReporter) handleFork(tid int) {
	if r.hasTracedOpens && r.tracings[tid] == TraceCallsIfNeeded {
		arguments, err := kernel.ReadFile("/proc/" + strconv.Itoa(tid) + "/cmdline")
		r.reportReadError(err)
		r.setTracing(tid, r.observer.SelectForkTracing(splitStrings(arguments)))
	}
}

func (r *programReporter) setTracing(tid int, callTracing CallTracing) {
	if callTracing != TraceCallsIfNeeded {
		r.tracings[tid], r.hasTracedOpens = callTracing, r.hasTracedOpens || callTracing == TraceOpens
	}
}

func splitStrings(text []byte) []string {
	return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
}

// forgetThread takes each thread that exits or is released.
func (r *programReporter) forgetThread(tid int) {
	delete(r.tracings, tid)
	delete(r.callCounts, tid)
	r.substitutions.removeThread(tid)
}

// handleCall takes each stop at a system call, and returns the observer's task. isHandled is clear if the watcher must examine the call.
func (r *programReporter) handleCall(tid int, call tracing.SystemCall, isKnown bool) (task func(), isHandled bool) {
	if r.tracings[tid] == TraceOpens {
		// The builtin read of a shell makes one call for each byte.
		if r.callCounts[tid]++; r.callCounts[tid] > maxFollowedCallCount {
			r.reportUnobservable(errors.New("a shell has made too many system calls to be followed"))
			r.tracings[tid] = TraceNoCalls
			return nil, true
		}
	}
	if isKnown && r.reportsPaths(tid) {
		return r.reportPath(tid, call), true
	}
	return nil, r.substitutions.handleCall(tid, call, isKnown)
}

// reportExecution returns the observer's task.
func (r *programReporter) reportExecution(tid int) (task func()) {
	if r.observer == nil {
		return nil
	}
	if r.substitutions.firstContext == nil {
		r.substitutions.firstContext = readProcessContext(tid)
	}
	procPath := "/proc/" + strconv.Itoa(tid)
	directory, directoryErr := os.Readlink(procPath + "/cwd")
	arguments, argumentsErr := kernel.ReadFile(procPath + "/cmdline")
	environment, environmentErr := kernel.ReadFile(procPath + "/environ")
	if err := errors.Join(directoryErr, argumentsErr, environmentErr); err != nil {
		r.reportReadError(err)
		return nil
	}
	handling := r.observer.HandleExecution(Execution{procPath + "/exe", directory, splitStrings(arguments), splitStrings(environment)})
	r.setTracing(tid, handling.Tracing)
	if handling.Substitute != nil {
		r.substitutions.addProcess(tid, handling.Substitute)
	}
	return handling.Task
}

// hasSelectedTracing reports whether the observer has selected the tracing of the process of tid.
func (r *programReporter) hasSelectedTracing(tid int) bool {
	return len(r.tracings) > 0 && (r.tracings[tid] != TraceCallsIfNeeded || r.tracings[int(kernel.ParseField(kernel.ReadThreadStatus(tid), "Tgid:"))] != TraceCallsIfNeeded)
}

// reportPath takes each call of a thread for which reportsPaths holds, and returns the observer's task.
func (r *programReporter) reportPath(tid int, call tracing.SystemCall) (task func()) {
	if !call.IsEntry {
		return nil
	}
	descriptor, address := unix.AT_FDCWD, call.Arguments[0]
	switch number, reportsLookups := call.NumberOrResult, r.tracings[tid] == TracePaths; {
	case number == unix.SYS_OPEN, reportsLookups && (number == unix.SYS_STAT || number == unix.SYS_LSTAT):
	case number == unix.SYS_OPENAT, number == unix.SYS_OPENAT2, reportsLookups && (number == unix.SYS_NEWFSTATAT || number == unix.SYS_STATX):
		descriptor, address = int(int32(call.Arguments[0])), call.Arguments[1]
	default:
		return nil
	}
	name, err := r.readPath(tid, address)
	directory := "/"
	if name != "" && name[0] != '/' && descriptor == unix.AT_FDCWD {
		directory, err = os.Readlink(fmt.Sprintf("/proc/%d/cwd", tid))
	} else if name != "" && name[0] != '/' {
		directory, err = os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", tid, descriptor))
	}
	if err != nil || name == "" {
		r.reportReadError(err)
		return nil
	}
	return r.observer.HandlePath(directory, name)
}

// readPath returns the string at address. The kernel ends the transfer at an unmapped page.
func (r *programReporter) readPath(tid int, address uint64) (string, error) {
	local := []unix.Iovec{{Base: &r.pathBuffer[0], Len: unix.PathMax}}
	size, err := unix.ProcessVMReadv(tid, local, []unix.RemoteIovec{{Base: uintptr(address), Len: unix.PathMax}}, 0)
	if err != nil {
		return "", err
	}
	name, _, _ := bytes.Cut(r.pathBuffer[:size], []byte{0})
	return string(name), nil
}

// reportReadError ignores nil, and the errors that mean that the thread has been killed or that its call will fail.
func (r *programReporter) reportReadError(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EFAULT) {
		r.reportUnobservable(fmt.Errorf("the agent cannot read a process: %w", err))
	}
}

func (r *programReporter) reportUnobservable(cause error) {
	if r.observer != nil {
		r.observer.HandleUnobservable(cause)
	}
}
