//go:build linux

package suites_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// runWithAndWithoutPool passes scenario a function that returns the command `allstop test` for a project directory.
func runWithAndWithoutPool(t *testing.T, scenario func(*testing.T, *comparison, func(directory string) *exec.Cmd)) {
	t.Parallel()
	t.Run("with a pool", func(t *testing.T) {
		c := newComparison(t)
		scenario(t, c, func(directory string) *exec.Cmd { return c.newTestCommand(directory) })
	})
	t.Run("without a pool", func(t *testing.T) {
		c := newComparison(t)
		scenario(t, c, c.newLocalTestCommand)
	})
}

func (c *comparison) newLocalTestCommand(directory string) *exec.Cmd {
	return c.newCommand(directory, harness.GetBinary(), "test", "-C", "build", "--json")
}

func TestInterruptedTestRunsItsCleanup(t *testing.T) {
	t.Parallel()
	const loop = "; touch ready; while :; do sleep 0.1; done"
	for _, test := range []scriptTest{
		// This cleanup takes longer than the grace period of 5 s.
		{name: "slow", script: `trap 'sleep 6; touch cleaned; exit' INT TERM` + loop},
		{name: "child", script: `echo "trap 'kill -9 $$; sleep 0.2; touch cleaned; exit' INT TERM` + loop + `" >child; sh child`},
	} {
		test.properties = "FIXTURES_SETUP f"
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
			t.Run(test.name+"/"+signal.String(), func(t *testing.T) {
				runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
					directory := c.createCMakeProject("", "", test)
					command := newCommand(directory)
					require.NoError(t, command.Start())
					harness.WaitUntil(t, "the test runs", func() bool { _, err := os.Stat(directory + "/data/ready"); return err == nil })
					require.NoError(t, command.Process.Signal(signal))
					require.ErrorContains(t, command.Wait(), "exit status 130")
					require.FileExists(t, directory+"/data/cleaned")
				})
			})
		}
	}
}

func TestTimedOutMesonTestGetsSIGTERMAndRunsItsCleanup(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		// A test that names a variable of the user runs on the client.
		c.variables = append(c.variables, "MARKER_NAME=cleaned")
		directory := c.createProject(map[string]string{"meson.build": `project('p')
test('cleanup', find_program('sh'), args: ['-c', 'trap "touch $MARKER_NAME; exit 0" TERM; while :; do sleep 0.1; done'], timeout: 10)
test('ignoring', find_program('sh'), args: ['-c', 'trap "" TERM; echo $MARKER_NAME; sleep 1000'], timeout: 1)
`}, "meson setup build")
		result := harness.RunCommand(t, newCommand(directory))
		require.Equal(t, map[string]string{"cleanup": "failed", "ignoring": "failed"}, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
		require.FileExists(t, directory+"/build/cleaned", result.Stderr)
	})
}
