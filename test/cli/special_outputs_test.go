package cli_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestOutputFlagReplacesOnlyRegularFiles(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.BorrowCluster(t), t.TempDir()
	cluster.RunProgram("def main():\n    return write_artifact('content')\n")
	regularPath, linkPath, fifoPath := filepath.Join(directory, "regular"), filepath.Join(directory, "link"), filepath.Join(directory, "fifo")
	require.NoError(t, os.WriteFile(regularPath, []byte("old"), 0o644))
	require.NoError(t, os.Symlink(regularPath, linkPath))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o644))
	download := []string{"artifact", "get", fmt.Sprintf("%x", sha256.Sum256([]byte("content")))}
	for _, command := range [][]string{download, {"profile", "node-0", "--kind", "goroutine"}} {
		for path, expectedType := range map[string]os.FileMode{linkPath: os.ModeSymlink, fifoPath: os.ModeNamedPipe} {
			result := cluster.RunAllstop(append(command, "--output", path)...)
			require.Equal(t, 2, result.ExitCode, command)
			require.Contains(t, result.Stderr, "expected a regular file")
			info, err := os.Lstat(path)
			require.NoError(t, err)
			require.Equal(t, expectedType, info.Mode().Type())
		}
	}
	require.Equal(t, "old", harness.ReadFile(t, regularPath))
	cluster.RunAllstop(append(download, "--output", regularPath)...).RequireSuccess(t)
	require.Equal(t, "content", harness.ReadFile(t, regularPath))
}
