package command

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
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/filetree"
	"allstop/internal/limits"
	"allstop/internal/native"
	"allstop/internal/pb"
)

// unwinderName is argv[0] of an unwinder. It parses what commands have written, and opens the files that their
// debug information names, so it has their account and their view of the files.
const unwinderName = "allstop-unwinder"

// The agent sends an unwinderConfig, and then requests. Each has the descriptors of the root directory and
// of the memory file of its process, and gets an unwinderReply.
type unwinderConfig struct {
	Account *account
}

type unwinderRequest struct {
	Image *native.Image
	// SourceSizeLimit bounds the total size of the sources in the reply, which leaves out KnownSources.
	SourceSizeLimit int
	KnownSources    map[string]bool
	// WorkPath replaces the working directory of the compiler, which differs if commands are not isolated.
	WorkPath string
}

type unwinderReply struct {
	Threads []*pb.NativeThread
	Sources map[string][]byte
}

// unwinderProcess implements Unwinder.
type unwinderProcess struct {
	ctx     context.Context
	account *account

	// mutex is held for one request. process and socket are nil before the first, and after a failure.
	mutex   sync.Mutex
	process *exec.Cmd
	socket  *messageSocket
}

func (p *linuxPlatform) newUnwinder(ctx context.Context) Unwinder {
	return &unwinderProcess{ctx: ctx, account: p.account}
}

func (u *unwinderProcess) Close() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.stopProcessLocked()
}

func (u *unwinderProcess) stopProcessLocked() {
	if u.process != nil {
		u.socket.connection.Close()
		_, _ = u.process.Process.Kill(), u.process.Wait() // Both report the kill or an earlier end.
		u.process = nil
	}
}

// exchangeMessages gets a new process after a failure, so that one malformed program does not hide the stacks of others.
func (u *unwinderProcess) exchangeMessages(request unwinderRequest, files ...*os.File) (reply unwinderReply, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if err := u.ctx.Err(); err != nil {
		return reply, err
	}
	if u.process == nil {
		// Its heap is garbage only when it exits.
		if u.process, u.socket, err = startHelper(unwinderName, &syscall.SysProcAttr{}, "GOMAXPROCS=1", "GOGC=400"); err != nil {
			return reply, fmt.Errorf("start the unwinder: %w", err)
		}
		err = u.socket.sendMessage(unwinderConfig{Account: u.account})
	}
	connection := u.socket.connection
	defer context.AfterFunc(u.ctx, func() { connection.Close() })()
	if err = errors.Join(err, u.socket.sendMessage(request, files...)); err == nil {
		err = u.socket.receiveMessage(&reply)
	}
	if err != nil {
		u.stopProcessLocked()
		return reply, fmt.Errorf("the unwinder has failed: %w", cmp.Or(u.ctx.Err(), err))
	}
	return reply, nil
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
		report.Processes = append(report.Processes, process.summary.CloneVT())
	}
	if mappingsName == "" || len(capture.processes) == 0 {
		return report, nil
	}
	rootPath, release, err := p.findUnwinderRoot(ctx, c, state, capture)
	if err != nil {
		return nil, err
	}
	defer release()
	openMemory := func(process *capturedProcess) (*os.File, error) { return os.Open(process.threads[0].getPath() + "mem") }
	if state.tree == nil {
		directory, err := os.OpenRoot(string(c.directory))
		if err != nil {
			return nil, err
		}
		defer directory.Close()
		openMemory = func(process *capturedProcess) (*os.File, error) { return p.openCore(directory, process.corePath) }
	}
	openFiles := func(process *capturedProcess) (root, memory *os.File, err error) {
		path := rootPath
		if path == "" {
			path = process.threads[0].getPath() + "root"
		}
		root, rootErr := openPath(path + "/.")
		memory, err = openMemory(process)
		return root, memory, cmp.Or(rootErr, err)
	}
	request := unwinderRequest{KnownSources: map[string]bool{}, WorkPath: c.directory.getView(p.isIsolated()).workPath}
	if p.isInPlace {
		request.WorkPath = c.process.WorkPath
	}
	if detail == pb.NativeDetail_NATIVE_DETAIL_SOURCES {
		request.SourceSizeLimit, report.Sources = limits.NativeSourceSize, map[string][]byte{}
	}
	for index, process := range capture.processes {
		var reply unwinderReply
		request.Image = process.image
		root, memory, err := openFiles(process)
		if err == nil {
			reply, err = unwinder.(*unwinderProcess).exchangeMessages(request, root, memory)
		}
		closeFiles([]*os.File{root, memory})
		if report.Processes[index].Threads = reply.Threads; err != nil {
			report.Processes[index].Threads = []*pb.NativeThread{{Tid: process.summary.Pid, Error: strings.ToValidUTF8(err.Error(), "\uFFFD")}}
		}
		for path, content := range reply.Sources {
			report.Sources[path], request.KnownSources[path] = content, true
			request.SourceSizeLimit -= len(content)
		}
	}
	return report, ctx.Err()
}

