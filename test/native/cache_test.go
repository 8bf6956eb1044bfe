//go:build linux

package native_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEdgeThatStoppedAtBreakpointBypassesCache(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	directory := writeFiles(t, map[string]string{"a.c": "int value;\n", "build.ninja": "rule cc\n  command = cc -c $in -o $out\nbuild a.o: cc a.c\n"})
	for _, session := range []struct{ input, expected string }{
		{"run\n", `"cached": 0`}, {"run\n", `"cached": 1`}, {"break build.ninja:3\nrun\ncontinue\n", `"cached": 0`},
	} {
		command := cluster.NewCommand("debug", filepath.Join(directory, "build.ninja"))
		command.Stdin = strings.NewReader(session.input)
		require.Contains(t, harness.RunCommand(t, command).RequireSuccess(t), session.expected, session.input)
		require.NoError(t, os.Remove(filepath.Join(directory, "a.o")))
	}
}
