package command

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// runInPlaceUntilEnd returns the output of script and its core files.
func runInPlaceUntilEnd(t *testing.T, group *Group, process Process, script string) (output string, cores []SavedCore) {
	process.Argv = []string{"/bin/sh", "-c", script}
	command, err := startInPlace(group, process)
	require.NoError(t, err)
	t.Cleanup(command.Close)
	<-command.Done()
	command.SaveCrashes()
	stdout, _ := command.ReadOutput()
	return string(stdout), command.ListSavedCores()
}

// The test changes a limit of the process, so it is not parallel.
func TestKernelCoreFileBelongsToTheCommandThatCrashed(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_CORE, &limit))
	if pattern := kernel.ReadCorePattern(); !pattern.IsPrivate(false) || limit.Max == 0 {
		t.Skipf("the kernel writes no core files into the working directory: the pattern is %q, and the hard limit %d", pattern, limit.Max)
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_CORE, &limit)) }()
	group, process := newInPlaceGroup(t, FreezerAuto), Process{WorkPath: t.TempDir()}

	_, cores := runInPlaceUntilEnd(t, group, process, "mkdir nested; cd nested; sh -c 'kill -SEGV $$'; exit 2")
	require.Len(t, cores, 1)
	_, otherCores := runInPlaceUntilEnd(t, group, process, "exit 1")
	require.Empty(t, otherCores)
	require.NoError(t, os.RemoveAll(process.WorkPath+"/nested"))
	require.FileExists(t, cores[0].Path)
}
