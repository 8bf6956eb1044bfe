package command

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// killSupervisorIfRequested kills the first supervisor that inherits a file named kill-supervisor as descriptor 7.
func killSupervisorIfRequested() {
	if path, _ := os.Readlink("/proc/self/fd/7"); os.Args[0] == supervisor.ProcessName && filepath.Base(path) == "kill-supervisor" && os.Remove(path) == nil {
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
}

func TestSupervisorThatIsKilledAtItsStartIsReplaced(t *testing.T) {
	t.Parallel()
	output, err := newClient(t, `exec "$@" 7>kill-supervisor`, FreezerSignal, "", "ls; echo finished").Output()
	require.NoError(t, err)
	require.Equal(t, "finished\n", string(output))
}

// A start has overwritten the descriptor after the helper's socket, if another goroutine had just closed lower ones.
func TestSupervisorInheritsEveryDescriptor(t *testing.T) {
	openDescriptors := func(count, flags int) (descriptors []int) {
		for range count {
			if descriptor, err := unix.Open(os.DevNull, flags, 0); err == nil {
				descriptors = append(descriptors, descriptor)
			}
		}
		return descriptors
	}
	closeDescriptors := func(descriptors []int) {
		for _, descriptor := range descriptors {
			unix.Close(descriptor)
		}
	}
	var unused, inherited []int
	for range 30 {
		unused, inherited = append(unused, openDescriptors(1, unix.O_CLOEXEC)...), append(inherited, openDescriptors(1, 0)...)
	}
	closeDescriptors(unused)
	defer closeDescriptors(inherited)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for t.Context().Err() == nil {
			closeDescriptors(openDescriptors(20, unix.O_CLOEXEC))
		}
	}()
	for range 50 {
		process, socket, err := kernel.StartHelper(supervisor.ProcessName, nil)
		require.NoError(t, err)
		missing := slices.DeleteFunc(slices.Clone(inherited), func(descriptor int) bool {
			target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", process.Process.Pid, descriptor))
			return target == os.DevNull
		})
		_, _, _ = process.Process.Kill(), process.Wait(), socket.Connection.Close()
		require.Empty(t, missing)
	}
}
