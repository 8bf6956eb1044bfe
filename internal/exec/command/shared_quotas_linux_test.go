package command

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// quotaProgram prints "ready", waits for the file "start", and then uses the quota that its argument names. It prints "refused" or "granted".
const quotaProgram = `#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int sender;
static char payload[32767];
static void record_sender(int number, siginfo_t *details, void *context) { sender = details->si_pid; }
int main(int count, char **arguments) {
    const char *name = arguments[1];
    timer_t timer;
    int is_refused = 0;
    sigset_t blocked;
    sigemptyset(&blocked), sigaddset(&blocked, SIGRTMIN), sigprocmask(SIG_BLOCK, &blocked, 0);
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = record_sender, .sa_flags = SA_SIGINFO}, 0);
    dprintf(1, "ready\n");
    while (access("start", F_OK)) usleep(1000);
    if (!strcmp(name, "own limit")) setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0}), name = "timer";
    if (!strcmp(name, "timer")) is_refused = timer_create(CLOCK_MONOTONIC, 0, &timer) != 0;
    if (!strcmp(name, "sigqueue")) is_refused = sigqueue(getpid(), SIGRTMIN, (union sigval){0}) != 0;
    if (!strcmp(name, "kill")) is_refused = kill(getpid(), SIGRTMIN) != 0;
    if (!strcmp(name, "raise")) raise(SIGUSR1), is_refused = !sender;
    if (!strcmp(name, "brief limit")) {
        struct rlimit limit;
        sigaddset(&blocked, SIGUSR1), sigprocmask(SIG_BLOCK, &blocked, 0), raise(SIGUSR1);
        getrlimit(RLIMIT_SIGPENDING, &limit), limit.rlim_cur = limit.rlim_max, setrlimit(RLIMIT_SIGPENDING, &limit);
        sigprocmask(SIG_UNBLOCK, &blocked, 0), is_refused = !sender;
    }
    if (!strcmp(name, "terminal")) is_refused = open("/dev/ptmx", O_RDWR) < 0 || symlink("/dev/ptmx", "link") || open("link", O_RDWR) < 0;
    if (!strcmp(name, "read-only terminal")) is_refused = open("/dev/ptmx", O_RDONLY) < 0 || open("/dev/ptmx", O_RDONLY) < 0;
    if (!strcmp(name, "key")) is_refused = syscall(SYS_add_key, "user", "test", payload, sizeof payload, -2) < 0;
    dprintf(1, is_refused ? "refused\n" : "granted\n");
}
`

// runQuotaProgram calls lowerLimit with the pids of the supervisor and of the program before that uses the quota.
func runQuotaProgram(t *testing.T, config Config, program, name string, lowerLimit func(supervisorPID, pid int)) (stdout string, refusal error) {
	runner := newTestRunner(t, config)
	runner.platform.(*linuxPlatform).counters.hasFileLimit = false
	command := startWatchedScript(t, runner, `exec "$0" "$1"`, program, name)
	defer command.Close()
	waitUntil(t, "the start of the program", func() bool { return readStdout(command.Command) != "" })
	tracer := command.tree.(*supervisedTree).tracer
	threads, err := kernel.ListDescendantThreads(tracer.SupervisorPID)
	require.NoError(t, err)
	require.Len(t, threads, 1)
	lowerLimit(tracer.SupervisorPID, threads[0].PID)
	require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "start"), nil, 0o644))
	refusal = command.waitForRefusal(t)
	return readStdout(command.Command), refusal
}

func TestLimitOnPendingSignalsIsAShortage(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, quotaProgram)
	for _, name := range []string{"timer", "sigqueue", "kill", "raise"} {
		stdout, refusal := runQuotaProgram(t, Config{Slots: 1}, program, name, func(int, int) {})
		require.NoError(t, refusal, name)
		require.Equal(t, "ready\ngranted\n", stdout, name)
		stdout, refusal = runQuotaProgram(t, Config{Slots: 1}, program, name, func(supervisorPID, pid int) {
			require.NoError(t, unix.Prlimit(supervisorPID, unix.RLIMIT_SIGPENDING, &unix.Rlimit{}, nil))
			require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_SIGPENDING, &unix.Rlimit{}, nil))
		})
		require.ErrorContains(t, refusal, "pending signals", name)
		require.Equal(t, "ready\n", stdout, name)
	}
	stdout, refusal := runQuotaProgram(t, Config{Slots: 1}, program, "own limit", func(int, int) {})
	require.NoError(t, refusal)
	require.Equal(t, "ready\nrefused\n", stdout)
}

