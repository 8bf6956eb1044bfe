package supervisor

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/intercept"
)

// busyExecutableTimeout bounds the retries after ETXTBSY. The error occurs if the agent forked while it
// was writing an input: the child holds the descriptor until it calls exec.
const busyExecutableTimeout = 2 * time.Second

// startProcess returns the pid of the first process. It runs on the job's launcher thread.
func (j *job) startProcess() (pid int, err error) {
	request := j.request
	attributes := &syscall.ProcAttr{
		Dir:   request.WorkPath,
		Env:   request.Env,
		Files: []uintptr{j.nullDevice.Fd(), j.streams[0].Fd(), j.streams[1].Fd()},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pgid: request.ProcessGroupID, Pdeathsig: syscall.SIGKILL, Credential: (*syscall.Credential)(request.Account)},
	}
	if j.cgroupDirectory != nil {
		attributes.Sys.UseCgroupFD, attributes.Sys.CgroupFD = true, int(j.cgroupDirectory.Fd())
	}
	if len(j.streams) > 2 {
		attributes.Files[0] = j.streams[2].Fd()
	}
	if request.Session != nil && request.Session.IsTerminal {
		attributes.Sys.Setpgid, attributes.Sys.Setsid, attributes.Sys.Setctty = false, true, true
	}
	if request.Convention == pb.ProcessConvention_PROCESS_CONVENTION_MESON {
		attributes.Sys.Setpgid, attributes.Sys.Setsid = false, true
	}
	if j.IsIsolated && request.HostName != "" {
		// enterNamespaces has given this thread a UTS namespace, which no other command uses.
		if err := unix.Sethostname([]byte(request.HostName)); err != nil {
			return 0, fmt.Errorf("set the host name to %q: %w", request.HostName, err)
		}
	}
	path, err := resolveProgram(request)
	if err != nil {
		return 0, err
	}
	if request.GroupLeaderPID != 0 {
		// Job control would stop this group at its first use of the terminal, so the test has none.
		if err := detachTerminal(); err != nil {
			return 0, err
		}
		attributes.Sys.Pgid = request.GroupLeaderPID
		j.groupLeaderPID.Store(int64(request.GroupLeaderPID))
	} else if request.Convention == pb.ProcessConvention_PROCESS_CONVENTION_CTEST && !j.IsInPlace {
		if attributes.Sys.Pgid, err = createGroupLeader(); err != nil {
			return 0, fmt.Errorf("create a process group: %w", err)
		}
		j.groupLeaderPID.Store(int64(attributes.Sys.Pgid))
		defer waitForChild(attributes.Sys.Pgid, 0)
	}
	if request.isBazelAction() && j.IsInPlace {
		defer unix.Umask(unix.Umask(BazelUmask))
	}
	if request.Identity != nil {
		restore, err := j.requestTestIdentity(attributes.Sys)
		defer restore()
		if err != nil {
			return 0, err
		}
	}
	if !j.IsInPlace {
		if err := errors.Join(kernel.LowerPriority(unix.Gettid(), request.Priority), j.limitCoreSize(), j.limitStackSize(), j.limitThreads(), j.limitOpenFiles()); err != nil {
			return 0, err
		}
	}
	if request.leavesSession() {
		// The group may be orphaned, as in a CI job. If a member exits whose parent is in another group of the same session, while
		// another member is stopped, the kernel sends SIGHUP to the whole group. The supervisor therefore leaves the session after
		// the fork. It joins the group first, because setsid fails for the leader of a group.
		if err := unix.Setpgid(0, request.ProcessGroupID); err != nil {
			return 0, fmt.Errorf("join process group %d: %w", request.ProcessGroupID, err)
		}
		defer func() { _, _ = unix.Setsid() }() // It fails only for the leader of a group.
	}
	for _, ignored := range request.IgnoredSignals {
		// The supervisor of a console command runs no other command.
		signal.Ignore(ignored)
	}
	err = kernel.RetryWhile(unix.ETXTBSY, busyExecutableTimeout, func() (err error) {
		if j.IsIsolated {
			setNextProcessID(selectFirstProcessID(request.ProcessIDSeed))
		}
		pid, err = syscall.ForkExec(path, request.Argv, attributes)
		return err
	})
	switch {
	case errors.Is(err, unix.E2BIG):
		err = fmt.Errorf("%w: %s", err, describeArgumentSizes(request))
	case errors.Is(err, unix.ENOENT):
		err = fmt.Errorf("%w%s", err, describeInterpreter(path, request.WorkPath))
	}
	return pid, err
}

// describeInterpreter explains ENOENT for a program that exists, and otherwise returns "".
func describeInterpreter(path, workPath string) string {
	if !filepath.IsAbs(path) {
		path = workPath + "/" + path
	}
	program, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer program.Close()
	line, _ := bufio.NewReader(program).ReadSlice('\n')
	if interpreter, isScript := strings.CutPrefix(string(line), "#!"); isScript {
		return fmt.Sprintf(": the script exists, but not its interpreter %.200q", strings.Trim(interpreter, " \n"))
	}
	return ": the program exists, but not its dynamic linker"
}

