package inspector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

const (
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick = 10 * time.Millisecond
	// maxArgumentsSize bounds the argv that is reported for one process.
	maxArgumentsSize = 4 << 10
	// CoreDirectory is the child of a command's directory that holds the core files which the agent writes.
	CoreDirectory = "cores"
)

// CapturedProcess is a process that is frozen, or has left a core file.
type CapturedProcess struct {
	SavedProcess
	// Threads has one element for each of Image.Threads. It is nil if the process has ended.
	Threads []kernel.ThreadStatus
}

// CaptureThreads groups threads, which cannot run, into their processes.
func CaptureThreads(threads []kernel.ThreadStatus, registers map[int]backtrace.Thread, computeElapsedTime func(startUptime time.Duration) time.Duration, mappingsName string) (captured []*CapturedProcess, err error) {
	processes := map[int]*CapturedProcess{}
	for _, thread := range threads {
		status, err := kernel.ReadFile(thread.GetPath() + "status")
		if err != nil {
			return nil, err
		}
		process := processes[thread.PID]
		if process == nil {
			if process, err = readProcess(thread, status, computeElapsedTime, mappingsName); err != nil {
				return nil, err
			}
			if parent := processes[thread.ParentPID]; parent != nil {
				process.Image.ParentPID, process.Summary.ParentPid = parent.Image.PID, parent.Summary.Pid
			}
			processes[thread.PID], captured = process, append(captured, process)
		}
		image := registers[thread.TID]
		name, _, _ := strings.Cut(strings.TrimPrefix(string(status), "Name:\t"), "\n")
		image.TID, image.Name = kernel.ParseInnerID(status, "NSpid:"), name
		process.Threads, process.Image.Threads = append(process.Threads, thread), append(process.Image.Threads, image)
	}
	return captured, nil
}

// readProcess reads the state that the threads of a process share. thread is the first
// of them that has not exited, and status is its status file.
func readProcess(thread kernel.ThreadStatus, status []byte, computeElapsedTime func(time.Duration) time.Duration, mappingsName string) (*CapturedProcess, error) {
	stat, err := kernel.ReadFile(fmt.Sprintf("/proc/%d/stat", thread.PID))
	if err != nil {
		return nil, err
	}
	// The fields are numbered as in proc_pid_stat(5). Field 3 is the first after the process name.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	getTime := func(number int) time.Duration {
		tickCount, _ := strconv.ParseInt(fields[number-3], 10, 64)
		return time.Duration(tickCount) * clockTick
	}
	const userTime, systemTime, startTime = 14, 15, 22
	arguments, err := kernel.ReadFile(thread.GetPath() + "cmdline")
	if err != nil {
		return nil, err
	}
	if len(arguments) > maxArgumentsSize {
		arguments = append(arguments[:maxArgumentsSize], "..."...)
	}
	image := &backtrace.Image{PID: kernel.ParseInnerID(status, "NStgid:"), Argv: strings.Split(strings.TrimSuffix(string(arguments), "\x00"), "\x00")}
	if mappingsName != "" {
		// These reads fail for a process that forbids tracing. Its registers are
		// unreadable too, and that error explains the missing stack.
		mappings, _ := kernel.ReadFile(thread.GetPath() + mappingsName)
		image.Mappings = backtrace.ParseMappings(string(mappings))
		image.AuxiliaryVector, _ = kernel.ReadFile(thread.GetPath() + "auxv")
	}
	summary := SummarizeImage(image)
	summary.HostPid, summary.ResidentSize = uint32(thread.PID), uint64(kernel.ParseField(status, "VmRSS:"))<<10
	summary.ElapsedNs, summary.CpuNs = int64(computeElapsedTime(getTime(startTime))), int64(getTime(userTime)+getTime(systemTime))
	return &CapturedProcess{SavedProcess: SavedProcess{Summary: summary, Image: image}}, nil
}

// SummarizeImage returns the pid, signal and arguments of image.
func SummarizeImage(image *backtrace.Image) *pb.NativeProcess {
	summary := &pb.NativeProcess{Pid: uint32(image.PID), Signal: unix.SignalName(unix.Signal(image.Signal))}
	for _, argument := range image.Argv {
		summary.Argv = append(summary.Argv, strings.ToValidUTF8(argument, "\uFFFD"))
	}
	return summary
}

// WriteCore writes the core file of a live process below directory. p.Image.Mappings must come from the smaps file.
func (p *CapturedProcess) WriteCore(ctx context.Context, directory string) error {
	memory, memoryErr := os.Open(p.Threads[0].GetPath() + "mem")
	pageMap, pageMapErr := os.Open(p.Threads[0].GetPath() + "pagemap")
	defer kernel.CloseFiles([]*os.File{memory, pageMap})
	// A command of the agent's own account can create links in its directory.
	root, rootErr := os.OpenRoot(directory)
	if err := errors.Join(memoryErr, pageMapErr, rootErr); err != nil {
		return err
	}
	defer root.Close()
	path := filepath.Join(CoreDirectory, fmt.Sprint("core.", p.Image.PID))
	if err := root.MkdirAll(CoreDirectory, 0o755); err != nil {
		return err
	}
	core, err := root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	p.CorePath = path
	p.Image.Segments, err = backtrace.WriteCore(ctx, core, p.Image, backtrace.ProcessMemory{Content: memory, PageMap: pageMap, OpenMappedFile: p.openMappedFile})
	// The agent's umask must not hide the file from the command's account.
	return errors.Join(err, root.Chmod(CoreDirectory, 0o755), core.Chmod(0o644), core.Close())
}

// openMappedFile implements backtrace.ProcessMemory. The kernel refuses it to an agent without CAP_SYS_ADMIN or CAP_CHECKPOINT_RESTORE.
func (p *CapturedProcess) openMappedFile(mapping backtrace.Mapping) *os.File {
	path := fmt.Sprintf("/proc/%d/map_files/%x-%x", p.Threads[0].TID, mapping.Start, mapping.End)
	// Opening a device may have effects.
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, _ := os.Open(path)
	return file
}
