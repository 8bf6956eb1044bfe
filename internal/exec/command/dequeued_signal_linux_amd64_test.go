package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// dequeuedSignalProgram prints whether a write to a pipe was short. The reader sends an ignored signal after each read. It wakes
// the writer, but a second thread can dequeue it first, because sigprocmask makes that thread check the pending signals of the process.
const dequeuedSignalProgram = `#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
char buffer[4 << 20];
void *change_mask(void *unused) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1);
    for (;;) pthread_sigmask(SIG_BLOCK, &signals, 0), pthread_sigmask(SIG_UNBLOCK, &signals, 0);
}
int main() {
    int ends[2];
    pthread_t thread;
    if (pipe(ends)) return 1;
    if (!fork()) {
        close(ends[1]);
        while (read(ends[0], buffer, 4096) > 0) kill(getppid(), SIGWINCH);
        return 0;
    }
    if (pthread_create(&thread, 0, change_mask, 0)) return 1;
    ssize_t size = write(ends[1], buffer, sizeof buffer);
    close(ends[1]);
    while (wait(0) > 0) {}
    printf(size == sizeof buffer ? "complete" : "short");
}
`

func TestIgnoredSignalThatAnotherThreadDequeuesShortensNoWrite(t *testing.T) {
	t.Parallel()
	expected, actual := runWatchedAndDirectly(t, compileProgram(t, dequeuedSignalProgram), "")
	require.Equal(t, "complete", expected)
	knownbug.AllowFailure(t, "K13", expected, actual)
}
