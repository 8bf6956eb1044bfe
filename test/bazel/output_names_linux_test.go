package bazel_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// namesRule writes a directory and a link, which a second action describes.
const namesRule = `
def _names(ctx):
    directory, link, listing = ctx.actions.declare_directory("names/pages"), ctx.actions.declare_symlink("names/link"), ctx.actions.declare_file("names/listing")
    ctx.actions.run_shell(outputs = [directory, link], use_default_shell_env = True, arguments = [directory.dirname],
                          command = "cd $1; mkdir -p pages/été; for name in 日本 中国 café été/naïve; do echo $name >pages/$name; done; ln -s café pages/liée; ln -s pages/日本 link")
    ctx.actions.run_shell(outputs = [listing], inputs = [directory, link], use_default_shell_env = True, arguments = [directory.dirname],
                          command = "cd $1; { find -L pages -type f | sort; readlink link; } >listing")
    return DefaultInfo(files = depset([directory, link, listing]))
names = rule(_names)
`

func TestOutputDirectoryKeepsNamesOutsideASCII(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bazel-7")
	w := createWorkspace(t, harness.BorrowCluster(t))
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "names.bzl"), []byte(namesRule), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "BUILD"), []byte("load(':names.bzl', 'names')\nnames(name = 'names')\n"), 0o644))
	takeOutputs := func(result harness.Result) string {
		result.RequireSuccess(t)
		command := exec.Command("sh", "-ec", "find -L . -type f | sort | xargs grep -a ''; readlink link")
		command.Dir = filepath.Join(w.directory, "bazel-bin", "names")
		defer func() { w.runLocally("clean").RequireSuccess(t) }()
		return harness.RunCommand(t, command).RequireSuccess(t)
	}
	expected := takeOutputs(w.runLocally("build", "//:names"))
	require.Contains(t, expected, "./pages/中国:中国\n")
	require.Equal(t, expected, takeOutputs(harness.RunCommand(t, w.newCommand("build", "//:names"))))
}
