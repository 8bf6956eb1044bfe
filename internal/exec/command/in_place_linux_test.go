package command

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/test/harness"
)

func newInPlaceGroup(t testing.TB, freezer string) *Group {
	requireFreezer(t, freezer)
	runner, err := NewInPlaceRunner(freezer)
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return runner.NewGroup("build")
}

// runInPlaceForFreezers is runForFreezers for in-place commands.
func runInPlaceForFreezers(t *testing.T, test func(t *testing.T, group *Group)) {
	for _, freezer := range []string{FreezerCgroup, FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			test(t, newInPlaceGroup(t, freezer))
		})
	}
}

func startInPlace(group *Group, process Process) (*Command, error) {
	command, err := group.NewCommand()
	if err != nil {
		return nil, err
	}
	process.Env = append(os.Environ(), process.Env...)
	return command, command.StartProcess(context.Background(), process)
}

func startInPlaceScript(t testing.TB, group *Group, script string, env ...string) *Command {
	command, err := startInPlace(group, Process{Argv: []string{"/bin/sh", "-c", script}, Env: env, WorkPath: t.TempDir(), RecordsCrashes: true})
	require.NoError(t, err)
	return command
}

// runClient runs script in place, and passes on its output and exit code. SIGUSR1 freezes it, and SIGINT has no effect.
func runClient(freezer, pool, script string) {
	freezeRequests := make(chan os.Signal, 1)
	signal.Notify(freezeRequests, syscall.SIGUSR1)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGINT)
	runner, err := NewInPlaceRunner(freezer)
	if err != nil {
		panic(err)
	}
	group := runner.NewGroup("build")
	command, err := startInPlace(group, Process{Argv: []string{"/bin/sh", "-c", script}, IsConsole: pool == "console", RecordsCrashes: true})
	if err != nil {
		panic(err)
	}
	select {
	case <-freezeRequests:
		<-group.FreezeCommands()
		fmt.Println("frozen")
		time.Sleep(testTimeout)
	case <-command.Done():
	}
	runner.Close()
	fmt.Print(readStdout(command))
	os.Exit(command.GetExit().Code)
}

// newClient returns a shell that runs launch, in which "$@" is a runClient.
func newClient(t *testing.T, launch, freezer, pool, script string) *exec.Cmd {
	client := exec.CommandContext(t.Context(), "sh", "-c", launch, "sh", getExecutable(t), freezer, pool, script)
	client.Env, client.Dir, client.Stderr = append(os.Environ(), roleVariable+"=client"), t.TempDir(), os.Stderr
	return client
}

func TestInPlaceCommandHasStateOfPlainChild(t *testing.T) {
	const prelude = `umask 027; ulimit -Sn 300; ulimit -Ss 4096; ulimit -St 999; export A='b c'; echo token >jobs; exec 3<jobs 4>/dev/null 9<jobs </dev/null; `
	const script = `umask; ulimit -a; nice; pwd; env; cat <&3; ls /proc/self/fd; readlink /proc/self/fd/0 /proc/self/ns/mnt; cat /proc/self/oom_score_adj
		grep -E '^(SigBlk|SigIgn|NoNewPrivs|Seccomp|Cap|Uid|Cpus_allowed)' /proc/self/status`
	// Whether a descriptor that this process has inherited survives os/exec depends on the numbers of its other descriptors.
	require.NoError(t, unix.CloseRange(3, math.MaxInt32, unix.CLOSE_RANGE_CLOEXEC))
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		// As under Ninja, a command has the default actions of these signals even if the test runs under nohup.
		client := newClient(t, prelude+`exec env --default-signal=HUP,INT,TERM nice -n 3 "$@"`, group.runner.GetFreezer(), "", script)
		plain := newClient(t, prelude+`exec env --default-signal=HUP,INT,TERM nice -n 3 /bin/sh -c "$4"`, "", "", script)
		plain.Dir = client.Dir
		expected, err := plain.Output()
		require.NoError(t, err)
		actual, err := client.Output()
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}

func TestMergedOutputIsOrderedAndLastsUntilPipeCloses(t *testing.T) {
	const script = `echo 1; echo 2 >&2; echo 3; seq 200000 >in; bash -c 'cat in > >(sleep 0.1; sort -r >out; wc -l <out)'; exit 0`
	t.Run("in place", func(t *testing.T) {
		require.Equal(t, "1\n2\n3\n200000\n", waitForSuccess(t, startInPlaceScript(t, newInPlaceGroup(t, FreezerAuto), script)))
	})
	t.Run("sandboxed", func(t *testing.T) {
		group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
		for script, isTruncated := range map[string]bool{script: false, "seq 1000000": true} {
			command := newTestCommand(t, group)
			require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}, MergesOutput: true}))
			require.Equal(t, !isTruncated, waitForSuccess(t, command) == "1\n2\n3\n200000\n")
			require.Equal(t, isTruncated, command.GetExit().IsOutputTruncated)
		}
	})
}

func TestInPlaceOutputHasNoLimit(t *testing.T) {
	require.Len(t, waitForSuccess(t, startInPlaceScript(t, newInPlaceGroup(t, FreezerAuto), "head -c 20000000 /dev/zero")), 20_000_000)
}

