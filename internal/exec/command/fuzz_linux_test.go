package command

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
)

// A command chooses its own name, which precedes the state in /proc/PID/stat.
func FuzzProcessNameCannotFakeAStop(f *testing.F) {
	directory := f.TempDir() + "/"
	f.Add("a) T 1 (b")
	f.Fuzz(func(t *testing.T, name string) {
		require.NoError(t, os.WriteFile(directory+"stat", []byte("7 ("+name+") R 1 7 7\n"), 0o600))
		state, err := kernel.ReadThreadState(directory)
		require.NoError(t, err)
		require.Equal(t, kernel.StateRunning, state)
	})
}
