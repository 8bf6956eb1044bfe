package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/limits"
	"allstop/internal/native"
	"allstop/internal/pb"
)

const (
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick = 10 * time.Millisecond
	// maxArgumentsSize bounds the argv that is reported for one process.
	maxArgumentsSize = 4 << 10
	// coreDirectory is the child of a command's directory that holds the core files which the agent writes.
	coreDirectory = "cores"
)

// capture is the processes of a command during one stableState, parents first.
type capture struct {
	processes []*capturedProcess
	// notice is pb.NativeCommand.Notice.
	notice string
}

type capturedProcess struct {
	savedProcess
	// threads correspond to image.Threads. They are nil if the process has ended.
	threads []threadStatus
}

// captureProcesses reads the mappings of live processes from the file mappingsName of /proc. If that is empty, it
// reads neither mappings nor registers.
func (p *linuxPlatform) captureProcesses(ctx context.Context, c *Command, state *stableState, mappingsName string) (*capture, error) {
	if state.tree == nil {
		return p.findCoreFiles(ctx, c, state)
	}
	tracer := state.tree.(*supervisedTree).tracer
	threads, err := listDescendantThreads(tracer.supervisorPID)
	if err != nil {
		return nil, err
	}
	result := &capture{}
	threads = slices.DeleteFunc(threads, func(thread threadStatus) bool { return thread.state == stateExited })
	if len(threads) > limits.NativeThreadCount {
		result.notice = fmt.Sprintf("only the first %d of the command's %d threads are shown", limits.NativeThreadCount, len(threads))
		threads = threads[:limits.NativeThreadCount]
	}
	registers := map[int]native.Thread{}
	if mappingsName != "" {
		if err := state.runOperation(ctx, func() { registers = readRegisters(tracer, threads, c.killed) }); err != nil {
			return nil, err
		}
	}
	result.processes, err = captureThreads(threads, registers, state, mappingsName)
	return result, err
}

// captureThreads groups threads, which cannot run, into their processes.
func captureThreads(threads []threadStatus, registers map[int]native.Thread, state *stableState, mappingsName string) (captured []*capturedProcess, err error) {
	processes := map[int]*capturedProcess{}
	for _, thread := range threads {
		status, err := readKernelFile(thread.getPath() + "status")
		if err != nil {
			return nil, err
		}
		process := processes[thread.pid]
		if process == nil {
			if process, err = readProcess(thread, status, state, mappingsName); err != nil {
				return nil, err
			}
			if parent := processes[thread.parentPID]; parent != nil {
				process.image.ParentPID, process.summary.ParentPid = parent.image.PID, parent.summary.Pid
			}
			processes[thread.pid], captured = process, append(captured, process)
		}
		image := registers[thread.tid]
		name, _, _ := strings.Cut(strings.TrimPrefix(string(status), "Name:\t"), "\n")
		image.TID, image.Name = parseInnerID(status, "NSpid:"), name
		process.threads, process.image.Threads = append(process.threads, thread), append(process.image.Threads, image)
	}
	return captured, nil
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

// readProcess reads what the threads of a process share. thread is its first one that has not exited.
func readProcess(thread threadStatus, status []byte, state *stableState, mappingsName string) (*capturedProcess, error) {
	stat, err := readKernelFile(fmt.Sprintf("/proc/%d/stat", thread.pid))
	if err != nil {
		return nil, err
	}
	// The fields are numbered as in proc_pid_stat(5). The third follows the name.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	getTime := func(number int) time.Duration {
		tickCount, _ := strconv.ParseInt(fields[number-3], 10, 64)
		return time.Duration(tickCount) * clockTick
	}
	const userTime, systemTime, startTime = 14, 15, 22
	arguments, err := readKernelFile(thread.getPath() + "cmdline")
	if err != nil {
		return nil, err
	}
	if len(arguments) > maxArgumentsSize {
		arguments = append(arguments[:maxArgumentsSize], "..."...)
	}
	image := &native.Image{PID: parseInnerID(status, "NStgid:"), Argv: strings.Split(strings.TrimSuffix(string(arguments), "\x00"), "\x00")}
	if mappingsName != "" {
		// A process that forbids tracing has no registers either, which explains the missing stack.
		mappings, _ := readKernelFile(thread.getPath() + mappingsName)
		image.Mappings = native.ParseMappings(string(mappings))
		image.AuxiliaryVector, _ = readKernelFile(thread.getPath() + "auxv")
	}
	summary := summarizeImage(image)
	summary.HostPid, summary.ResidentSize = uint32(thread.pid), uint64(parseField(status, "VmRSS:"))<<10
	summary.ElapsedNs, summary.CpuNs = int64(state.computeElapsedTime(getTime(startTime))), int64(getTime(userTime)+getTime(systemTime))
	return &capturedProcess{savedProcess: savedProcess{summary: summary, image: image}}, nil
}

