//go:build linux

package outages_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The output of eight edges moves the start of the log from the build's record to segments on the nodes.
func TestLostPartOfTheLogHidesNeitherTheResultNorTheOtherLines(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, poolNodeCount))
	manifest := "rule run\n  command = $script\nbuild local: run\n  script = ../local.sh\nbuild last: run local\n  script = echo last line; touch last\n"
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		manifest += "build " + name + ": run\n  script = seq 10000; touch " + name + "\n"
	}
	p := newProject(t, localScripts)
	p.writeFile("out/build.ninja", manifest)
	client := startProcess(t, pool.Client, "ninja", "-C", p.getPath("out"), "-j", "10")
	build := client.waitForOutput(`(b-\d+): started`)
	harness.WaitUntil(t, "the log has the output of all eight edges", func() bool {
		return strings.Count(pool.Client.RunAllstop("logs", build).RequireSuccess(t), "10000") == 8
	})
	replaceNodes(pool, pool.ListRunningNodes())
	client.waitForOutput(lossNotice)
	p.writeFile("open", "")
	client.requireExit(0)

	result := pool.Client.RunAllstop("wait", build)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, build+": succeeded")
	require.Regexp(t, "part 1 of the build's log: .*lost", result.Stderr)

	result = pool.Client.RunAllstop("logs", build)
	require.NotZero(t, result.ExitCode)
	require.Regexp(t, "part 1 of the build's log: .*lost", result.Stderr)
	require.Contains(t, result.Stdout, "last line")
}
