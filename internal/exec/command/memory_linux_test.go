package command

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness/knownbug"
)

// runAllocator keeps sizeText mebibytes resident for a second.
func runAllocator(sizeText string) {
	if sizeText == "file" {
		descriptor, _ := unix.MemfdCreate("file", 0)
		if err := unix.Fallocate(descriptor, 0, 0, 250<<20); err != nil {
			panic(err)
		}
		time.Sleep(10 * time.Minute)
	}
	size, _ := strconv.Atoi(sizeText)
	if _, err := syscall.Mmap(-1, 0, size<<20, syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_POPULATE); err != nil {
		panic(err)
	}
	time.Sleep(time.Second)
	syscall.Exit(0)
}

func TestMemoryLimit(t *testing.T) {
	for name, test := range map[string]struct {
		script        string
		isOutOfMemory bool
	}{
		"below the limit":   {`"$SELF" 100`, false},
		"one process":       {`"$SELF" 250; sleep 600`, true},
		"sum of processes":  {`while :; do "$SELF" 90 & setsid "$SELF" 90 & "$SELF" 90; done`, true},
		"shared memory":     {`head -c 250M /dev/zero >/dev/shm/file; sleep 600`, true},
		"memory file":       {`"$SELF" file`, true},
		"page cache":        {`head -c 250M /dev/zero >file; sleep 0.3`, false},
		"pages after forks": {`text=$(head -c 30M /dev/zero | tr '\0' x); for i in 1 2 3 4 5 6 7 8 9; do (sleep 1; :) & done; wait`, false},
	} {
		t.Run(name, func(t *testing.T) {
			command := newTestCommand(t, newTestGroup(t))
			require.NoError(t, command.StartProcess(t.Context(), Process{
				Argv: []string{"sh", "-c", test.script}, Env: []string{"SELF=" + getExecutable(t), roleVariable + "=allocator"}, MemoryLimit: 200 << 20,
			}))
			waitForClose(t, command.Done(), "the exit")
			expected := Exit{}
			if test.isOutOfMemory {
				expected = Exit{Code: KilledExitCode, IsOutOfMemory: true}
			}
			require.Equal(t, expected, command.GetExit())
		})
	}
}

func TestKillIsNotOutOfMemory(t *testing.T) {
	command := startScript(t, newTestGroup(t), "sleep 600")
	command.KillProcesses()
	waitForClose(t, command.Done(), "the exit")
	require.Equal(t, Exit{Code: KilledExitCode, Signal: 9, IsKilledOnRequest: true}, command.GetExit())
}

// The supervisor is stopped during the peak, which therefore lies between two samples.
func TestMemoryLimitAppliesBetweenSamples(t *testing.T) {
	command := newTestCommand(t, newTestGroup(t))
	require.NoError(t, command.StartProcess(t.Context(), Process{
		Argv: []string{"sh", "-c", `until [ -e start ]; do sleep 0.01; done; "$SELF" 128; echo $?`},
		Env:  []string{"SELF=" + getExecutable(t), roleVariable + "=allocator"}, MemoryLimit: 64 << 20,
	}))
	supervisorProcess := command.tree.(*supervisedTree).supervisor.process.Process
	func() {
		require.NoError(t, supervisorProcess.Signal(unix.SIGSTOP))
		defer func() { require.NoError(t, supervisorProcess.Signal(unix.SIGCONT)) }()
		waitUntil(t, "the stop of all threads of the supervisor", func() bool {
			var info unix.Siginfo
			return unix.Waitid(unix.P_PID, supervisorProcess.Pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
		})
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "start"), nil, 0o644))
		waitUntil(t, "the exit code of the allocator", func() bool { return readStdout(command) != "" })
	}()
	waitForClose(t, command.Done(), "the exit")
	require.Contains(t, []string{"0\n", "137\n"}, readStdout(command))
	knownbug.ExpectFailure(t, "K26", true, command.GetExit().IsOutOfMemory)
}