// findUnwinderRoot returns the directory in which the unwinder finds the files of capture until release, or "" for the root
// of each process. That must not be the overlay of a frozen command: the kernel would remember lookups that no Observer has prepared.
func (p *linuxPlatform) findUnwinderRoot(ctx context.Context, c *Command, state *stableState, capture *capture) (path string, release func(), err error) {
	overlay := c.process.Overlay
	if overlay == nil && state.tree != nil {
		return "", func() {}, nil
	}
	// The lower layer has all programs that the command has not written itself, and needs no mount.
	if overlay != nil && overlay.IsRoot && !slices.ContainsFunc(capture.processes, func(process *capturedProcess) bool {
		_, err := os.Lstat(overlay.UpperDirectory + process.image.GetExecutable())
		return err == nil || filetree.IsWithin(process.image.GetExecutable(), sandboxPath)
	}) {
		return overlay.LowerDirectories[0], func() {}, nil
	}
	view, release, err := p.openViewCopy(ctx, c)
	if err != nil {
		return "", nil, err
	}
	return getHandlePath(view), release, nil
}

// runUnwinder answers requests until the agent closes the socket.
func runUnwinder() error {
	socket, err := newMessageSocket(os.Stdin)
	if err != nil {
		return err
	}
	var config unwinderConfig
	if err := socket.receiveMessage(&config); err != nil {
		return err
	}
	if err := errors.Join(writeKernelFile("/proc/self/oom_score_adj", "1000"), config.Account.assumeIdentity()); err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := lowerPriority(unix.Gettid(), false); err != nil {
		return err
	}
	for unwinder := native.NewUnwinder(); ; {
		var request unwinderRequest
		if socket.receiveMessage(&request) != nil {
			return nil //nolint:nilerr // The agent has no further request.
		}
		files := socket.takeFiles()
		threads := unwinder.UnwindProcess(request.Image, files[1], files[0])
		_ = socket.sendMessage(unwinderReply{Threads: threads, Sources: request.readSources(threads, files[0])}) // The next receive fails as well.
		closeFiles(files)
	}
}

// readSources returns the files of the frames of threads that exist below root.
func (r unwinderRequest) readSources(threads []*pb.NativeThread, root *os.File) map[string][]byte {
	sources, isTried := map[string][]byte{}, map[string]bool{}
	for _, thread := range threads {
		for _, frame := range thread.Frames {
			if r.SourceSizeLimit == 0 || !filepath.IsAbs(frame.File) || r.KnownSources[frame.File] || isTried[frame.File] {
				continue
			}
			isTried[frame.File] = true
			path := native.TrimWorkDirectory(frame.File)
			if !filepath.IsAbs(path) {
				path = filepath.Join(r.WorkPath, path)
			}
			file, info, err := native.OpenFile(root, path)
			if err == nil && info.Size() <= int64(r.SourceSizeLimit) {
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

// assumeIdentity makes this process one of the account. It does nothing if a is nil.
func (a *account) assumeIdentity() error {
	if a == nil {
		return nil
	}
	var groups []int
	for _, group := range a.Groups {
		groups = append(groups, int(group))
	}
	return errors.Join(syscall.Setgroups(groups), syscall.Setgid(int(a.Gid)), syscall.Setuid(int(a.Uid)))
}
