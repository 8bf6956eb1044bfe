package stops_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/e2e"
	"allstop/test/harness"
)

// A FIFO in the place of the build's pin log stands in for a stalled disk.
func TestThreadOnStalledDiskIsUnconfirmedUntilItsWriteEnds(t *testing.T) {
	cluster := harness.StartCluster(t, 6)
	s := e2e.LaunchProgram(t, cluster, `
def write():
    write_artifact("content")
def main():
    threads = [spawn_thread(write) for _ in range(6)]  # break
    sleep_ms(500)
    breakpoint()
    return len([join_thread(thread, check = False) for thread in threads])
`, nil)
	stopped := s.RequireStop()
	var paths []string
	for _, member := range cluster.ListMembers() {
		// The replicas of the workspace have the file already.
		path := filepath.Join(member.DataDirectory, "artifacts", "pins", "1")
		if member.Role == "node" && syscall.Mkfifo(path, 0o600) == nil {
			paths = append(paths, path)
		}
	}
	require.NotEmpty(t, paths)
	s.ResumeBuild(stopped.ThreadId)
	require.False(t, s.RequireStop().Complete)

	for _, path := range paths {
		reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		defer reader.Close()
	}
	require.NotEqualValues(t, 1, s.RequireCompleteSnapshot(cluster).Revision)
}
