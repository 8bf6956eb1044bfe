package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// busyExecutableTimeout bounds the retries after ETXTBSY. The error occurs if the agent forked while it
// was writing an input: the child holds the descriptor until it calls exec.
const busyExecutableTimeout = 2 * time.Second

// launcher forks commands in a supervisor. It does so on a thread of its own, whose low priority and
// no_new_privs flag commands inherit, while the rest of the supervisor stays responsive.
type launcher struct {
	operations chan func()
	// cgroupDirectory is nil with the signal freezer.
	cgroupDirectory *os.File
}

func newLauncher(commandCgroup cgroup) (*launcher, error) {
	// Commands inherit the highest score. The kernel would otherwise kill the largest process, which is
	// the agent if many small commands exhaust the memory.
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0); err != nil {
		return nil, err
	}
	l := &launcher{operations: make(chan func())}
	if commandCgroup != "" {
		var err error
		if l.cgroupDirectory, err = os.Open(string(commandCgroup)); err != nil {
			return nil, err
		}
	}
	go func() {
		runtime.LockOSThread()
		for operation := range l.operations {
			operation()
		}
	}()
	return l, l.runOnThread(func() error {
		// A setuid program could be neither stopped nor killed by an unprivileged agent.
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return fmt.Errorf("set no_new_privs: %w", err)
		}
		return lowerPriority(unix.Gettid())
	})
}

func (l *launcher) runOnThread(operation func() error) error {
	result := make(chan error, 1)
	l.operations <- func() { result <- operation() }
	return <-result
}

// startProcess returns the pid of the first process. It closes outputs, which are stdout and stderr.
func (l *launcher) startProcess(request *startRequest, outputs []*os.File) (pid int, err error) {
	attributes := &syscall.ProcAttr{
		Dir:   request.Directory,
		Env:   request.Env,
		Files: []uintptr{os.Stdin.Fd()},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	}
	for _, output := range outputs {
		defer output.Close()
		attributes.Files = append(attributes.Files, output.Fd())
	}
	if l.cgroupDirectory != nil {
		attributes.Sys.UseCgroupFD, attributes.Sys.CgroupFD = true, int(l.cgroupDirectory.Fd())
	}
	if request.Account != nil {
		attributes.Sys.Credential = (*syscall.Credential)(request.Account)
	}
	path, err := resolveProgram(request)
	if err != nil {
		return 0, err
	}
	err = retryWhile(unix.ETXTBSY, busyExecutableTimeout, func() error {
		return l.runOnThread(func() (err error) {
			pid, err = syscall.ForkExec(path, request.Argv, attributes)
			return err
		})
	})
	if errors.Is(err, unix.E2BIG) {
		err = fmt.Errorf("%w: %s", err, describeArgumentSizes(request))
	}
	return pid, err
}

// describeArgumentSizes compares the arguments and environment of request with the limits of execve(2).
func describeArgumentSizes(request *startRequest) string {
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
func resolveProgram(request *startRequest) (string, error) {
	name := request.Argv[0]
	if strings.Contains(name, "/") {
		return name, nil
	}
	var searchPath string
	for _, entry := range request.Env {
		if value, found := strings.CutPrefix(entry, "PATH="); found {
			searchPath = value
		}
	}
	for _, directory := range filepath.SplitList(searchPath) {
		if !filepath.IsAbs(directory) {
			directory = filepath.Join(request.Directory, directory)
		}
		path := filepath.Join(directory, name)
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
	case errors.Is(startError, unix.EACCES), errors.Is(startError, unix.ENOEXEC):
		return 126
	}
	return 0
}
