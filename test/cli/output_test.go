//go:build linux

package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// busyProgram warns, has a thread fail, and then has more commands than three nodes with one slot each can run.
const busyProgram = `
def run_script(script, check = True):
    run_command(["sh", "-c", script], check = check)

def link(unit):
    join_thread(unit)

def main():
    run_script(r"printf 'a.c:1:2: \033[35mwarning\033[m\033[2J\n    | ^\n' >&2; echo value$((1))")
    run_script("echo probe$((1)) >&2", check = False)
    join_thread(spawn_thread(link, spawn_thread(run_script, "echo b.c:$((3)):4: error >&2; exit 1", name = "b.c")), check = False)
    for index in range(4):
        spawn_thread(run_script, "sleep 3600", name = "slow\x1b-%d" % index)
`

func TestDiagnosticsAndCommandsAppearWhileTheBuildRuns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--slots", "1")
	command := cluster.NewCommand("run", harness.WriteProgram(t, busyProgram))
	_, screen := startInTerminal(t, command)
	screen.expectText(t, "\na.c:1:2: warning\\x1b[2J\r\n    | ^\r\n")
	screen.expectText(t, "FAILED: thread ")
	screen.expectText(t, "\nb.c:3:4: error\r\n")
	screen.expectText(t, "3 commands running, 1 waiting for a slot")
	screen.expectText(t, `slow\x1b-`)
	screen.expectText(t, ": sh -c sleep 3600\r\n")
	screen.expectText(t, ": waiting for a slot")

	cluster.RunAllstop("pause", "b-1").RequireSuccess(t)
	harness.WaitUntil(t, "the stop is complete", func() bool {
		cluster.RunAllstop("refresh", "b-1").RequireSuccess(t)
		return cluster.InspectBuild("b-1").Complete
	})
	snapshot := cluster.RunAllstop("inspect", "b-1", "--json").RequireSuccess(t)
	require.Equal(t, 4, strings.Count(snapshot, `"activity":"command"`), snapshot)
	require.Equal(t, 1, strings.Count(snapshot, `"waits_for_slot":true`), snapshot)
	stacks := cluster.RunAllstop("inspect", "b-1", "stacks", "activity=command").RequireSuccess(t)
	requireInOrder(t, stacks, "3 threads", "1 thread", "command waiting for a slot")
	cluster.RunAllstop("resume", "b-1").RequireSuccess(t)

	// The next coordinator sends the whole trace again.
	coordinator := regexp.MustCompile(`"coordinator":"(.*?)"`).FindStringSubmatch(cluster.RunAllstop("ps", "--json").RequireSuccess(t))
	cluster.KillMember(coordinator[1])
	cluster.RunAllstop("pause", "b-1").RequireSuccess(t)
	cluster.RunAllstop("kill", "b-1").RequireSuccess(t)
	screen.expectText(t, "b-1: cancelled after")
	screen.expectText(t, ", 6 commands\r\n")
	require.Equal(t, 1, waitForExitCode(command))
	log := cluster.RunAllstop("wait", "b-1").Stderr
	require.NotContains(t, log, "\x1b")
	for _, output := range []string{screen.String(), log} {
		require.Equal(t, 1, strings.Count(output, "\na.c:1:2: warning"), output)
		require.Equal(t, 1, strings.Count(output, "FAILED"), output)
		require.NotRegexp(t, "value1|probe1", output)
	}
}

func TestKeepGoingReportsFailuresAfterThatOfMain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	program := harness.WriteProgram(t, `
def fail_later(main_thread):
    join_thread(main_thread, check = False)
    sleep_ms(get_param("delay_ms", 1000))
    fail("second problem")

def serve():
    receive_message()

def main():
    spawn_thread(serve)
    spawn_thread(fail_later, get_current_thread())
    fail("first problem")
`)
	result := cluster.RunAllstop("run", program, "--keep-going", "--json")
	require.Equal(t, 1, result.ExitCode)
	requireInOrder(t, result.Stdout, `"error":"thread 1 (main)`, "first problem", "1 other thread failed", "second problem")

	result = cluster.RunAllstop("run", program, "--param", "delay_ms=3600000")
	requireFailure(t, result, 1, "first problem")
	require.NotContains(t, result.Stderr, "second problem")
}