func TestInPlaceDaemonOutlivesFreezesAndRunner(t *testing.T) {
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		var pids []int
		for range 10 {
			command := startInPlaceScript(t, group, `setsid sleep 600 >/dev/null 2>&1 & echo $!; sleep 0.01`)
			freezeUntilDone(t, group, command)
			pid, err := strconv.Atoi(strings.TrimSpace(waitForSuccess(t, command)))
			require.NoError(t, err)
			defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }()
			pids = append(pids, pid)
		}
		group.runner.Close()
		require.Empty(t, listCgroups(t, group.runner))
		for _, pid := range pids {
			waitUntil(t, "a sleeping daemon without a tracer", func() bool {
				status := string(kernel.ReadThreadStatus(pid))
				return strings.Contains(status, "State:\tS") && strings.Contains(status, "TracerPid:\t0")
			})
		}
	})
}

func TestInPlaceFreezeStopsEveryKindOfDescendant(t *testing.T) {
	const loop = `sh -c 'while :; do printf x; sleep 0.001; done'`
	for name, script := range map[string]string{
		"setsid":                 "setsid " + loop + " & wait",
		"first process has gone": "setsid " + loop + " &",
		"threads and vfork":      roleVariable + `=spawner exec "$SELF"`,
	} {
		t.Run(name, func(t *testing.T) {
			runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
				requireNoProgress(t, group, startInPlaceScript(t, group, script, "SELF="+getExecutable(t)), 20)
			})
		})
	}
}

func TestInPlaceFreezesDoNotDisturbTracers(t *testing.T) {
	harness.SkipUnlessLong(t) // It saturates two cores.
	// A stale pointer on the stack can hide one leak from LeakSanitizer, depending on where it suspends the thread.
	const build = `echo 'void *malloc(); int main() { int i; for (i = 0; i < 100; i++) malloc(1); return 0; }' | cc -w -std=gnu89 -x c - -o subject `
	for program, test := range map[string]struct {
		flags, script, expectedLine string
		runCount                    int
	}{
		"strace": {"", "strace -f ./subject", "exited with 0", 40},
		"gdb":    {"", "gdb -nx -batch -ex run ./subject", "exited normally", 3},
		"cc":     {"-fsanitize=address", "./subject", "detected memory leaks", 20},
	} {
		t.Run(program, func(t *testing.T) {
			harness.SkipWithoutPrograms(t, "cc", program)
			runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
				script := fmt.Sprintf("%s%s && for i in $(seq %d); do %s; done; :", build, test.flags, test.runCount, test.script)
				command := startInPlaceScript(t, group, script)
				freezeUntilDone(t, group, command)
				output := waitForSuccess(t, command)
				require.Equal(t, test.runCount, strings.Count(output, test.expectedLine), output)
			})
		})
	}
}

func TestInPlaceSignalReachesProcessGroup(t *testing.T) {
	command := startInPlaceScript(t, newInPlaceGroup(t, FreezerAuto), `sh -c 'trap "echo handled; exit" TERM; echo ready; while :; do :; done' & wait`)
	waitUntil(t, "the handler", func() bool { return readStdout(command) != "" })
	require.True(t, command.EndProcesses(EndCause{Signal: syscall.SIGTERM}))
	require.Equal(t, "ready\nhandled\n", readStdout(command))
	require.Equal(t, Exit{Code: 143, Signal: syscall.SIGTERM}, command.GetExit())
}

// A command that is killed while it is frozen forwards its pending signal after the kill request.
func TestSupervisorIgnoresSignalAfterKill(t *testing.T) {
	runner := newInPlaceGroup(t, FreezerAuto).runner
	tree, err := runner.platform.prepareTree("", Process{Argv: []string{"sleep", "1000"}, Env: os.Environ()})
	require.NoError(t, err)
	require.NoError(t, tree.startProcess(nil, wakeup.NewSignal()))
	tree.killProcesses()
	tree.signalProcesses(supervisor.SignalRequest{Signal: syscall.SIGTERM})
	require.Equal(t, KilledExitCode, (<-tree.getExit()).Code)
	tree.releaseResources()
	runner.Close()
	require.Zero(t, tree.(*supervisedTree).supervisor.process.ProcessState.ExitCode(), "exit code of the supervisor")
}

func TestInPlaceCommandsDieWithClient(t *testing.T) {
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		for _, isFrozen := range []bool{false, true} {
			client := newClient(t, `exec "$@" >log`, group.runner.GetFreezer(), "", "exec >>log; "+treeScript)
			client.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			require.NoError(t, client.Start())
			readLog := func() string {
				content, _ := os.ReadFile(filepath.Join(client.Dir, "log"))
				return string(content)
			}
			pids := waitForTree(t, client.Process.Pid, readLog)
			if isFrozen {
				require.NoError(t, client.Process.Signal(syscall.SIGUSR1))
				waitUntil(t, "the freeze", func() bool { return strings.Contains(readLog(), "frozen") })
			}
			require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGKILL))
			require.Error(t, client.Wait())
			for _, pid := range pids {
				waitUntil(t, "the exit of a descendant", func() bool { return hasExited(pid) })
			}
		}
	})
}

func TestInPlaceFreezeResistsContinueSignal(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const script = `echo 'int write(); int main() { for (;;) write(1, "x", 1), usleep(100); }' | cc -w -std=gnu89 $FLAGS -x c - -o subject && exec ./subject`
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		for _, flags := range []string{"", "-fsanitize=address"} {
			command := startInPlaceScript(t, group, script, "FLAGS="+flags)
			requireNoProgress(t, group, command, 5)
			waitForClose(t, group.FreezeCommands(), "the freeze")
			output := readStdout(command)
			threads, err := kernel.ListDescendantThreads(getSupervisorPID(command))
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(threads[0].PID, syscall.SIGCONT))
			time.Sleep(50 * time.Millisecond)
			require.Equal(t, output, readStdout(command))
			group.ThawCommands()
			waitUntil(t, "new output", func() bool { return readStdout(command) != output })
			command.Close()
		}
	})
}
