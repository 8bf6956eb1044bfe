//go:build linux

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEveryKindOfBuildTakesAPriorityAndShares(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "ctest")
	pool, address := startManualPool(t)
	for _, name := range []string{"ci", "alice"} {
		pool.issueCredentials("user", name, "--controllers", address, "--group", "team").RequireSuccess(t)
	}
	directory := harness.CreateSearchableDirectory(t)
	for name, content := range map[string]string{
		"bazel":                     "#!/bin/sh\necho \"$1\"\n",
		"ninja/a.c":                 "int a;\n",
		"ninja/build.ninja":         "rule cc\n  command = cc -c $in -o $out\nbuild a.o: cc a.c\n",
		"tests/CTestTestfile.cmake": "add_test(passes true)\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o755))
	}
	flags := []string{"--config", pool.getPath("ci"), "--priority=low", "--share", "@team", "--share", "@taem"}
	for index, arguments := range [][]string{{"ninja", "-C", "ninja", "--json"}, {"test", "-C", "tests"}, {"bazel", "build"}} {
		command := harness.NewCommand(harness.NewContext(t), append(append([]string{arguments[0]}, flags...), arguments[1:]...)...)
		command.Dir = directory
		command.Env = append(command.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "XDG_CACHE_HOME="+filepath.Join(directory, "cache"))
		result := harness.RunCommand(t, command)
		result.RequireSuccess(t)
		require.Contains(t, result.Stderr, "never seen @taem.", arguments[0])
		builds := harness.DecodeJSON[struct {
			Builds []struct{ Build, Priority string }
		}](t, pool.runAs("alice", "ps", "--json").RequireSuccess(t)).Builds
		require.Len(t, builds, index+1)
		require.Equal(t, "low", builds[index].Priority)
		pool.runAs("alice", "logs", builds[index].Build).RequireSuccess(t)
	}

	command := harness.NewCommand(harness.NewContext(t), "run", harness.WriteProgram(t, idleProgram), "--config", pool.getPath("ci"))
	command.Env = append(command.Environ(), "ALLSTOP_PRIORITY=high")
	requireFailure(t, harness.RunCommand(t, command), 2, `ALLSTOP_PRIORITY: the priority is "high", expected low or normal`)
}
