package command

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// refusedCallProgram ignores the error of a call. Its own filter stands for a limit of the whole host, and gives the call with the number in
// its first argument the error in its second. The case "descriptors" instead uses up its own descriptors.
const refusedCallProgram = `#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>
int main(int count, char **arguments) {
    int number = atoi(arguments[1]);
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | atoi(arguments[2])), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    if (*arguments[3] && inotify_init1(0) < 0) return 1;
    if (!strcmp(arguments[3], "descriptors")) return setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3}) || inotify_init1(0) >= 0;
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) || syscall(number, 0, 0, 0) >= 0;
}
`

func TestLimitOfTheHostIsAShortage(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, refusedCallProgram)
	findRefusal := func(hasFileLimit bool, number int, errno unix.Errno, name string) error {
		runner := newTestRunner(t, Config{Slots: 1})
		runner.platform.(*linuxPlatform).counters.hasFileLimit = hasFileLimit
		command := startWatchedScript(t, runner, `exec "$0" "$@"`, program, fmt.Sprint(number), fmt.Sprint(int(errno)), name)
		refusal := command.waitForRefusal(t)
		if refusal == nil {
			waitForSuccess(t, command.Command)
		}
		return refusal
	}
	require.ErrorIs(t, findRefusal(true, unix.SYS_PIPE2, unix.ENFILE, ""), unix.ENFILE)
	require.ErrorIs(t, findRefusal(false, unix.SYS_INOTIFY_INIT1, unix.EMFILE, "inotify"), unix.EMFILE)
	require.ErrorIs(t, findRefusal(false, unix.SYS_INOTIFY_ADD_WATCH, unix.ENOSPC, "inotify"), unix.ENOSPC)
	require.NoError(t, findRefusal(false, 0, 0, "descriptors"))
}

func TestFileLimitIsReachableOnlyBelowTheMemory(t *testing.T) {
	t.Parallel()
	for limits, expected := range map[[2]string]bool{{"9223372036854775807", "0"}: false, {"1600000", "0"}: true, {"18446744073709551615", "65536"}: true} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file-max"), []byte(limits[0]+"\n"), 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "pipe-user-pages-hard"), []byte(limits[1]+"\n"), 0o644))
		require.Equal(t, expected, hasReachableFileLimit(directory, 16<<30), limits)
	}
}

func TestWatchedCommandCanFilterItsOwnCalls(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "strace")
	const script = `strace -f --seccomp-bpf -e trace=openat -o calls sh -c ': > created'; grep -c '"created"' calls; true`
	command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), script)
	require.NoError(t, command.waitForRefusal(t))
	knownbug.ExpectFailure(t, "K13", "1\n", waitForSuccess(t, command.Command))
}
