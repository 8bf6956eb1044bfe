package command

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Each leak check starts a process that attaches to all threads of the program. An argument adds a second thread.
const leakCheckProgram = `#include <pthread.h>
#include <sanitizer/lsan_interface.h>
#include <stdio.h>
#include <unistd.h>
void *wait_for_exit(void *unused) { for (;;) pause(); }
int main(int count, char **arguments) {
    pthread_t thread;
    if (count > 1 && pthread_create(&thread, 0, wait_for_exit, 0)) return 1;
    int leak_count = 0;
    for (int index = 0; index < 80; index++) leak_count += __lsan_do_recoverable_leak_check();
    printf("%d leaks", leak_count);
}
`

func TestLeakChecksEndUnderFrequentFreezes(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessLong(t)
	program := compileProgram(t, leakCheckProgram, "-fsanitize=address")
	check := func(t *testing.T, command *Command) {
		interruptUntilDone(t, command, nil)
		require.Equal(t, "0 leaks", waitForSuccess(t, command))
	}
	for name, argv := range map[string][]string{"one thread": {program}, "two threads": {program, "2"}} {
		t.Run(name+" on a node", func(t *testing.T) {
			runForFreezers(t, func(t *testing.T, runner *Runner) {
				command := newTestCommand(t, runner.NewGroup("build"))
				require.NoError(t, command.StartProcess(t.Context(), Process{Argv: argv}))
				check(t, command)
			})
		})
		t.Run(name+" on the client", func(t *testing.T) {
			runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
				command, err := startInPlace(group, Process{Argv: argv})
				require.NoError(t, err)
				check(t, command)
			})
		})
	}
}

// The last of many children prints the state of its parent as soon as it has received SIGCONT.
const continuedChildProgram = `#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGCONT), sigprocmask(SIG_BLOCK, &signals, 0);
    for (int index = 0; index < 40; index++)
        if (!fork()) for (;;) pause();
    if (fork()) for (;;) pause();
    char path[32], state;
    sprintf(path, "/proc/%d/stat", getppid());
    FILE *status = fopen(path, "r");
    dprintf(1, "ready");
    while (sigwaitinfo(&signals, 0) < 0) {}
    fscanf(status, "%*d %*s %c", &state);
    dprintf(1, ", parent %s", state == 'T' || state == 't' ? "stopped" : "continued");
}
`

// A SIGCONT that followed would discard the SIGSTOP with which that child attaches to its parent.
func TestSignalledChildRunsOnlyAfterItsParentIsContinued(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, continuedChildProgram, "-fsanitize=address")
	group := newInPlaceGroup(t, FreezerSignal)
	command, err := startInPlace(group, Process{Argv: []string{program}})
	require.NoError(t, err)
	defer command.Close()
	waitUntil(t, "the last child", func() bool { return readStdout(command) == "ready" })
	waitForClose(t, group.FreezeCommands(), "the freeze")
	group.ThawCommands()
	waitUntil(t, "the state of the parent", func() bool { return strings.Contains(readStdout(command), "parent") })
	require.Equal(t, "ready, parent continued", readStdout(command))
}
