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

func TestExportRepeatsTheFilesThatATestHasSeen(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "unshare", "ctest")
	cluster := harness.BorrowCluster(t)
	source := writeFiles(t, map[string]string{
		"data/400": "", "data/600": "", "data/666": "",
		"check":               "ls -d result data/state 2>/dev/null\nstat -c '%n %a %Y' data data/400 data/600 data/666 link\ntouch result; mkdir data/state\nexit 1\n",
		"CTestTestfile.cmake": "add_test(unit sh check)\n",
	})
	runScript(t, source, "ln -s data link; cd data; for mode in *; do chmod $mode $mode; done; chmod 750 .; touch -h -d @1000000000 . * ../link")
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("test", "-C", source, "--json").Stdout).Build
	require.FileExists(t, filepath.Join(source, "result"))
	directory := t.TempDir()
	cluster.RunAllstop("export", build, "unit", "--output-directory", directory).RequireSuccess(t)
	t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwx", directory).Run() }) // The overlay leaves a directory without permissions.
	const expected = "data 750 1000000000\ndata/400 400 1000000000\ndata/600 600 1000000000\ndata/666 666 1000000000\nlink 777 1000000000\n"
	for range 2 {
		result := harness.RunCommand(t, exec.Command(filepath.Join(directory, "rerun.sh")))
		require.Equal(t, expected, result.Stdout, result.Stderr)
	}
	require.FileExists(t, filepath.Join(source, "result"))
}
