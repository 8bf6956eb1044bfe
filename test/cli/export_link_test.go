//go:build linux

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFailedExportKeepsADanglingLink(t *testing.T) {
	cluster := harness.BorrowCluster(t)
	build := cluster.RunProgram("def main(): pass").Build
	directory := t.TempDir()
	linkPath, newPath := filepath.Join(directory, "link"), filepath.Join(directory, "new")
	require.NoError(t, os.Symlink("absent", linkPath))

	result := cluster.RunAllstop("export", build, "1", "-o", linkPath)
	require.Equal(t, 2, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, linkPath)
	target, err := os.Readlink(linkPath)
	require.NoError(t, err)
	require.Equal(t, "absent", target)

	require.NotZero(t, cluster.RunAllstop("export", build, "1", "-o", newPath).ExitCode)
	require.NoDirExists(t, newPath)
}
