//go:build linux

// Package native_test follows threads into their native commands, through each client and on running clusters.
// test/isolation repeats the part that depends on the agent's privileges for each kind of agent.
package native_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// pauseAtReport leaves build stopped once a report of inspect contains each of expectedTexts, and returns the report.
func pauseAtReport(t testing.TB, cluster *harness.Cluster, build, reportName string, expectedTexts ...string) (report string) {
	harness.WaitUntil(t, fmt.Sprintf("the report %s contains %q", reportName, expectedTexts), func() bool {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		// No refresh admits a late node that has spawned on a new shard, so a stop that stays incomplete is repeated.
		for deadline := time.Now().Add(10 * time.Second); !cluster.InspectBuild(build).Complete; cluster.RunAllstop("refresh", build).RequireSuccess(t) {
			if time.Now().After(deadline) {
				t.Log(cluster.RunAllstop("inspect", build, "summary").Stdout)
				cluster.RunAllstop("resume", build).RequireSuccess(t)
				return false
			}
		}
		report = cluster.RunAllstop("inspect", build, reportName).RequireSuccess(t)
		for _, text := range expectedTexts {
			if !strings.Contains(report, text) {
				t.Logf("the report lacks %q: %.300q", text, regexp.MustCompile(`(?m)^\S.*`).FindAllString(report, 6))
				cluster.RunAllstop("resume", build).RequireSuccess(t)
				return false
			}
		}
		return true
	})
	return report
}

// pauseDeadlock returns a stopped build of examples/deadlock in which caseCount commands have reached their last wait.
func pauseDeadlock(t testing.TB, cluster *harness.Cluster, caseCount int) (build, report string) {
	harness.SkipWithoutPrograms(t, "cc")
	output := cluster.RunAllstop("run", harness.GetRepositoryPath("examples", "deadlock", "build.star"), "--detach",
		"--param", "seconds=3600", "--param", fmt.Sprint("cases=", caseCount)).RequireSuccess(t)
	build = harness.DecodeJSON[dapclient.Build](t, output).Build
	return build, pauseAtReport(t, cluster, build, "native", fmt.Sprint(caseCount-1, " native threads of ledger_test"), "transfer at ledger_test.c:18", "main at ledger_test.c:39")
}

func runDebugger(t *testing.T, cluster *harness.Cluster, build, input string) string {
	command := cluster.NewCommand("debug", "--attach", build)
	command.Stdin = strings.NewReader(input)
	result := harness.RunCommand(t, command)
	return result.Stdout + result.Stderr
}

func TestDeadlockAmong300Commands(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gdb")
	cluster := harness.StartCluster(t, 4, "--controllers", "1", "--slots", "100")
	build, report := pauseDeadlock(t, cluster, 300)
	require.Regexp(t, `(?s)^299 native threads of ledger_test: .* and 295 more\n.*main at ledger_test.c:40\n`, report)
	require.Regexp(t, `\n1 native thread of ledger_test: \d+ \(case-217\)\n(    .*\n)*    transfer at ledger_test.c:18\n(    .*\n)*    run_command\n    run_case at build.star:7\n`, report)
	require.Equal(t, report, cluster.RunAllstop("inspect", build, "native").RequireSuccess(t))
	thread := e2e.FindThread(t, cluster.InspectBuild(build), "case-217").ID
	threadText := fmt.Sprint(thread)

	t.Run("inspect", func(t *testing.T) {
		processes := cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t)
		require.Equal(t, 301, strings.Count(processes, "\n"))
		require.Regexp(t, `\(case-217\) +node-\d +100 +\d+ +\d+\.\d\ds +\d+\.\d\ds +\d+\.\d MiB +./ledger_test 217 3600\n`, processes)
		require.Equal(t, processes, cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t))
		require.Contains(t, cluster.RunAllstop("inspect", build, "native", threadText).RequireSuccess(t),
			"transfer at ledger_test.c:18\n        pthread_mutex_lock(&target->lock);\n")
		require.Contains(t, cluster.RunAllstop("inspect", build, "native", "name=case-217", "--json").RequireSuccess(t), `"argv":["./ledger_test","217","3600"]`)
		require.Contains(t, cluster.RunAllstop("inspect", build, "native", "1").RequireSuccess(t), "No selected thread has a command")
		require.Equal(t, 2, cluster.RunAllstop("inspect", build, "native", "99999").ExitCode)
	})

	t.Run("terminal", func(t *testing.T) {
		output := runDebugger(t, cluster, build, "thread "+threadText+"\nbt\nframe function transfer\nlist\nup\ndown\nprint source->id\nframe function run_command\nprint number\ninfo processes\n")
		require.Regexp(t, `(?s)#\d+ +transfer at ledger_test.c:18\n.*<thread \d+ of process 100: ./ledger_test 217 3600>\n.*main at ledger_test.c:39\n.*`+
			`<thread 100 of .*\n#\d+ +run_command\n#\d+ +run_case at build.star:7\nSpawned by`, output)
		for _, expected := range []string{"18 =>\t    pthread_mutex_lock(&target->lock);", "27\t    transfer(", "$1 = 217", "$2 = 217", "pid 100 = ./ledger_test"} {
			require.Contains(t, output, expected)
		}
	})

	t.Run("editor", func(t *testing.T) {
		checkout := harness.GetRepositoryPath("examples", "deadlock")
		source, err := os.ReadFile(checkout + "/ledger_test.c")
		require.NoError(t, err)
		for _, workspace := range []string{checkout, t.TempDir()} {
			client, ctx := attachEditor(t, cluster, build, workspace), harness.NewContext(t)
			frame := findFrame(t, client, thread, "transfer")
			require.Equal(t, 18, frame.Line)
			require.Equal(t, string(source), e2e.ReadFile(frame.Source.Path))
			if require.Equal(t, workspace == checkout, frame.Source.SourceReference == 0); workspace != checkout {
				var body struct{ Content string }
				require.NoError(t, client.CallAdapter(ctx, "source", dapclient.Object{"sourceReference": frame.Source.SourceReference}, &body))
				require.Equal(t, string(source), body.Content)
			}
			processes, err := client.GetScope(ctx, frame.Id, "Processes")
			require.NoError(t, err)
			require.Equal(t, "pid 100", processes[0].Name)
			require.ErrorContains(t, client.CallAdapter(ctx, "evaluate", dapclient.Object{"frameId": frame.Id, "expression": "number", "context": "hover"}, nil), "No symbol")
			for name, expression := range map[string]string{"transfer": "source->id", "run_command": "number", "run_case": "number"} {
				value, err := client.EvaluateExpression(ctx, findFrame(t, client, thread, name).Id, expression)
				require.NoError(t, err)
				require.Equal(t, "217", value)
			}
		}
	})

	t.Run("gdb", func(t *testing.T) {
		require.Contains(t, cluster.RunAllstop("gdb", build, threadText, "--", "-batch", "-ex", "thread 2", "-ex", "frame function transfer",
			"-ex", "print {source->id, target->id}").RequireSuccess(t), "pthread_mutex_lock(&target->lock);\n$1 = {217, 217}")
	})
}
