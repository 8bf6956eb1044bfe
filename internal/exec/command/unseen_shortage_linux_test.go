package command

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// fullFileTableProgram ignores the ENFILE of a pipe. Its own filter stands for fs.file-max, which belongs to the whole host.
const fullFileTableProgram = `#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pipe2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENFILE), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    int ends[2];
    if (open(arguments[1], O_WRONLY) < 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter})) return 1;
    return !pipe2(ends, 0);
}
`

func TestFullFileTableIsAShortage(t *testing.T) {
	t.Parallel()
	program, hostPath := compileProgram(t, fullFileTableProgram), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o666))
	findRefusal := func(path string) error {
		return startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), `exec "$0" "$1"`, program, path).waitForRefusal(t)
	}
	require.ErrorIs(t, findRefusal(hostPath), unix.ENFILE)
	// A host that is near its limit on threads traces every command.
	knownbug.AllowFailure(t, "shortages-1", true, findRefusal("/dev/null") != nil)
}

func TestWatchedCommandCanFilterItsOwnCalls(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "strace")
	const script = `strace -f --seccomp-bpf -e trace=openat -o calls sh -c ': > created'; grep -c '"created"' calls; true`
	command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), script)
	require.NoError(t, command.waitForRefusal(t))
	knownbug.ExpectFailure(t, "K13", "1\n", waitForSuccess(t, command.Command))
}
