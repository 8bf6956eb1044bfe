package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
)

// The child is the init process of a PID namespace, whose exit waits until all other processes there have been reaped.
// One of them is a child of its parent, which never does that. The exit thus takes as long as that of a huge process could.
const slowExitProgram = `#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    int ends[2];
    char byte;
    if (pipe(ends) || unshare(CLONE_NEWUSER | CLONE_NEWPID)) return dprintf(1, "unsupported") < 0;
    if (!fork()) return close(ends[1]) || read(ends[0], &byte, 1);
    if (!fork()) return 0;
    close(ends[1]), dprintf(1, "ready"), pause();
}
`

func TestFreezeDoesNotWaitForAnExitingProcess(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, slowExitProgram)
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		command, err := startInPlace(group, Process{Argv: []string{program}, RecordsCrashes: true})
		require.NoError(t, err)
		defer command.Close()
		waitUntil(t, "the start", func() bool { return readStdout(command) != "" })
		if readStdout(command) != "ready" {
			t.Skip("this host has no user namespaces")
		}
		waitUntil(t, "the exit of the child", func() bool {
			threads, _ := kernel.ListDescendantThreads(command.tree.(*supervisedTree).tracer.SupervisorPID)
			return len(threads) == 3 && threads[1].IsExiting() && threads[2].State == kernel.StateExited
		})
		waitForClose(t, group.FreezeCommands(), "the freeze")
	})
}
