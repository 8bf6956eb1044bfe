package command

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// ignoredSignalProgram prints the result of a write to a pipe, during which it receives a signal that it ignores.
const ignoredSignalProgram = `#include <signal.h>
#include <stdio.h>
#include <unistd.h>
char buffer[4 << 20];
int main(void) {
    int ends[2];
    if (pipe(ends)) return 1;
    if (fork()) return printf("%zd", write(ends[1], buffer, sizeof buffer)) < 0;
    close(ends[1]);
    while (read(ends[0], buffer, 4096) > 0) kill(getppid(), SIGWINCH);
}
`

func TestIgnoredSignalShortensNoWriteOfAnObservedCommand(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	program := filepath.Join(t.TempDir(), "program")
	compiler := exec.Command("cc", "-x", "c", "-", "-o", program)
	compiler.Stdin = strings.NewReader(ignoredSignalProgram)
	require.NoError(t, compiler.Run())
	expected, err := exec.Command(program).Output()
	require.NoError(t, err)
	command, _ := startObserved(t, newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1}).NewGroup("build"), program, nil)
	knownbug.AllowFailure(t, "K13", string(expected), waitForSuccess(t, command))
}
