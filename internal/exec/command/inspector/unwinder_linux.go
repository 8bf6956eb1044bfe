package inspector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// ProcessName is argv[0] of an unwinder. An unwinder parses files that commands have written, and opens the files that their
// debug information names. It therefore runs with the commands' account and their view of the file system.
const ProcessName = "allstop-unwinder"

// The agent sends an unwinderConfig, and then any number of UnwinderRequest messages. Each request carries two descriptors,
// for the root directory and the memory of the examined process, and is answered with an UnwinderReply.
type unwinderConfig struct {
	Account *kernel.Account
}

// UnwinderRequest asks for the stacks of one process.
type UnwinderRequest struct {
	Image *backtrace.Image
	// SourceSizeLimit bounds the total size of the sources in the reply, which leaves out KnownSources.
	SourceSizeLimit int
	KnownSources    map[string]bool
	// WorkPath replaces the working directory of the compiler, which differs if commands are not isolated.
	WorkPath string
	// HasUserFiles is set if the files are those of a user, who may have edited a source since its compilation.
	HasUserFiles bool
	// SiteQueries, if set, makes this a request for the sites in the module at ModulePath. Its
	// descriptors are then that module and, optionally, the root directory.
	SiteQueries []backtrace.SiteQuery
	ModulePath  string
	// PositionQuery, if set, makes this a request for a position. Its descriptors are then the memory and, optionally, the module and the root directory.
	PositionQuery *backtrace.PositionQuery
}

// UnwinderReply has the stacks, and their sources by path.
type UnwinderReply struct {
	Threads []*pb.NativeThread
	Sources map[string][]byte
	// SiteLists answers SiteQueries.
	SiteLists []backtrace.SiteList
	// Position answers PositionQuery.
	Position backtrace.Position
	// MissingPath, if set, makes this a request for a file with debug information. The agent answers with a boolean, which is true if the
	// file's descriptor accompanies it, and awaits another reply.
	MissingPath string
}

// Unwinder is the agent's handle on an unwinder process. It is safe for concurrent use.
type Unwinder struct {
	ctx     context.Context
	account *kernel.Account

	// mutex is held for one request. process and socket are nil before the first, and after a failure.
	mutex   sync.Mutex
	process *exec.Cmd
	socket  *kernel.MessageSocket
}

// NewUnwinder returns a handle whose process ends with ctx. The process runs as owner, or as the agent's user if owner is nil.
func NewUnwinder(ctx context.Context, owner *kernel.Account) *Unwinder {
	return &Unwinder{ctx: ctx, account: owner}
}

// Close ends the process.
func (u *Unwinder) Close() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.stopProcessLocked()
}

func (u *Unwinder) stopProcessLocked() {
	if u.process != nil {
		u.socket.Connection.Close()
		_, _ = u.process.Process.Kill(), u.process.Wait() // Both report the kill or an earlier end.
		u.process = nil
	}
}

// ExchangeMessages sends request with files, and returns the reply. After a failure the next call starts a
// new process, so that one malformed program does not hide the stacks of other programs. openMissingFile is as for backtrace.NewUnwinder.
func (u *Unwinder) ExchangeMessages(request UnwinderRequest, openMissingFile func(path string) *os.File, files ...*os.File) (reply UnwinderReply, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if err := u.ctx.Err(); err != nil {
		return reply, err
	}
	if u.process == nil {
		// Nearly all of the unwinder's heap stays live until it exits, so frequent collections would free little.
		if u.process, u.socket, err = kernel.StartHelper(ProcessName, &syscall.SysProcAttr{}, "GOMAXPROCS=1", "GOGC=400"); err != nil {
			return reply, fmt.Errorf("start the unwinder: %w", err)
		}
		err = u.socket.SendMessage(unwinderConfig{Account: u.account})
	}
	connection := u.socket.Connection
	defer context.AfterFunc(u.ctx, func() { connection.Close() })()
	if err = errors.Join(err, u.socket.SendMessage(request, files...)); err == nil {
		reply, err = u.receiveReply(openMissingFile)
	}
	if err != nil {
		u.stopProcessLocked()
		return reply, fmt.Errorf("the unwinder has failed: %w", cmp.Or(u.ctx.Err(), err))
	}
	return reply, nil
}

// LocateSites runs backtrace.Locator.LocateSites in the process.
func (u *Unwinder) LocateSites(file *os.File, filePath string, root *os.File, queries []backtrace.SiteQuery, openMissingFile func(path string) *os.File) ([]backtrace.SiteList, error) {
	files := []*os.File{file}
	if root != nil {
		files = append(files, root)
	}
	reply, err := u.ExchangeMessages(UnwinderRequest{SiteQueries: queries, ModulePath: filePath}, openMissingFile, files...)
	return reply.SiteLists, err
}

// LocatePosition runs backtrace.Unwinder.LocatePosition in the process. root must be nil if file is.
func (u *Unwinder) LocatePosition(query backtrace.PositionQuery, memory, file, root *os.File, openMissingFile func(path string) *os.File) (backtrace.Position, error) {
	files := slices.DeleteFunc([]*os.File{memory, file, root}, func(file *os.File) bool { return file == nil })
	reply, err := u.ExchangeMessages(UnwinderRequest{PositionQuery: &query}, openMissingFile, files...)
	return reply.Position, err
}

