package command

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/intercept"
	"allstop/test/harness"
)

// pathRecorder implements intercept.Handler.
type pathRecorder struct {
	// handlePath, unless nil, precedes each record.
	handlePath func(path string)

	mutex sync.Mutex
	observations
}

type observations struct {
	counts     map[string]int
	hasNetwork bool
	failure    error
}

func (r *pathRecorder) getObservations() observations {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return observations{maps.Clone(r.counts), r.hasNetwork, r.failure}
}

func (r *pathRecorder) HandlePath(_ int, path string, _ intercept.Effect) error {
	if r.handlePath != nil {
		r.handlePath(path)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[path]++
	return nil
}

func (r *pathRecorder) HandleNetwork() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasNetwork = true
	return nil
}

func (r *pathRecorder) HandleMachineState(error) error { return nil }

func (r *pathRecorder) HandleUnobservable(cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failure = cause
	return nil
}

// startObserved runs script in a copy of testdata.
func startObserved(t testing.TB, group *Group, script string, handlePath func(string)) (*Command, *pathRecorder) {
	command, recorder := newTestCommand(t, group), &pathRecorder{handlePath: handlePath, observations: observations{counts: map[string]int{}}}
	require.NoError(t, os.CopyFS(command.GetDirectory(), os.DirFS("testdata")))
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-ec", script}, Observer: recorder}))
	return command, recorder
}

// compileObserved returns the path of testdata/observed.c, compiled with flag.
func compileObserved(t *testing.T, flag string) string {
	path := filepath.Join(t.TempDir(), "observed")
	if output, err := exec.Command("cc", flag, "-pthread", "testdata/observed.c", "-o", path).CombinedOutput(); err != nil {
		t.Skipf("cc %s: %v: %s", flag, err, output)
	}
	return path
}

func TestObservationChangesNoResult(t *testing.T) {
	t.Parallel()
	deepestPath := "/allstop/work/" + strings.Repeat(strings.Repeat("d", 200)+"/", 30) + "deepest"
	for _, flag := range []string{"-O", "-m32"} {
		t.Run(flag, func(t *testing.T) {
			program := compileObserved(t, flag)
			runForFreezers(t, func(t *testing.T, runner *Runner) {
				group := runner.NewGroup("build")
				for _, check := range []string{"timer", "read", "fifo", "epoll", "pidfd", "deep", "network"} {
					command, recorder := startObserved(t, group, program+" "+check, nil)
					// A freeze interrupts epoll_wait as SIGSTOP does.
					if check != "epoll" {
						freezeUntilDone(t, group, command)
					}
					waitForSuccess(t, command)
					require.NoError(t, recorder.getObservations().failure, check)
					require.Equal(t, check == "deep", recorder.getObservations().counts[deepestPath] > 0, check)
					require.Equal(t, check == "network", recorder.getObservations().hasNetwork, check)
				}
			})
		})
	}
}

func TestObservedFreezeDoesNotWaitForHandler(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		requested, delivered := make(chan struct{}), make(chan struct{})
		command, _ := startObserved(t, group, "trap : USR1; (sleep 0.01; kill -USR1 $$) & test -f subject.c; echo found", func(path string) {
			if strings.HasSuffix(path, "subject.c") {
				select {
				case requested <- struct{}{}:
				case <-delivered:
				}
				<-delivered
			}
		})
		<-requested
		for range 20 {
			waitForClose(t, group.FreezeCommands(), "the freeze")
			group.ThawCommands()
		}
		waitForClose(t, group.FreezeCommands(), "the freeze")
		close(delivered)
		require.Empty(t, readStdout(command))
		group.ThawCommands()
		require.Equal(t, "found\n", waitForSuccess(t, command))
	})
}

func TestObservedProcessStaysProtectedAfterStopSignal(t *testing.T) {
	script := `sh -c 'kill -STOP $$; exec "$0" timer' ` + compileObserved(t, "-O") + ` &
		until grep -qi ') t' /proc/$!/stat; do sleep 0.01; done
		while sleep 0.05; do kill -CONT $! 2>/dev/null || break; done; wait $!`
	command, _ := startObserved(t, newTestRunner(t, Config{Slots: 1}).NewGroup("build"), script, nil)
	waitForSuccess(t, command)
}

func TestObservedFreezeMeetsExecOfThreadedProcess(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command, _ := startObserved(t, group, roleVariable+"=executor exec "+getExecutable(t), nil)
		requireNoProgress(t, group, command, 30)
	})
}

func TestTracerInCommandLeavesOtherProcessesProtected(t *testing.T) {
	harness.SkipWithoutPrograms(t, "strace")
	script := "strace -f -o /dev/null sh -c '(cat subject.c)' >/dev/null; " + compileObserved(t, "-O") + " timer"
	command, recorder := startObserved(t, newTestRunner(t, Config{Slots: 1}).NewGroup("build"), script, nil)
	waitForSuccess(t, command)
	require.Contains(t, recorder.getObservations().counts, "/allstop/work/subject.c")
}

// runBelowFilter executes argv with a filter that fails seccomp(2) if mode is "refusing", and otherwise has a listener, as WSL 2 does.
func runBelowFilter(mode string, argv []string) {
	runtime.LockOSThread()
	result, flags := uint32(unix.SECCOMP_RET_ALLOW), uintptr(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if mode == "refusing" {
		result, flags = unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS), 0
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SECCOMP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: result},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // The next call fails without it.
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		panic(errno)
	}
	_, _ = unix.FcntlInt(listener, unix.F_SETFD, 0) // The listener stays open after execve.
	panic(syscall.Exec(argv[0], argv, []string{"PATH=" + os.Getenv("PATH"), hostFilterVariable + "=" + mode}))
}

// hostFilterVariable is set in the tests that runBelowFilter runs.
const hostFilterVariable = "COMMAND_TEST_HOST_FILTER"

func runTestsBelowFilter(t *testing.T, mode, pattern string) {
	tests := exec.CommandContext(t.Context(), getExecutable(t), mode, getExecutable(t), "-test.timeout=5m", "-test.v", "-test.run", pattern)
	tests.Env = append(os.Environ(), roleVariable+"=filter")
	output, err := tests.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
}

func TestHostWithListenerObservesCommands(t *testing.T) {
	t.Parallel()
	runTestsBelowFilter(t, "listener", "^TestObserv")
}

func TestHostWithoutSeccompOrNamespacesGivesTypedCause(t *testing.T) {
	if os.Getenv(hostFilterVariable) == "" {
		runTestsBelowFilter(t, "refusing", t.Name())
		return
	}
	runner := newTestRunner(t, Config{Slots: 1})
	group := runner.NewGroup("build")
	startProcess := func() error {
		return newTestCommand(t, group).StartProcess(t.Context(), Process{Argv: []string{"true"}, Observer: &pathRecorder{}})
	}
	require.ErrorIs(t, startProcess(), intercept.ErrUnavailable)
	waitForSuccess(t, startScript(t, group, "true"))
	platform := runner.platform.(*linuxPlatform)
	platform.sandbox, platform.stableDirectories = nil, stableDirectories(t.TempDir())
	require.ErrorIs(t, startProcess(), intercept.ErrUnavailable)
}
