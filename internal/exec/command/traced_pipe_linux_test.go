package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// pipeWriteProgram prints the result of one write to a pipe and the checksum of the reader, which sends a signal after each read.
// Its argument is the case: the signal is ignored for "write", "writev", "send" and "sendmsg", and caught for "caught". For "closed" the reader exits early.
const pipeWriteProgram = `#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
unsigned char buffer[1 << 20];
void handle_signal(int number) {}
int main(int count, char **arguments) {
    char *name = count > 1 ? arguments[1] : "write";
    int ends[2], is_complete = name[0] != 'c';
    if (strncmp(name, "send", 4) ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 1;
    for (unsigned index = 0; index < sizeof buffer; index++) buffer[index] = index * 2654435761u >> 24;
    signal(SIGPIPE, SIG_IGN);
    if (!strcmp(name, "caught")) signal(SIGWINCH, handle_signal);
    if (!fork()) {
        unsigned checksum = 0;
        close(ends[1]);
        for (ssize_t size; (size = read(ends[0], buffer, 4096)) > 0 && strcmp(name, "closed");) {
            for (int index = 0; index < size; index++) checksum = checksum * 31 + buffer[index];
            kill(getppid(), SIGWINCH);
        }
        return is_complete && printf("%u ", checksum) < 0;
    }
    close(ends[0]);
    struct iovec vector[] = {{buffer + 300000, 400000}, {buffer, 0}, {buffer, 300000}, {buffer + 7, 200001}};
    struct msghdr message = {.msg_iov = vector, .msg_iovlen = 4};
    ssize_t size = !strcmp(name, "writev")    ? writev(ends[1], vector, 4)
                   : !strcmp(name, "sendmsg") ? sendmsg(ends[1], &message, 0)
                   : !strcmp(name, "send")    ? send(ends[1], buffer, sizeof buffer, 0)
                                              : write(ends[1], buffer, sizeof buffer);
    close(ends[1]);
    while (wait(0) > 0) {}
    printf("%zd", is_complete ? size : size > 0 && size < sizeof buffer);
}
`

// tracingStartProgram opens the host path in its argument while its other threads are in calls that an interrupt would end.
const tracingStartProgram = `#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>
char buffer[1 << 20];
int data[2], event[2];
_Atomic int tids[2];
void *write_data(void *unused) {
    tids[0] = gettid();
    long size = write(data[1], buffer, sizeof buffer);
    close(data[1]);
    return (void *)size;
}
void *wait_for_event(void *unused) {
    struct epoll_event request = {EPOLLIN};
    int poller = epoll_create(1);
    epoll_ctl(poller, EPOLL_CTL_ADD, event[0], &request);
    tids[1] = gettid();
    return (void *)(long)epoll_wait(poller, &request, 1, -1);
}
int is_sleeping(int tid) {
    char text[256] = "";
    sprintf(text, "/proc/self/task/%d/stat", tid);
    int file = open(text, O_RDONLY);
    return file >= 0 && read(file, text, 255) > 0 && !close(file) && strstr(text, ") S");
}
int main(int count, char **arguments) {
    pthread_t threads[2];
    void *results[2];
    char input[4096];
    if (pipe(data) || pipe(event) || pthread_create(threads, 0, write_data, 0) || pthread_create(threads + 1, 0, wait_for_event, 0)) return 1;
    while (!is_sleeping(tids[0]) || !is_sleeping(tids[1])) usleep(1000);
    if (open(arguments[1], O_WRONLY) < 0) return 1;
    while (read(data[0], input, sizeof input) > 0) {}
    if (write(event[1], "", 1) < 0 || pthread_join(threads[0], results) || pthread_join(threads[1], results + 1)) return 1;
    printf("%ld %ld", (long)results[0], (long)results[1]);
}
`

