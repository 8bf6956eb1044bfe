package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/faults/checker"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// requireCleanRun keeps the output directory of a failed run.
func requireCleanRun(t *testing.T, arguments ...string) *checker.Report {
	t.Helper()
	directory, err := os.MkdirTemp("", "allstop-faults-")
	require.NoError(t, err)
	options, err := parseOptions(append(arguments, "--allstop", harness.GetBinary(), "--output-directory", directory))
	require.NoError(t, err)
	report, err := runSuite(context.Background(), options, t.Output())
	require.NoError(t, err)
	for _, rule := range []checker.Rule{
		checker.RuleThreadFrozen, checker.RuleCommandFrozen, checker.RuleConsistentCut, checker.RuleExactlyOnce,
		checker.RuleThreadList, checker.RuleSyncedReadable, checker.RuleNoRepeatedEffect,
	} {
		require.Positive(t, report.CheckCounts[rule], "the run made no check of %q", rule)
	}
	require.NoError(t, os.RemoveAll(directory))
	return report
}

func TestShortRunKeepsPromises(t *testing.T) {
	report := requireCleanRun(t, "--seed", "1", "--faults", "10", "--parallel", "1", "--nodes", "5")
	require.Equal(t, 10, report.Counts["faults"])
	for _, rule := range []checker.Rule{checker.RuleLateLinesHeld, checker.RuleRevisedInTime, checker.RuleSyncReplicates} {
		require.Positive(t, report.CheckCounts[rule], "no probe checked %q", rule)
	}
}

func TestRestartsAtFailureBreakpointsKeepPromises(t *testing.T) {
	cluster := harness.StartCluster(t, 4, "--slots", "8")
	report := requireCleanRun(t, "--config", cluster.ConfigPath, "--duration", "1s", "--max-clock-skew", "0", "--stop-on-failure")
	require.Positive(t, report.Counts["restarts at a failure breakpoint"])
}

func TestExternalModeChecksGivenCluster(t *testing.T) {
	cluster := harness.StartCluster(t, 4, "--slots", "8")
	requireCleanRun(t, "--config", cluster.ConfigPath, "--duration", "1s", "--max-clock-skew", "0")
}

func TestCheckRefusesDirectoryWithoutRecords(t *testing.T) {
	_, err := runSuite(t.Context(), &options{checkDirectory: filepath.Join(t.TempDir(), "absent")}, t.Output())
	require.ErrorContains(t, err, recordName)
}

func TestPlansCoverEveryCombination(t *testing.T) {
	combinations := map[[3]string]bool{}
	for _, plan := range drawPlans(rand.New(rand.NewPCG(1, 0)), 5000) {
		combinations[[3]string{plan.kind, plan.target, plan.phase}] = true
	}
	const nodeCombinations, controllerCombinations, phaseCount = 8 * 2, 6 * 3, 5
	require.Len(t, combinations, (nodeCombinations+controllerCombinations)*phaseCount)
}
