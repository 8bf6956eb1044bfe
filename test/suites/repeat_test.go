//go:build linux

package suites_test

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func getRunCounts(s summary) map[string]int {
	counts := map[string]int{}
	for _, test := range s.Result.Tests {
		counts[test.Name] = test.RunCount
	}
	return counts
}

func TestRepeatedTestsHaveTheOutcomesAndRunCountsOfCTest(t *testing.T) {
	// Without HOME a test runs on the client, where its runs share their files.
	const tests = `
script(passes true)
script(fails false)
script(skips "exit 42" SKIP_RETURN_CODE 42)
script(disabled false DISABLED ON)
script(expected_failure false WILL_FAIL ON)
script(locked true RESOURCE_LOCK device)
script(serial true RUN_SERIAL ON)
script(setup "echo >>setup_runs" FIXTURES_SETUP database)
script(query "test $(wc -l <setup_runs) = 5" FIXTURES_REQUIRED database)
script(third_run_fails "mkdir lock && sleep 0.05 && echo >>runs && rmdir lock && test $(wc -l <runs) != 3" ENVIRONMENT_MODIFICATION HOME=unset:)`
	forEachMode(t, func(t *testing.T, runTests func(...string) harness.Result) {
		reference, directory := configureCMake(t, tests), configureCMake(t, tests)
		expected := readReference(t, reference, `Test +#\d+: (\S+) \.+[ *]*(\D+?) +[\d.]+ sec`,
			map[string]string{"Passed": "passed", "Skipped": "skipped", "Not Run (Disabled)": "skipped"}, "ctest", "--repeat", "until-fail:5")
		result := runTests("-C", directory, "--repeat", "until-fail:5")
		require.Equal(t, 1, result.ExitCode, result.Stderr)
		actual := harness.DecodeJSON[summary](t, result.Stdout)
		require.Equal(t, expected, actual.getStatuses(), result.Stderr)
		require.Equal(t, map[string]int{
			"passes": 5, "fails": 1, "skips": 1, "disabled": 0, "expected_failure": 5, "locked": 5, "serial": 5, "setup": 5, "query": 5, "third_run_fails": 3,
		}, getRunCounts(actual))
		require.Equal(t, harness.ReadFile(t, reference+"/runs"), harness.ReadFile(t, directory+"/runs"))
	})
}

func TestConcurrentRunsHavePrivateFilesAndOneIsInstalled(t *testing.T) {
	t.Parallel()
	directory := configureCMake(t, `
script(writer "mkdir scratch && echo run >>scratch/log && sleep 0.1")
script(reader "grep -q run scratch/log" DEPENDS writer)`)
	result := harness.BorrowCluster(t).RunAllstop("test", "-C", directory, "--json", "--repeat", "until-fail:40")
	require.Equal(t, map[string]int{"writer": 40, "reader": 40}, getRunCounts(harness.DecodeJSON[summary](t, result.RequireSuccess(t))))
	require.Contains(t, result.Stderr, "writer (40 runs)")
	require.Equal(t, "run\n", harness.ReadFile(t, directory+"/scratch/log"))
}

// rareFailure fails in one of about 32 runs.
const rareFailure = `script(rare "if test $(od -An -N1 -tu1 /dev/urandom) -lt 8\n then echo $COLOR >evidence && echo unlucky && exit 7\n fi")`

func TestFirstFailureOnANodeStandsAndEndsTheRepetition(t *testing.T) {
	t.Parallel()
	directory, cluster := configureCMake(t, rareFailure), harness.BorrowCluster(t)
	result := cluster.RunAllstop("test", "-C", directory, "--json", "--explain", "--env", "COLOR=blue", "--repeat", "until-fail:1000000")
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	test := harness.DecodeJSON[summary](t, result.Stdout).Result.Tests[0]
	require.NotEmpty(t, test.Node, result.Stderr)
	require.NotContains(t, result.Stderr, "runs on this machine")
	require.Contains(t, result.Stderr, "unlucky")
	require.Equal(t, "blue\n", harness.ReadFile(t, directory+"/evidence"))
	build := harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build
	require.Equal(t, "blue\n", cluster.RunAllstop("shell", build, "rare", "--", "cat", "evidence").RequireSuccess(t))
}

