//go:build linux

package native_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// The edge fails before it reads its files, unless the argument of rerun.sh sets a variable.
func TestExportRunsWithFilesThatTheCommandHadNotRead(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "unshare")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	source := writeFiles(t, map[string]string{
		"declared.txt": "original\n", "data/undeclared.txt": "undeclared\n",
		"check":       "#!/bin/sh\ntest -n \"$CONTINUES\" && cat declared.txt data/undeclared.txt && echo changed >data/undeclared.txt\n",
		"build.ninja": "rule check\n  command = ./check\nbuild result: check declared.txt\n",
	})
	require.NoError(t, os.Chmod(filepath.Join(source, "check"), 0o755))
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", source, "--json", "--remote", "check").Stdout).Build
	require.NoError(t, os.WriteFile(filepath.Join(source, "declared.txt"), []byte("edited\n"), 0o644))
	directory := filepath.Join(t.TempDir(), "export, 1:1")
	cluster.RunAllstop("export", build, "result", "--output-directory", directory).RequireSuccess(t)
	require.Equal(t, "original\n", harness.ReadFile(t, filepath.Join(directory, "inputs", source, "declared.txt")))
	t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwx", directory).Run() }) // The overlay leaves a directory without permissions.
	for range 2 {
		result := harness.RunCommand(t, exec.Command(filepath.Join(directory, "rerun.sh"), "env", "CONTINUES=1"))
		if strings.HasPrefix(result.Stderr, "mount:") {
			t.Skip("the file system of the export cannot be an overlay's upper layer: ", result.Stderr)
		}
		require.Equal(t, "original\nundeclared\n", result.RequireSuccess(t))
	}
	require.Equal(t, "undeclared\n", harness.ReadFile(t, filepath.Join(source, "data/undeclared.txt")))
}
