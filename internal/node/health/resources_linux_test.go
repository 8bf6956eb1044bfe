package health

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryShortageDisregardsPageCacheAndDoesNotFlap(t *testing.T) {
	cgroup := memoryCgroup{t.TempDir(), "memory.max", "memory.current", [2]string{"active_file", "inactive_file"}}
	for _, test := range []struct {
		cacheSize         int
		wasShort, isShort bool
	}{{500, false, false}, {30, false, true}, {70, false, false}, {70, true, true}, {120, true, false}} {
		for name, content := range map[string]string{
			"memory.max": "1000\n", "memory.current": "1000\n",
			"memory.stat": fmt.Sprintf("anon 1\ninactive_file %d\nactive_file 10\n", test.cacheSize-10),
		} {
			require.NoError(t, os.WriteFile(filepath.Join(cgroup.directory, name), []byte(content), 0o600))
		}
		require.Equal(t, test.isShort, cgroup.measureLevel().isShort(maxMemoryReserve, test.wasShort), "%+v", test)
	}
	machine := measureMemory()[0]
	require.Positive(t, machine.free)
	require.Greater(t, machine.capacity, machine.free)
}

func TestMissingDataDirectoryIsDiskShortage(t *testing.T) {
	require.Contains(t, findDiskShortage(filepath.Join(t.TempDir(), "missing"), false), "no such file or directory")
}
