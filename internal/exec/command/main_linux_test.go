package command

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// testTimeout bounds every wait. It is long, because commands get little time on a loaded machine.
const testTimeout = 2 * time.Minute

// roleVariable makes the test binary act as a program that a test needs.
const roleVariable = "COMMAND_TEST_ROLE"

// corePatternVariable names a file that replaces kernel.core_pattern for the agent.
const corePatternVariable = "COMMAND_TEST_CORE_PATTERN"

func TestMain(m *testing.M) {
	killSupervisorIfRequested()
	RunHelperIfRequested()
	kernel.CorePatternPath = cmp.Or(os.Getenv(corePatternVariable), kernel.CorePatternPath)
	switch os.Getenv(roleVariable) {
	case "spawner":
		runSpawner()
	case "agent":
		runAgent(os.Args[1], os.Args[2], os.Args[3] == "frozen")
	case "allocator":
		runAllocator(os.Args[1])
	case "client":
		runClient(os.Args[1], os.Args[2], os.Args[3])
	case "filter":
		runBelowFilter(os.Args[1], os.Args[2:])
	case "executor":
		runExecutor()
	}
	os.Exit(m.Run())
}

// runSpawner prints from several threads, and from children that another thread starts with vfork.
func runSpawner() {
	for range 3 {
		go func() {
			runtime.LockOSThread()
			for range time.Tick(time.Millisecond) {
				fmt.Print("t")
			}
		}()
	}
	for {
		child := exec.Command("printf", "c")
		child.Stdout = os.Stdout
		if err := child.Run(); err != nil {
			panic(err)
		}
	}
}

// runForFreezers runs test once for each freezer.
func runForFreezers(t *testing.T, test func(t *testing.T, runner *Runner)) {
	for _, freezer := range []string{FreezerCgroup, FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			test(t, newTestRunner(t, Config{Freezer: freezer, Slots: 8}))
		})
	}
}

func newTestRunner(t testing.TB, config Config) *Runner {
	if config.Directory == "" {
		config.Directory = filepath.Join(t.TempDir(), "commands")
	}
	requireFreezer(t, config.Freezer)
	runner, err := NewRunner(config)
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return runner
}

func requireFreezer(t testing.TB, freezer string) {
	if _, err := selectCgroups(Config{Freezer: freezer, Directory: t.TempDir()}); err != nil {
		t.Skip(err)
	}
}

func newTestCommand(t testing.TB, group *Group) *Command {
	command, err := createCommand(group)
	require.NoError(t, err)
	return command
}

func createCommand(group *Group) (*Command, error) {
	command, err := group.NewCommand()
	if err != nil {
		return nil, err
	}
	return command, command.CreateDirectory(func() []byte { return []byte(group.name) })
}

func startScript(t testing.TB, group *Group, script string, env ...string) *Command {
	command := newTestCommand(t, group)
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}, Env: env}))
	return command
}

// runScript is for goroutines other than the test's own.
func runScript(group *Group, script string) error {
	command, err := createCommand(group)
	if err != nil {
		return err
	}
	defer command.Close()
	err = command.StartProcess(context.Background(), Process{Argv: []string{"sh", "-c", script}})
	<-command.Done()
	return err
}

func waitForClose(t testing.TB, channel <-chan struct{}, description string) {
	t.Helper()
	select {
	case <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("timeout while waiting for %s", description)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

func readStdout(command *Command) string {
	stdout, _ := command.ReadOutput()
	return string(stdout)
}

// waitForSuccess returns the stdout of command, which must exit with 0.
func waitForSuccess(t testing.TB, command *Command) string {
	t.Helper()
	waitForClose(t, command.Done(), "the exit of the command")
	stdout, stderr := command.ReadOutput()
	require.Zero(t, command.GetExit().Code, "stderr: %s", stderr)
	return string(stdout)
}

// treeScript starts a background child, a setsid child and a double-forked one. Each prints a line.
const treeScript = `
	sh -c 'echo $$; exec sleep 600' &
	setsid sh -c 'echo $$; exec sleep 600' &
	(setsid sh -c 'echo $$; exec sleep 600' &)
	echo $$
	until [ -e exit ]; do sleep 0.01; done`

// listSleepProcesses returns the descendants of rootPID that have executed the sleep command of treeScript.
func listSleepProcesses(rootPID int) []kernel.ThreadStatus {
	threads, _ := kernel.ListDescendantThreads(rootPID)
	return slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool {
		arguments, _ := os.ReadFile(thread.GetPath() + "cmdline")
		return string(arguments) != "sleep\x00600\x00"
	})
}

// waitForTree returns the host's pids of the descendants of rootPID, once treeScript has printed its lines.
func waitForTree(t testing.TB, rootPID int, readOutput func() string) []int {
	waitUntil(t, "four lines", func() bool { return strings.Count(readOutput(), "\n") == 4 })
	var pids []int
	// A process has no command line during execve.
	waitUntil(t, "four processes", func() bool {
		pids = nil
		for _, thread := range listSleepProcesses(rootPID) {
			pids = append(pids, thread.PID, thread.ParentPID)
		}
		return len(pids) == 6
	})
	// The parents are the first process, twice, and the supervisor, which has adopted the double-forked child.
	pids = slices.Compact(slices.Sorted(slices.Values(pids)))
	pids = slices.DeleteFunc(pids, func(pid int) bool {
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return strings.HasPrefix(string(arguments), supervisor.ProcessName)
	})
	require.Len(t, pids, 4)
	return pids
}

// hasExited is also true for a zombie, because the init process of a container may not reap it.
func hasExited(pid int) bool {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func requireExited(t testing.TB, pids []int) {
	t.Helper()
	for _, pid := range pids {
		require.True(t, hasExited(pid), "pid %d is alive", pid)
	}
}

func getExecutable(t testing.TB) string {
	path, err := os.Executable()
	require.NoError(t, err)
	return path
}
