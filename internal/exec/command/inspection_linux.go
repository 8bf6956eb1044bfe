package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/filetree"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/removal"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/command/tracing"
)

// debugFileTimeout bounds the wait for the debug information of one command. Stacks are useful without it, and a failure cut waits 3 s for them.
const debugFileTimeout = 2 * time.Second

// fileProvider is an Observer whose overlay gets each file only when the command looks it up.
type fileProvider interface {
	// OpenProjectFile returns the regular file that the command would find at path within its roots, or nil.
	OpenProjectFile(ctx context.Context, path string) *os.File
}

// openProjectFile returns nil unless observer is a fileProvider.
func openProjectFile(ctx context.Context, observer any, path string) *os.File {
	if provider, isProvider := observer.(fileProvider); isProvider {
		return provider.OpenProjectFile(ctx, path)
	}
	return nil
}

// capture holds the processes of a command during one stableState, parents first.
type capture struct {
	processes []*inspector.CapturedProcess
	// notice is pb.NativeCommand.Notice.
	notice string
}

// captureProcesses reads the mappings of each live process from /proc/PID/mappingsName. If
// mappingsName is empty, it reads neither mappings nor registers.
func (p *linuxPlatform) captureProcesses(ctx context.Context, c *Command, state *stableState, mappingsName string) (*capture, error) {
	if state.tree == nil {
		return p.findCoreFiles(ctx, c, state)
	}
	tracer := state.tree.(*supervisedTree).tracer
	threads, err := kernel.ListDescendantThreads(tracer.SupervisorPID)
	if err != nil {
		return nil, err
	}
	result := &capture{}
	threads = slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State == kernel.StateExited || thread.IsExiting() })
	if len(threads) > limits.NativeThreadCount {
		result.notice = fmt.Sprintf("only the first %d of the command's %d threads are shown", limits.NativeThreadCount, len(threads))
		threads = threads[:limits.NativeThreadCount]
	}
	registers := map[int]backtrace.Thread{}
	if mappingsName != "" {
		if err := state.runOperation(ctx, func() { registers = tracing.ReadRegisters(tracer, threads, c.killed) }); err != nil {
			return nil, err
		}
	}
	result.processes, err = inspector.CaptureThreads(threads, registers, state.computeElapsedTime, mappingsName)
	state.tree.(*supervisedTree).crashes.MarkShownCrash(result.processes)
	return result, err
}

// runOperation runs operation in the goroutine that controls the frozen tree, so that no thaw interferes.
func (s *stableState) runOperation(ctx context.Context, operation func()) error {
	done := make(chan struct{})
	select {
	case s.operations <- func() { operation(); close(done) }:
		<-done
		return nil
	case <-s.thawed:
		return ErrRunning
	case <-ctx.Done():
		return ctx.Err()
	}
}

// computeElapsedTime returns how long a process that began at startUptime has been able to run.
func (s *stableState) computeElapsedTime(startUptime time.Duration) time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Every supported kernel has this clock.
	startTime := time.Now().Add(startUptime - time.Duration(uptime.Nano()))
	elapsed := s.startTime.Sub(startTime)
	for _, freeze := range s.earlierFreezes {
		// startTime is up to one clock tick too early, so it may fall into the end of a freeze
		// that preceded the process. The midpoint of the freeze decides.
		if duration := freeze[1].Sub(freeze[0]); freeze[0].Add(duration / 2).After(startTime) {
			elapsed -= duration
		}
	}
	return max(elapsed, 0)
}

func (p *linuxPlatform) saveProcesses(ctx context.Context, c *Command, state *stableState) (saved []inspector.SavedProcess, err error) {
	capture, err := p.captureProcesses(ctx, c, state, "smaps")
	if err != nil {
		return nil, err
	}
	var size int64
	for _, process := range capture.processes {
		privateSize, sharedSize := kernel.ReadProcessMemory(process.Threads[0], false)
		size += privateSize + sharedSize
	}
	if size > limits.SavedMemorySize {
		return nil, fmt.Errorf("the processes have %d bytes of memory, which exceeds the limit of %d", size, limits.SavedMemorySize)
	}
	for _, process := range capture.processes {
		if err := process.WriteCore(ctx, string(c.directory)); err != nil {
			return nil, err
		}
		// A core file also has the shared memory that its process has not touched.
		corePath := filepath.Join(string(c.directory), inspector.CoreDirectory)
		if size := p.measureTree(corePath).Size; size > limits.SavedMemorySize {
			return nil, errors.Join(fmt.Errorf("the core files take at least %d bytes, which exceeds the limit of %d", size, limits.SavedMemorySize), removal.RemoveTree(corePath))
		}
		process.Summary.HostPid = 0
		saved = append(saved, process.SavedProcess)
	}
	return saved, nil
}

