package command

import (
	"testing"

	"github.com/stretchr/testify/require"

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
