package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
	"allstop/test/harness"
)

// This program starts its children as strace does.
const attachingProgram = `#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    int failure_count = 0, status;
    for (int index = 0; index < 800; index++) {
        int child = fork();
        if (child == 0) return kill(getpid(), SIGSTOP);
        waitpid(child, &status, WSTOPPED);
        failure_count += ptrace(PTRACE_SEIZE, child, 0, 0) != 0;
        kill(child, SIGKILL);
        while (waitpid(child, &status, 0) > 0 && WIFSTOPPED(status)) {}
    }
    printf("%d failures", failure_count);
}
`

func TestFreezesFailNoAttachToAStoppedChild(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessLong(t)
	program := compileProgram(t, attachingProgram)
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		for _, recordsCrashes := range []bool{false, true} {
			command, err := startInPlace(group, Process{Argv: []string{program}, RecordsCrashes: recordsCrashes})
			require.NoError(t, err)
			interruptUntilDone(t, command, nil)
			require.Equal(t, "0 failures", waitForSuccess(t, command))
		}
	})
}

func TestOnlyALeafBelowARunningParentIsSeizedLater(t *testing.T) {
	// These ids exceed every pid_max.
	const firstPID = 1 << 30
	freezer := &signalFreezer{seizesParentsFirst: true}
	var chain []kernel.ThreadStatus
	for pid := firstPID; pid < firstPID+5; pid++ {
		chain = append(chain, kernel.ThreadStatus{PID: pid, TID: pid, ParentPID: pid - 1, State: kernel.StateRunning})
	}
	parent, leaf := &chain[3], chain[4]
	require.Equal(t, []int{leaf.TID}, freezer.listDeferredThreads(chain, nil))
	require.Empty(t, freezer.listDeferredThreads(chain, map[int]bool{parent.TID: false}), "a parent that cannot be seized")
	for _, parent.State = range []kernel.ThreadState{kernel.StateUninterruptible, kernel.StateInVfork, kernel.StateStopped} {
		require.Empty(t, freezer.listDeferredThreads(chain, nil), "a parent with state %v", parent.State)
	}
}