func TestRetriedThreadsAreFlakyOnlyIfTheySucceed(t *testing.T) {
	t.Parallel()
	result := harness.RunAllstop(t, "run", "--nodes", "3", harness.WriteProgram(t, `
def fail_on_odd_time(index):
    time_ms = get_time_ms()
    sleep_ms(1)
    if (time_ms + index) % 2:
        fail("odd time", index, time_ms)

def fail_always():
    fail("broken")

def main():
    join_thread(spawn_thread(fail_always, retries = 20), check = False)
    for index in range(40):
        spawn_thread(fail_on_odd_time, index, retries = 1000)
`))
	result.RequireSuccess(t)
	retryCounts := map[string]int{}
	for _, match := range regexp.MustCompile(`RETRYING: (thread \d+ \(fail_on_odd_time\))`).FindAllStringSubmatch(result.Stderr, -1) {
		retryCounts[match[1]]++
	}
	require.NotEmpty(t, retryCounts)
	for thread, count := range retryCounts {
		require.Contains(t, result.Stderr, fmt.Sprintf("FLAKY: %s succeeded after %d failed attempt", thread, count))
	}
	require.Equal(t, len(retryCounts), strings.Count(result.Stderr, "FLAKY"))
	requireInOrder(t, result.Stderr, "after attempt 5: fail: broken", "further repetitions", "FAILED: ")
	require.Equal(t, 6, strings.Count(result.Stderr, "fail: broken"))
}

func TestCriticalPathFollowsJoinsMessagesAndSpawns(t *testing.T) {
	t.Parallel()
	result := harness.RunAllstop(t, "run", "--nodes", "3", harness.WriteProgram(t, `
def generate(compiler):
    run_command(["sleep", "1"])
    send_message(compiler, None)

def compile_unit():
    receive_message()
    run_command(["true"])

def run_true():
    run_command(["true"])

def main():
    unrelated = spawn_thread(run_true, name = "unrelated")
    compiler = spawn_thread(compile_unit)
    spawn_thread(generate, compiler)
    join_thread(compiler)
    cancel_thread(unrelated)
    join_thread(spawn_thread(run_true, name = "link"))
`))
	result.RequireSuccess(t)
	require.Regexp(t, `critical path: \S+ in 3 commands.*\n.* generate on \S+ sleep 1\n.* compile_unit on .*\n.* link on .*\nb-1: succeeded`, result.Stderr)
}

func TestNinjaOutput(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), harness.CreateSearchableDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte(`
rule run
  command = $script
  description = $out
build unit: run
  script = sleep 2; echo a.c:1:2: warning >&2; touch unit
build alias: phony unit
build app: run alias
  script = touch app
build broken: run
  script = exit 1
build slow: run
  script = sleep 2; touch slow
`), 0o644))
	runNinja := func(arguments ...string) harness.Result {
		return cluster.RunAllstop(append([]string{"ninja", "-C", directory, "--remote", "*"}, arguments...)...)
	}
	result := runNinja("app")
	require.Regexp(t, `critical path: \S+ in 2 commands.*\n.* unit on node-\d\n.* app on node-\d\nb-1: succeeded .* 2 edges on the pool`, result.Stderr)
	require.Equal(t, 1, strings.Count(result.Stdout+result.Stderr, "a.c:1:2: warning"), result)

	require.NoError(t, os.Remove(filepath.Join(directory, "unit")))
	runNinja("--detach", "unit").RequireSuccess(t)
	requireInOrder(t, "\n"+cluster.RunAllstop("wait", "b-2").Stderr, "\na.c:1:2: warning\n", "1 command, 1 cache hit\n")

	result = runNinja("-k", "0", "broken", "slow")
	require.Equal(t, 1, strings.Count(result.Stdout+result.Stderr, "FAILED"), result)
}

func TestEachWarningAppearsOnceWhileTraceSegmentsAreSaved(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	// The warnings fill a segment every second.
	result := cluster.RunAllstop("run", harness.WriteProgram(t, `
def write_warning(index):
    run_command(["sh", "-c", "printf 'warning %d\\n%%30000s\\n' end >&2" % index])

def do_nothing():
    pass

def main():
    for index in range(150):
        spawn_thread(write_warning, index)
        for _ in range(10):
            join_thread(spawn_thread(do_nothing))
            sleep_ms(2)
`))
	require.Zero(t, result.ExitCode)
	for _, log := range []string{result.Stderr, cluster.RunAllstop("wait", "b-1").Stderr} {
		for index := range 150 {
			require.Equal(t, 1, strings.Count(log, fmt.Sprintf("\nwarning %d\n", index)), index)
		}
	}
}
