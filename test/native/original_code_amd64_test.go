//go:build linux

package native_test

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// hasOriginalCode reports whether the executable mappings of the program of a process equal its file, and so have no trap.
func hasOriginalCode(t *testing.T, pidText string) bool {
	pid, err := strconv.Atoi(pidText)
	require.NoError(t, err)
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	mappings, err := process.ProcMaps()
	require.NoError(t, err)
	program, err := os.ReadFile(fmt.Sprintf("/proc/%d/exe", pid))
	require.NoError(t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	require.NoError(t, err)
	defer memory.Close()
	for _, mapping := range mappings {
		if mapping.Perms.Execute && mapping.Inode == mappings[0].Inode {
			code := make([]byte, min(int64(mapping.EndAddr-mapping.StartAddr), int64(len(program))-mapping.Offset))
			_, err := memory.ReadAt(code, int64(mapping.StartAddr))
			require.NoError(t, err)
			return bytes.HasPrefix(program[mapping.Offset:], code)
		}
	}
	require.FailNow(t, "the program has no executable mapping")
	return false
}
