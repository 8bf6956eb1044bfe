package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
)

// The child has touched none of the shared memory, and the parent one page.
const sharedMemoryProgram = `
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int *shared_value, *excluded_value;
int *map_memory(int flags) { return mmap(0, 64 << 20, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0); }
int main(void) {
    shared_value = map_memory(MAP_SHARED) + (1 << 20), excluded_value = map_memory(MAP_PRIVATE);
    *shared_value = *excluded_value = 42;
    madvise(excluded_value, 64 << 20, MADV_DONTDUMP);
    if (fork() == 0) puts("forked"), fflush(stdout);
    for (;;) pause();
}
`

func freezeSharedMemoryProgram(t *testing.T) *Command {
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	command := newTestCommand(t, newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1}).NewGroup("shared memory"))
	require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "shared.c"), []byte(sharedMemoryProgram), 0o644))
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", "cc -g shared.c -o shared && exec ./shared"}}))
	waitUntil(t, "the program has forked", func() bool { return readStdout(command) != "" })
	waitForClose(t, command.group.FreezeCommands(), "the freeze")
	return command
}

func TestCoreFileAllocatesNoSharedMemory(t *testing.T) {
	t.Parallel()
	command := freezeSharedMemoryProgram(t)
	parent := describeCommand(t, command).Processes[0]
	_, err := runSession(t, command, Session{IsDebugger: true, PID: int(parent.Pid), Argv: []string{"-batch"}})
	require.NoError(t, err)
	_, sharedSize := kernel.ReadProcessMemory(kernel.ThreadStatus{PID: int(parent.HostPid), TID: int(parent.HostPid)}, false)
	require.Positive(t, sharedSize)
	require.Less(t, sharedSize, int64(8<<20))
}

func TestGDBShowsMemoryOrReportsItAsUnreadable(t *testing.T) {
	t.Parallel()
	command := freezeSharedMemoryProgram(t)
	output, _ := runSession(t, command, Session{IsDebugger: true, Argv: []string{"-batch", "-ex", "print *excluded_value"}})
	require.Contains(t, output, "Cannot access memory")

	expected := "Cannot access memory"
	if mappedFiles, _ := filepath.Glob("/proc/self/map_files/*"); len(mappedFiles) > 0 {
		if _, err := os.Stat(mappedFiles[0]); err == nil {
			expected = "$1 = 42"
		}
	}
	output, _ = runSession(t, command, Session{IsDebugger: true, Argv: []string{"-batch", "-ex", "print *shared_value"}})
	require.Contains(t, output, expected)
}