func TestRunsAreConcurrentAcrossNodes(t *testing.T) {
	t.Parallel()
	directory, cluster := configureCMake(t, `script(waits "sleep 1000")`), harness.StartCluster(t, 3, "--slots", "2")
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("test", "-C", directory, "--detach", "--repeat", "until-fail:100").RequireSuccess(t)).Build
	defer cluster.RunAllstop("kill", build)
	harness.WaitUntil(t, "six runs have a process", func() bool {
		snapshot := cluster.PauseBuild(build)
		defer cluster.RunAllstop("resume", build)
		nodes := map[string]bool{}
		for _, thread := range snapshot.Threads {
			nodes[thread.Node] = true
		}
		return len(nodes) == 3 && strings.Count(cluster.RunAllstop("inspect", build, "processes").Stdout, " sleep 1000\n") >= 6
	})
}

func TestRepeatedFailureStopsBothDebuggers(t *testing.T) {
	t.Parallel()
	directory, cluster := configureCMake(t, rareFailure+"\nscript(omitted false)"), harness.BorrowCluster(t)
	result := runOnPool(t, cluster, directory, "run\nprint result.exit_code\ncontinue\n", "debug", directory, "-E", "omitted", "--env", "COLOR=green", "--repeat", "until-fail:1000000")
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	harness.RequireInOrder(t, result.Stdout, "unlucky", "7\n")
	require.Equal(t, "green\n", harness.ReadFile(t, directory+"/evidence"))

	require.NoError(t, os.Remove(directory+"/evidence"))
	ctx, adapter := harness.NewContext(t), cluster.StartAdapter()
	arguments := dapclient.Object{"program": directory, "tests": "rare", "repeat": "until-fail:1000000", "env": dapclient.Object{"COLOR": "grey"}}
	require.NoError(t, adapter.BeginSession(ctx, "launch", arguments, func() error { return nil }))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.Equal(t, "exception", stop.Reason)
	require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
	build, err := adapter.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "failed", build.State)
	require.Equal(t, "grey\n", harness.ReadFile(t, directory+"/evidence"))
}

func TestInvalidRepetitionIsRefused(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"test --repeat 5": "expected until-fail:N", "test --repeat until-fail:0": "expected until-fail:N", "test --repeat until-pass:3": "expected until-fail:N",
		"test --repeat until-fail:3 --retries 1":   "excludes --retries",
		"debug build.ninja --repeat until-fail:3":  "need a build directory",
		"debug --attach b-1 --repeat until-fail:3": "exclude --attach",
	} {
		result := harness.RunAllstop(t, strings.Fields(arguments)...)
		require.Equal(t, 2, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, expected)
	}
}

func TestRunsThatShareTheNetworkOfANodeAreSequential(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	directory := configureCMake(t, `script(binds "perl ../bind.pl")`)
	script := `use IO::Socket::INET; my $server = IO::Socket::INET->new(LocalAddr => "` + listener.Addr().String() + `", Listen => 1) or die $!; select(undef, undef, undef, 0.2);`
	require.NoError(t, os.WriteFile(directory+"/../bind.pl", []byte(script), 0o644))
	result := harness.BorrowCluster(t).RunAllstop("test", "-C", directory, "--json", "--label", "os=linux", "--repeat", "until-fail:6")
	actual := harness.DecodeJSON[summary](t, result.RequireSuccess(t))
	require.Equal(t, map[string]int{"binds": 6}, getRunCounts(actual))
	require.NotEmpty(t, actual.Result.Tests[0].Node, result.Stderr)
}