// The program raises its soft limit between sending a blocked signal and receiving it, which has the effect of a queue that empties.
func TestBriefLimitOnPendingSignalsIsAShortage(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, quotaProgram)
	stdout, refusal := runQuotaProgram(t, Config{Slots: 1}, program, "brief limit", func(int, int) {})
	require.NoError(t, refusal)
	require.Equal(t, "ready\ngranted\n", stdout)
	stdout, refusal = runQuotaProgram(t, Config{Slots: 1}, program, "brief limit", func(supervisorPID, pid int) {
		for _, target := range []int{supervisorPID, pid} {
			var limit unix.Rlimit
			require.NoError(t, unix.Prlimit(target, unix.RLIMIT_SIGPENDING, nil, &limit))
			require.NoError(t, unix.Prlimit(target, unix.RLIMIT_SIGPENDING, &unix.Rlimit{Max: limit.Max}, nil))
		}
	})
	require.NotContains(t, stdout, "granted")
	knownbug.ExpectFailure(t, "J15", true, errors.Is(refusal, unix.EAGAIN))
}

// runTerminalProgram limits the command's devpts instance to maxCount terminals, which gives the same error as kernel.pty.max.
func runTerminalProgram(t *testing.T, program, name, maxCount string) (stdout string, refusal error) {
	harness.SkipWithoutPrograms(t, "nsenter", "mount")
	if os.Geteuid() != 0 {
		t.Skip("only root can change a mount of a command")
	}
	return runQuotaProgram(t, Config{Slots: 1}, program, name, func(_, pid int) {
		output, err := exec.Command("nsenter", "-t", strconv.Itoa(pid), "-m", "-p", "mount", "-n", "-o", "remount,max="+maxCount, "/dev/pts").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

func TestLimitOnTerminalsIsAShortage(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, quotaProgram)
	for limit, expected := range map[string]error{"1": unix.ENOSPC, "2": nil} {
		_, refusal := runTerminalProgram(t, program, "terminal", limit)
		require.ErrorIs(t, refusal, expected, limit)
	}
}

func TestLimitOnTerminalsIsAShortageForAReadOnlyOpen(t *testing.T) {
	t.Parallel()
	stdout, refusal := runTerminalProgram(t, compileProgram(t, quotaProgram), "read-only terminal", "1")
	require.NotContains(t, stdout, "granted")
	knownbug.ExpectFailure(t, "shortages-2", true, errors.Is(refusal, unix.ENOSPC))
}

func TestLimitOnKeysIsAShortage(t *testing.T) {
	t.Parallel()
	if limits, _ := kernel.ReadIntegers("/proc/sys/kernel/keys/maxbytes"); len(limits) != 1 || limits[0] >= 32767 {
		t.Skip("one key cannot exceed kernel.keys.maxbytes")
	}
	config, program := Config{Slots: 1}, compileProgram(t, quotaProgram)
	if os.Geteuid() == 0 {
		config.User = "nobody"
		require.NoError(t, os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755))
	}
	stdout, refusal := runQuotaProgram(t, config, program, "key", func(int, int) {})
	require.ErrorIs(t, refusal, unix.EDQUOT)
	require.Equal(t, "ready\n", stdout)
}

func TestStrictOvercommitDiscardsARun(t *testing.T) {
	t.Parallel()
	runner, path := newTestRunner(t, Config{Slots: 1}), filepath.Join(t.TempDir(), "overcommit_memory")
	runner.platform.(*linuxPlatform).counters.overcommitPath = path
	for mode, expected := range map[string]error{"0\n": nil, "1\n": nil, "2\n": unix.ENOMEM} {
		require.NoError(t, os.WriteFile(path, []byte(mode), 0o644))
		require.ErrorIs(t, startWatchedScript(t, runner, "true").waitForRefusal(t), expected, mode)
	}
}