// receiveReply serves the unwinder's requests for files until the stacks arrive.
func (u *Unwinder) receiveReply(openMissingFile func(path string) *os.File) (UnwinderReply, error) {
	for {
		var reply UnwinderReply
		err := u.socket.ReceiveMessage(&reply)
		if err != nil || reply.MissingPath == "" {
			return reply, err
		}
		var files []*os.File
		if file := openMissingFile(reply.MissingPath); file != nil {
			files = append(files, file)
		}
		err = u.socket.SendMessage(len(files) > 0, files...)
		if kernel.CloseFiles(files); err != nil {
			return reply, err
		}
	}
}

// requestMissingFile is the unwinder's side of receiveReply.
func requestMissingFile(socket *kernel.MessageSocket, path string) *os.File {
	var isFound bool
	if socket.SendMessage(UnwinderReply{MissingPath: path}) != nil || socket.ReceiveMessage(&isFound) != nil || !isFound {
		return nil
	}
	return socket.TakeLastFile()
}

// RunProcess answers requests until the agent closes the socket.
func RunProcess() error {
	socket, err := kernel.NewMessageSocket(os.Stdin)
	if err != nil {
		return err
	}
	var config unwinderConfig
	if err := socket.ReceiveMessage(&config); err != nil {
		return err
	}
	if err := errors.Join(kernel.WriteFile("/proc/self/oom_score_adj", "1000"), config.Account.AssumeIdentity()); err != nil {
		return err
	}
	runtime.LockOSThread()
	// A person or a held process waits for the answer. At the lowest priority, each busy command would take up to nine times its share.
	if err := kernel.LowerPriority(unix.Gettid(), kernel.PriorityLightUser); err != nil {
		return err
	}
	openMissingFile := func(path string) *os.File { return requestMissingFile(socket, path) }
	for unwinder, locator := backtrace.NewUnwinder(openMissingFile), backtrace.NewLocator(openMissingFile); ; {
		var request UnwinderRequest
		if socket.ReceiveMessage(&request) != nil {
			return nil //nolint:nilerr // The agent has no further request.
		}
		files := socket.TakeFiles()
		var reply UnwinderReply
		switch {
		case request.SiteQueries != nil:
			files = append(files, nil)
			reply.SiteLists = locator.LocateSites(files[0], request.ModulePath, files[1], request.SiteQueries)
		case request.PositionQuery != nil:
			files = append(files, nil, nil)
			reply.Position = unwinder.LocatePosition(*request.PositionQuery, files[0], files[1], files[2])
		default:
			reply.Threads = unwinder.UnwindProcess(request.Image, files[1], files[0])
			request.setModuleTimes(reply.Threads, files[0])
			reply.Sources = request.readSources(reply.Threads, files[0])
		}
		_ = socket.SendMessage(reply) // The next receive fails as well.
		kernel.CloseFiles(files)
	}
}

// setModuleTimes sets ModuleModifiedNs in the frames of threads that have a file. Inputs have
// a fixed time, which is not comparable with that of the node's own files.
func (r UnwinderRequest) setModuleTimes(threads []*pb.NativeThread, root *os.File) {
	times := map[string]int64{}
	for _, thread := range threads {
		for _, frame := range thread.Frames {
			if frame.File == "" || !r.HasUserFiles && filepath.IsAbs(backtrace.TrimWorkDirectory(frame.File)) {
				continue
			}
			if times[frame.Module] == 0 {
				times[frame.Module] = -1
				if file, info, err := backtrace.OpenFile(root, frame.Module); err == nil {
					times[frame.Module] = max(info.ModTime().UnixNano(), 1)
					file.Close()
				}
			}
			frame.ModuleModifiedNs = times[frame.Module]
		}
	}
}

// readSources returns the files of the frames of threads that exist below root.
func (r UnwinderRequest) readSources(threads []*pb.NativeThread, root *os.File) map[string][]byte {
	sources, isTried := map[string][]byte{}, map[string]bool{}
	for _, thread := range threads {
		for _, frame := range thread.Frames {
			if r.SourceSizeLimit == 0 || !filepath.IsAbs(frame.File) || r.KnownSources[frame.File] || isTried[frame.File] {
				continue
			}
			isTried[frame.File] = true
			path := backtrace.TrimWorkDirectory(frame.File)
			if !filepath.IsAbs(path) {
				path = filepath.Join(r.WorkPath, path)
			}
			file, info, err := backtrace.OpenFile(root, path)
			if err == nil && info.Size() <= int64(r.SourceSizeLimit) && backtrace.CanBeSource(frame, info.ModTime().UnixNano()) {
				content := make([]byte, info.Size())
				if _, err := io.ReadFull(file, content); err == nil {
					sources[frame.File] = content
					r.SourceSizeLimit -= len(content)
				}
			}
			file.Close()
		}
	}
	return sources
}
