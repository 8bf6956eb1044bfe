package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// A child of this program blocks the PTRACE_ATTACH of LeakSanitizer's tracer with a seccomp
// listener, prints the pid of that tracer, and continues the call once stdin has a byte.
const delayedAttachProgram = `
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ptrace, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PTRACE_ATTACH, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
    if (fork() != 0) return 0;
    static struct seccomp_notif request;
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) _exit(1);
    dprintf(1, "%d\n", request.pid);
    getchar();
    struct seccomp_notif_resp response = {.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    _exit(ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response));
}
`

// The freezer is descheduled after it has checked a shell, which meanwhile executes a sanitizer program and reaches its leak check.
func TestDelayedSeizeDoesNotFailLeakSanitizer(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	group, process := newInPlaceGroup(t, FreezerSignal), Process{WorkPath: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(process.WorkPath, "subject.c"), []byte(delayedAttachProgram), 0o644))
	output, _ := runInPlaceUntilEnd(t, group, process, "cc -w -fsanitize=address subject.c -o subject && echo | ./subject; echo $?")
	require.Regexp(t, `^\d+\n0\n$`, output, "the tracer's pid and the exit code without a freeze")

	inputPath := filepath.Join(process.WorkPath, "input")
	require.NoError(t, unix.Mkfifo(inputPath, 0o600))
	input, err := os.OpenFile(inputPath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer input.Close()
	process.Argv = []string{"/bin/sh", "-c", "exec <input; echo $$; read line; exec ./subject"}
	command, err := startInPlace(group, process)
	require.NoError(t, err)
	var shellPID, tracerPID int
	readPIDs := func() (count int) {
		count, _ = fmt.Sscan(readStdout(command), &shellPID, &tracerPID)
		return count
	}
	waitUntil(t, "the pid of the shell", func() bool { return readPIDs() == 1 })

	continueUntil := func(condition func() bool) {
		_, err := input.WriteString("\n")
		assert.NoError(t, err)
		assert.Eventually(t, condition, testTimeout, time.Millisecond)
	}
	freezer := command.tree.(*supervisedTree).supervisor.freezer.(*signalFreezer)
	isExcluded := freezer.isExcluded
	freezer.isExcluded = func(tid int) bool {
		result := isExcluded(tid)
		if tracerPID != 0 {
			continueUntil(func() bool { return hasExited(tracerPID) })
		} else if tid == shellPID {
			continueUntil(func() bool { return readPIDs() == 2 })
		}
		return result
	}
	waitForClose(t, group.FreezeCommands(), "the freeze")
	group.ThawCommands()
	waitForClose(t, command.Done(), "the exit")
	hasFatalError := strings.Contains(readStdout(command), "LeakSanitizer has encountered a fatal error")
	require.Equal(t, hasFatalError, command.GetExit().Code != 0, readStdout(command))
	knownbug.ExpectFailure(t, "K8", false, hasFatalError)
}