func summarizeImage(image *native.Image) *pb.NativeProcess {
	summary := &pb.NativeProcess{Pid: uint32(image.PID), Signal: unix.SignalName(unix.Signal(image.Signal))}
	for _, argument := range image.Argv {
		summary.Argv = append(summary.Argv, strings.ToValidUTF8(argument, "\uFFFD"))
	}
	return summary
}

// computeElapsedTime returns how long a process that began at startUptime has been able to run.
func (s *stableState) computeElapsedTime(startUptime time.Duration) time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Every supported kernel has this clock.
	startTime := time.Now().Add(startUptime - time.Duration(uptime.Nano()))
	elapsed := s.startTime.Sub(startTime)
	for _, freeze := range s.earlierFreezes {
		// startTime is up to a tick early, so it may fall into the end of the freeze before the start.
		if duration := freeze[1].Sub(freeze[0]); freeze[0].Add(duration / 2).After(startTime) {
			elapsed -= duration
		}
	}
	return max(elapsed, 0)
}

// writeCore writes the core file of a live process, whose mappings come from smaps, below directory.
func (p *capturedProcess) writeCore(ctx context.Context, directory commandDirectory) error {
	memory, memoryErr := os.Open(p.threads[0].getPath() + "mem")
	pageMap, pageMapErr := os.Open(p.threads[0].getPath() + "pagemap")
	defer closeFiles([]*os.File{memory, pageMap})
	// A command of the agent's own account can create links in its directory.
	root, rootErr := os.OpenRoot(string(directory))
	if err := errors.Join(memoryErr, pageMapErr, rootErr); err != nil {
		return err
	}
	defer root.Close()
	path := filepath.Join(coreDirectory, fmt.Sprint("core.", p.image.PID))
	if err := root.MkdirAll(coreDirectory, 0o755); err != nil {
		return err
	}
	core, err := root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	p.corePath = path
	p.image.Segments, err = native.WriteCore(ctx, core, p.image, memory, pageMap)
	// The agent's umask must not hide the file from the command's account.
	return errors.Join(err, root.Chmod(coreDirectory, 0o755), core.Chmod(0o644), core.Close())
}

func (p *linuxPlatform) saveProcesses(ctx context.Context, c *Command, state *stableState) (saved []savedProcess, err error) {
	capture, err := p.captureProcesses(ctx, c, state, "smaps")
	if err != nil {
		return nil, err
	}
	var size int64
	for _, process := range capture.processes {
		privateSize, sharedSize := readProcessMemory(process.threads[0], false)
		size += privateSize + sharedSize
	}
	if size > limits.SavedMemorySize {
		return nil, fmt.Errorf("the processes have %d bytes of memory, which exceeds the limit of %d", size, limits.SavedMemorySize)
	}
	for _, process := range capture.processes {
		if err := process.writeCore(ctx, c.directory); err != nil {
			return nil, err
		}
		process.summary.HostPid = 0
		saved = append(saved, process.savedProcess)
	}
	return saved, nil
}