// falseShortageProgram gets the results of a full disk for other reasons, after it has opened the host path in its argument.
const falseShortageProgram = `#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>
void handle_signal(int number, siginfo_t *information, void *context) {
#ifdef __x86_64__
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RAX] = -28;
#endif
}
int main(int count, char **arguments) {
    int file = open(arguments[1], O_WRONLY), size = getpagesize();
    while (syscall(SYS_pkey_alloc, 0, 0) >= 0) {}
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = handle_signal, .sa_flags = SA_SIGINFO}, 0);
    kill(getpid(), SIGUSR1);
    char *pages = mmap(0, 2 * size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    munmap(pages + size, size);
    printf("%zd", write(file, pages, 2 * size));
}
`

func compileProgram(t *testing.T, source string, flags ...string) (path string) {
	harness.SkipWithoutPrograms(t, "cc")
	path = filepath.Join(t.TempDir(), "program")
	compiler := exec.Command("cc", append(flags, "-x", "c", "-", "-pthread", "-o", path)...)
	compiler.Stdin = strings.NewReader(source)
	output, err := compiler.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// runWatchedAndDirectly returns the stdout of program without an agent, and that of a watched command.
func runWatchedAndDirectly(t *testing.T, program, argument string) (expected, actual string) {
	output, err := exec.Command(program, argument).Output()
	require.NoError(t, err)
	command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), `exec "$0" "$1"`, program, argument)
	require.NoError(t, command.waitForRefusal(t))
	return string(output), waitForSuccess(t, command.Command)
}

func skipWithoutWriteContinuations(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the tracer completes interrupted calls only on x86-64")
	}
}

func TestIgnoredSignalShortensNoWriteOfAnObservedCommand(t *testing.T) {
	t.Parallel()
	skipWithoutWriteContinuations(t)
	program := compileProgram(t, pipeWriteProgram)
	expected, err := exec.Command(program).Output()
	require.NoError(t, err)
	command, _ := startObserved(t, newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1}).NewGroup("build"), program, nil)
	require.Equal(t, string(expected), waitForSuccess(t, command))
}

func TestWriteOfAWatchedCommandEndsAsWithoutATracer(t *testing.T) {
	t.Parallel()
	skipWithoutWriteContinuations(t)
	program := compileProgram(t, pipeWriteProgram)
	for _, name := range []string{"write", "writev", "send", "sendmsg", "caught", "closed"} {
		expected, actual := runWatchedAndDirectly(t, program, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestStartOfTracingInterruptsNoCall(t *testing.T) {
	t.Parallel()
	skipWithoutWriteContinuations(t)
	hostPath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o666))
	expected, actual := runWatchedAndDirectly(t, compileProgram(t, tracingStartProgram), hostPath)
	require.Equal(t, expected, actual)
}

func TestResultThatOnlyResemblesAFullDiskIsNoShortage(t *testing.T) {
	t.Parallel()
	hostPath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o666))
	expected, actual := runWatchedAndDirectly(t, compileProgram(t, falseShortageProgram), hostPath)
	require.Equal(t, expected, actual)
}

// restartProgram sends ignored signals at varying intervals to a child that waits in a write to a full pipe, and prints how that has ended.
const restartProgram = `#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
char buffer[4096];
int main(int count, char **arguments) {
    int ends[2], status = 0;
    if (pipe(ends)) return 1;
    int child = fork();
    while (!child)
        if (write(ends[1], buffer, sizeof buffer) != sizeof buffer) _exit(1);
    for (int index = atoi(arguments[1]); index > 0 && !kill(child, SIGWINCH); index--)
        for (volatile int delay = rand() % 60000; delay > 0; delay--) {}
    kill(child, SIGKILL), wait(&status);
    printf("%d\n", status);
}
`

// Some of the signals stop the writer after the kernel has set up the restart of its call.
func TestSignalDuringTheRestartOfAWriteChangesNothing(t *testing.T) {
	t.Parallel()
	expected, actual := runWatchedAndDirectly(t, compileProgram(t, restartProgram), "20000")
	require.Equal(t, expected, actual)
}
