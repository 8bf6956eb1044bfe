package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// preprocessScript runs GCC's compiler under the name in $NAME, which decides whether it gets a memo.
const preprocessScript = `ln -s "$(gcc -print-prog-name=cc1)" $NAME; mkdir -p a b c
	./$NAME -quiet -E -imultiarch "$(gcc -print-multiarch)" -Ia -Ib -I"$PWD/c" `

func requireGCC(t *testing.T) {
	if path, _ := exec.Command("gcc", "-print-prog-name=cc1").Output(); !filepath.IsAbs(string(path)) {
		t.Skip("GCC is not installed")
	}
}

func TestObservedCompilerReportsEachLookupAboutOnce(t *testing.T) {
	requireGCC(t)
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		var directory string
		preprocess := func(name string) (output string, counts map[string]int, callCount int) {
			command, recorder := startObserved(t, group, "NAME="+name+"; "+preprocessScript+"observed.c", nil)
			directory = command.GetDirectory()
			freezeUntilDone(t, group, command)
			for _, count := range recorder.getObservations().counts {
				callCount += count
			}
			return waitForSuccess(t, command), recorder.getObservations().counts, callCount
		}
		expectedOutput, expectedCounts, plainCallCount := preprocess("plain")
		output, counts, callCount := preprocess("cc1")
		require.Equal(t, expectedOutput, output)
		t.Logf("%d calls instead of %d", callCount, plainCallCount)
		require.Less(t, callCount, plainCallCount/2)
		absentDirectories := map[string]bool{}
		for path := range counts {
			if _, err := os.Stat(filepath.Dir(strings.Replace(path, "/allstop/work", directory, 1))); err != nil {
				absentDirectories[filepath.Dir(path)] = true
			}
		}
		for path := range expectedCounts {
			isCovered := counts[path] > 0 || filepath.Base(path) == "plain"
			for parent := path; parent != "/"; parent = filepath.Dir(parent) {
				isCovered = isCovered || absentDirectories[parent]
			}
			require.True(t, isCovered, path)
		}
	})
}

func TestObservedCompilerReportsLookupsInNewDirectory(t *testing.T) {
	requireGCC(t)
	// The compiler waits for the FIFO after it has found a/sys absent.
	const script = `mkfifo pause.h; printf '#include "%s"\n' observed.c pause.h sys/new.h >main.c
		(mkdir a/sys; echo found >a/sys/new.h) >pause.h &
		NAME=cc1; ` + preprocessScript + "main.c"
	command, recorder := startObserved(t, newTestRunner(t, Config{Slots: 1}).NewGroup("build"), script, nil)
	require.Contains(t, waitForSuccess(t, command), "\nfound\n")
	require.GreaterOrEqual(t, recorder.getObservations().counts["/allstop/work/a/sys/new.h"], 2, "the shell writes it, and the compiler reads it")
}
