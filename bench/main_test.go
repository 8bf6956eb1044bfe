package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// The scenarios check their own answers, so a tiny run of each keeps it in step with the product.
func TestScenariosRunAgainstExistingCluster(t *testing.T) {
	harness.SkipUnlessLong(t) // Benchmarks saturate the machine.
	t.Parallel()
	const typical = "--threads 20 --rate 100 --storm-threads 4 --compilers 0 --warmup-ms 0 --storms 2 --storm-interval-ms 50 --steps 1"
	cluster := harness.StartCluster(t, 4)
	for name, arguments := range map[string]string{
		"pool":        "--builds 7 --threads-per-node 100 --rate-per-node 100 --compilers-per-node 0 --duration 2s --stop-interval 200ms --snapshot-interval 2",
		"pool-storms": typical + " --builds 2 --snapshot-interval 0 --sleepers 2 --pipeline",
		"silent":      typical,
		"storms":      "--native --storm-threads 2 --storms 2 --storm-interval-ms 500 --steps 2",
		"overload":    "--sessions 2 --threads 10 --duration 200ms",
		"messages":    "--threads 8 --rounds 70 --repeats 1",
		"round-trips": "--threads 3 --rounds 5",
		"replay":      "--threads 10 --events 100 --steps 20 --repeats 1 --pause-ms 1200",
		"spawns":      "--threads 10 --ended 1 --stops 2",
		"makespan":    "--jobs 6 --depth 2 --time-percent 0 --repeats 1",
		"compile":     "--builds 2 --files 4 --libraries 2 --seed 1 --edits 1 --warm --ninja --debug --stop-interval 200ms",
		"distance":    "--threads 5 --repeats 1 --interval-ms 10",
		"large":       "--commands 12 --library-size 4 --command-ms 10 --headers 3 --debug --stop-interval 200ms",
		"artifacts":   "--count 2 --large-size 2000000 --shared-size 1000 --readers 3",
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runScenario(name, append(strings.Fields(arguments), "--allstop", harness.GetBinary(), "--config", cluster.ConfigPath)))
		})
	}
}

func TestTeamScenarioRuns(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const arguments = "--nodes 3 --users 2 --builds 2 --jobs 1 --duration 1s --warmup 1ms --ci-builds 2"
	require.NoError(t, runScenario("team", append(strings.Fields(arguments), "--allstop", harness.GetBinary())))
}

func TestMergeRowsJoinsSamplesByLabel(t *testing.T) {
	merged := mergeRows(nil, []row{{"stop", samples{1}}, {"step", nil}})
	merged = mergeRows(merged, []row{{"step", samples{2}}, {"stop", samples{3}}})
	require.Equal(t, []row{{"stop", samples{1, 3}}, {"step", samples{2}}}, merged)
}

func TestMergeReportsFailedBuildsAndOtherVersions(t *testing.T) {
	writeRecords := func(records poolRecords) []string {
		path := filepath.Join(t.TempDir(), "samples.json")
		content, err := json.Marshal(records)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return []string{path}
	}
	builds := []buildRecord{{Rows: []row{{"stop", samples{time.Second}}}}, {Error: "wrong result", StormCount: 7}}
	require.EqualError(t, runScenario(mergeCommand, writeRecords(poolRecords{poolRecordsVersion, builds})), "build 1, after 7 storms: wrong result")
	require.ErrorContains(t, runScenario(mergeCommand, writeRecords(poolRecords{2, builds})), "has version 2, expected 1")
}

func TestStormsCountANodeOnceForEachEpochThatLacksIt(t *testing.T) {
	var run stormRun
	hit := dapclient.Thread{Node: "n1", State: "stopped", Hit: true, Frames: []dapclient.Frame{{Line: 7}}}
	late, lost := dapclient.Thread{Node: "n2", State: "unconfirmed"}, dapclient.Thread{Node: "n3", State: "lost"}
	require.Equal(t, map[int]int{7: 1}, run.countThreads([]dapclient.Thread{hit, late, late}))
	run.countThreads([]dapclient.Thread{late, lost})
	require.Equal(t, "2; n2 2 times; n3 1 times", run.unconfirmedNodes.formatLargest())
	require.Equal(t, 4, run.notStoppedCount)
}

func TestStackWithoutFramesIsAnError(t *testing.T) {
	require.NoError(t, checkStack([]dap.StackFrame{{}}, nil))
	require.EqualError(t, checkStack(nil, nil), "the stack has no frames")
	require.ErrorIs(t, checkStack(nil, os.ErrClosed), os.ErrClosed)
}