// selectProcess returns the process with pid. If that is 0, it returns the innermost one, or a live one that has crashed.
func (c *capture) selectProcess(pid int) (*inspector.CapturedProcess, error) {
	if len(c.processes) == 0 {
		return nil, NoProcessError{fmt.Errorf("the command has ended without a core file: %s", cmp.Or(c.notice, "no process has crashed"))}
	}
	var summaries []*pb.NativeProcess
	var pids []int
	for _, process := range c.processes {
		summaries, pids = append(summaries, process.Summary), append(pids, process.Image.PID)
		if process.Threads != nil && process.Summary.Signal != "" {
			pid = cmp.Or(pid, process.Image.PID)
		}
	}
	index := slices.Index(pids, cmp.Or(pid, int(backtrace.ListInnermostFirst(summaries)[0].Pid)))
	if index < 0 {
		return nil, NoProcessError{fmt.Errorf("the command has no process with pid %d; its processes are %v", pid, pids)}
	}
	return c.processes[index], nil
}

func (p *linuxPlatform) newUnwinder(ctx context.Context) Unwinder {
	return inspector.NewUnwinder(ctx, p.account)
}

func (p *linuxPlatform) describeProcesses(ctx context.Context, c *Command, state *stableState, detail pb.NativeDetail, unwinder Unwinder) (*pb.NativeCommand, error) {
	mappingsName := ""
	if detail >= pb.NativeDetail_NATIVE_DETAIL_STACKS {
		mappingsName = "maps"
	}
	capture, err := p.captureProcesses(ctx, c, state, mappingsName)
	if err != nil {
		return nil, err
	}
	report := &pb.NativeCommand{Notice: capture.notice}
	for _, process := range capture.processes {
		report.Processes = append(report.Processes, proto.CloneOf(process.Summary))
	}
	if mappingsName == "" || len(capture.processes) == 0 {
		return report, nil
	}
	rootPath, release, err := p.findUnwinderRoot(ctx, c, state, capture)
	if err != nil {
		return nil, err
	}
	defer release()
	openMemory := func(process *inspector.CapturedProcess) (*os.File, error) {
		return os.Open(process.Threads[0].GetPath() + "mem")
	}
	if state.tree == nil {
		directory, err := os.OpenRoot(string(c.directory))
		if err != nil {
			return nil, err
		}
		defer directory.Close()
		openMemory = func(process *inspector.CapturedProcess) (*os.File, error) {
			return p.openCore(directory, process.CorePath)
		}
	}
	openFiles := func(process *inspector.CapturedProcess) (root, memory *os.File, err error) {
		path := rootPath
		if path == "" {
			path = process.Threads[0].GetPath() + "root"
		}
		root, rootErr := kernel.OpenPath(path + "/.")
		memory, err = openMemory(process)
		return root, memory, cmp.Or(rootErr, err)
	}
	request := inspector.UnwinderRequest{KnownSources: map[string]bool{}, WorkPath: c.directory.GetView(p.isIsolated()).WorkPath}
	request.HasUserFiles = p.isInPlace || c.process.Overlay != nil && c.process.Overlay.IsRoot
	if p.isInPlace {
		request.WorkPath = c.process.WorkPath
	}
	if detail == pb.NativeDetail_NATIVE_DETAIL_SOURCES {
		request.SourceSizeLimit, report.Sources = limits.NativeSourceSize, map[string][]byte{}
	}
	fileCtx, cancelFiles := context.WithTimeout(ctx, debugFileTimeout)
	defer cancelFiles()
	openMissingFile := func(path string) *os.File { return openProjectFile(fileCtx, c.process.Observer, path) }
	for index, process := range capture.processes {
		var reply inspector.UnwinderReply
		request.Image = process.Image
		root, memory, err := openFiles(process)
		if err == nil {
			reply, err = unwinder.(*inspector.Unwinder).ExchangeMessages(request, openMissingFile, root, memory)
		}
		kernel.CloseFiles([]*os.File{root, memory})
		if report.Processes[index].Threads = reply.Threads; err != nil {
			report.Processes[index].Threads = []*pb.NativeThread{{Tid: process.Summary.Pid, Error: strings.ToValidUTF8(err.Error(), "\uFFFD")}}
		}
		for path, content := range reply.Sources {
			report.Sources[path], request.KnownSources[path] = content, true
			request.SourceSizeLimit -= len(content)
		}
	}
	return report, ctx.Err()
}

// findUnwinderRoot returns the root directory in which the unwinder opens the files of capture, or "" for the root
// directory of each process. path is valid until release is called. It is never the overlay of a frozen command,
// where the kernel would cache the results of lookups that no Observer has prepared.
func (p *linuxPlatform) findUnwinderRoot(ctx context.Context, c *Command, state *stableState, capture *capture) (path string, release func(), err error) {
	overlay := c.process.Overlay
	if overlay == nil && state.tree != nil {
		return "", func() {}, nil
	}
	// The lower layer has all programs that the command has not written itself, and needs no mount.
	if overlay != nil && overlay.IsRoot && !slices.ContainsFunc(capture.processes, func(process *inspector.CapturedProcess) bool {
		_, err := os.Lstat(overlay.UpperDirectory + process.Image.GetExecutable())
		return err == nil || filetree.IsWithin(process.Image.GetExecutable(), supervisor.SandboxPath)
	}) {
		return overlay.LowerDirectories[0], func() {}, nil
	}
	view, release, err := p.openViewCopy(ctx, c)
	if err != nil {
		return "", nil, err
	}
	return kernel.GetHandlePath(view), release, nil
}
