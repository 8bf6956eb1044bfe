package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/simulation/report"
)

func TestSimulation(t *testing.T) {
	directories, err := exec.Command("go", "env", "GOROOT", "GOMODCACHE").Output()
	require.NoError(t, err)
	if root, moduleCache, _ := strings.Cut(strings.TrimSpace(string(directories)), "\n"); strings.HasPrefix(root, moduleCache) {
		t.Skip("go build -overlay cannot patch a toolchain in GOMODCACHE; install the Go version of go.mod")
	}
	binaryPath, err := buildSimulator(t.Context(), t.TempDir())
	require.NoError(t, err)
	options := runOptions{binaryPath: binaryPath, scheduleCount: 40}

	t.Run("KeepsPromises", func(t *testing.T) {
		t.Parallel()
		totals := map[string]int{}
		options.runSeeds(t.Context(), 1, 12, *parallelCount, func(result seedResult) {
			assert.Empty(t, result.Violation, "replay with: go run ./test/simulation --verbose --schedules %d --seed %d", options.scheduleCount, result.seed)
			for key, count := range result.Counts {
				totals[key] += count
			}
		})
		for _, key := range []string{
			"event: stopped, complete=true", "event: stopped, complete=false", "threads moved or recovered", "request: step",
			"check: pending message", "check: variable", "check: synced artifact", "fault: kill", "builds",
			"check: counted and logged pass", "check: outcome of a step", "fault: drain", "fault: departure", "check: revision of a handover", "check: stop beside a departure", "check: stop without a fault",
			"check: frozen log", "check: timed wait across a stop", "check: failover beside a silent node", "check: failover beside silent hits", "check: stop in a pipeline", "check: stop in a storm",
			"check: stop in a spawns", "check: stop in a joins", "check: stop in a relayed joins", "check: stop in a messages",
			"client calls", "fault: client: pause", "check: stop after a suspension of the client", "check: failure of a stop's coordinator and only node",
		} {
			assert.Positive(t, totals[key], "count of %q", key)
		}
	})

	t.Run("KeepsPromisesWhenGroupsFail", func(t *testing.T) {
		harness.SkipUnlessLong(t)
		t.Parallel()
		groups, totals := runOptions{binaryPath: binaryPath, scheduleCount: 12, hasGroups: true, extraArguments: []string{"--failure-interval=2"}}, map[string]int{}
		groups.runSeeds(t.Context(), 1, 4, *parallelCount, func(result seedResult) {
			assert.Empty(t, result.Violation, "replay with: go run ./test/simulation --verbose --groups --failure-interval 2 --schedules %d --seed %d", groups.scheduleCount, result.seed)
			for key, count := range result.Counts {
				totals[key] += count
			}
		})
		for _, key := range []string{"group: two nodes", "group: zone", "group: spot nodes", "check: spread of copies"} {
			assert.Positive(t, totals[key], "count of %q", key)
		}
	})

	t.Run("HandoversEndBesideFaults", func(t *testing.T) {
		harness.SkipUnlessLong(t)
		t.Parallel()
		// scheduleCount only sets the timeout.
		result := runOptions{binaryPath: binaryPath, scheduleCount: 200, extraArguments: []string{"--handovers"}}.runSeed(t.Context(), 1)
		require.Empty(t, result.Violation, "replay with: go run ./test/simulation --verbose --handovers")
		for _, step := range report.HandoverSteps {
			assert.Positive(t, result.Counts[report.GetHandoverKey(step, true)], "full disks at the step %s", step)
			assert.Positive(t, result.Counts[report.GetHandoverKey(step, false)], "silent members at the step %s", step)
		}
		assert.Positive(t, result.Counts[report.FullDiskAccesses])
	})

	t.Run("FaultsChangeNoStop", func(t *testing.T) {
		t.Parallel()
		differential, totals := runOptions{binaryPath: binaryPath, scheduleCount: 1, extraArguments: []string{"--differential"}}, map[string]int{}
		differential.runSeeds(t.Context(), 1, 8, *parallelCount, func(result seedResult) {
			assert.Empty(t, result.Violation, "replay with: go run ./test/simulation --verbose --differential --schedules 1 --seed %d", result.seed)
			for key, count := range result.Counts {
				totals[key] += count
			}
		})
		for _, key := range []string{"check: same stop", "check: same passes after an edit", "check: stop of over 32 shards", "fault: kill", "fault: drain", "fault: departure", "failovers"} {
			assert.Positive(t, totals[key], "count of %q", key)
		}
	})

	t.Run("FindsStopBeforeShardState", func(t *testing.T) {
		patches, err := findMutantPatches("stop-before-shard-state")
		require.NoError(t, err)
		mutant := runOptions{scheduleCount: 1}
		mutant.binaryPath, err = buildSimulator(t.Context(), t.TempDir(), patches...)
		require.NoError(t, err)
		var violations []string
		mutant.runSeeds(t.Context(), 1, 12, *parallelCount, func(result seedResult) { violations = append(violations, result.Violation) })
		require.Contains(t, strings.Join(violations, "\n"), "P3 omitted thread")
	})

	t.Run("ReplaysExactly", func(t *testing.T) {
		t.Parallel()
		first := options.runSeed(t.Context(), 1)
		withCollections := options
		withCollections.extraArguments = []string{"--heap-growth=8000000", "--verbose"}
		assert.Equal(t, first.Report, withCollections.runSeed(t.Context(), 1).Report)
		assert.NotEqual(t, first.TraceDigest, options.runSeed(t.Context(), 2).TraceDigest)
	})
}

func TestMutantsApply(t *testing.T) {
	for name, patches := range mutants {
		_, err := writeOverlay(t.Context(), t.TempDir(), patches)
		assert.NoError(t, err, "mutant %s", name)
	}
}