// describeArgumentSizes compares the arguments and environment of request with the limits of execve(2).
func describeArgumentSizes(request *PrepareRequest) string {
	const pointerSize, maxTotalSize = 8, 6 << 20
	var longestSize, totalSize int
	for _, text := range slices.Concat(request.Argv, request.Env) {
		longestSize, totalSize = max(longestSize, len(text)), totalSize+len(text)+1+pointerSize
	}
	var stack unix.Rlimit
	if limit := 32*os.Getpagesize() - 1; longestSize > limit || unix.Getrlimit(unix.RLIMIT_STACK, &stack) != nil {
		return fmt.Sprintf("the longest argument or variable has %d bytes, and the kernel's limit is %d", longestSize, limit)
	}
	return fmt.Sprintf("the arguments and variables take %d bytes, and the kernel's limit is %d", totalSize, min(stack.Cur/4, maxTotalSize))
}

// resolveProgram finds request.Argv[0] as execvp would in the command's directory and environment.
func resolveProgram(request *PrepareRequest) (string, error) {
	name := request.Argv[0]
	if strings.Contains(name, "/") {
		return name, nil
	}
	searchPath := FindSearchPath(request.Env)
	for _, directory := range filepath.SplitList(searchPath) {
		// filepath.Join would remove "x/..", which names another directory if x is a link.
		path := cmp.Or(directory, ".") + "/" + name
		if !filepath.IsAbs(path) {
			path = request.WorkPath + "/" + strings.TrimPrefix(path, "./")
		}
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return path, nil
		}
	}
	return "", fmt.Errorf("%w %s", errNotInPath, searchPath)
}

var errNotInPath = errors.New("executable not found in PATH")

// getShellExitCode returns the exit code of a shell after startError, or 0 if the program is not its cause.
func getShellExitCode(startError error) int {
	switch {
	case errors.Is(startError, errNotInPath), errors.Is(startError, unix.ENOENT):
		return 127
	case errors.Is(startError, unix.EACCES), errors.Is(startError, unix.ENOEXEC), errors.Is(startError, unix.ENOTDIR), errors.Is(startError, unix.ELOOP),
		errors.Is(startError, unix.ENAMETOOLONG), errors.Is(startError, unix.EISDIR), errors.Is(startError, unix.ELIBBAD):
		return 126
	}
	return 0
}

// canKernelWriteCore reports whether the kernel would write a core file into the command's
// directory without replacing an input. It must run on the launcher thread.
func (j *job) canKernelWriteCore() bool {
	if !j.request.CorePattern.IsPrivate(j.IsIsolated) {
		return false
	}
	_, err := os.Lstat(j.request.CorePattern.GetPath(j.request.WorkPath))
	return err != nil
}

// limitCoreSize sets the RLIMIT_CORE that the command inherits.
func (j *job) limitCoreSize() error {
	// If core_pattern names a pipe, only the limit 1 keeps the kernel from passing the process's memory to the host's crash handler.
	limit := unix.Rlimit{Cur: 1, Max: j.limits[unix.RLIMIT_CORE].Max}
	if !j.isTraced && j.canKernelWriteCore() {
		limit.Cur = limits.CoreFileSize
	}
	limit.Cur = min(limit.Cur, limit.Max)
	return resourceLimits{unix.RLIMIT_CORE: limit}.applyLimits()
}

// limitStackSize sets the RLIMIT_STACK that the command inherits, if it asks for one.
func (j *job) limitStackSize() error {
	if j.request.StackLimit == 0 {
		return nil
	}
	return resourceLimits{unix.RLIMIT_STACK: {Cur: j.request.StackLimit, Max: j.limits[unix.RLIMIT_STACK].Max}}.applyLimits()
}

// limitOpenFiles sets the RLIMIT_NOFILE that the command inherits, if it asks for one. A lower hard limit makes the supervisor unusable afterwards.
func (j *job) limitOpenFiles() error {
	if j.request.OpenFileLimit == 0 {
		return nil
	}
	hardLimit := min(j.request.OpenFileHardLimit, j.limits[unix.RLIMIT_NOFILE].Max)
	if j.request.OpenFileLimit > hardLimit {
		return fmt.Errorf("the soft RLIMIT_NOFILE of %d exceeds the node's hard limit of %d", j.request.OpenFileLimit, hardLimit)
	}
	return resourceLimits{unix.RLIMIT_NOFILE: {Cur: j.request.OpenFileLimit, Max: hardLimit}}.applyLimits()
}

// installFilter runs on the launcher thread, and must be its last step before the start.
func (j *job) installFilter() error {
	install := intercept.InstallTraceFilter
	switch test := j.request.Test; {
	case test != nil:
		if install = intercept.InstallTestFilter; test.HasPrivateNetwork {
			if err := enterPrivateNetwork(); err != nil {
				return err
			}
		}
	case j.request.Overlay != nil && j.request.Overlay.UnifiesDevices:
		install = intercept.InstallStatusFilter
	case j.request.IsObserved:
		install = intercept.InstallFilter
	case j.request.IsWatched:
		install = intercept.InstallWriteFilter
	}
	listener, err := install()
	if err != nil && !j.request.IsObserved {
		// The command then runs without a watcher.
		return nil
	}
	j.preparation.NeedsWatcher, j.preparation.IsUnobservable = true, err != nil
	if j.preparation.HasListener = listener != nil; listener != nil {
		j.replyFiles = append(j.replyFiles, listener)
	}
	return err
}
