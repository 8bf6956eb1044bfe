package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/faults/checker"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// requireCleanRun is requireCheckedRun for the rules that a debugged build of build.star always exercises.
func requireCleanRun(t *testing.T, arguments ...string) *checker.Report {
	t.Helper()
	return requireCheckedRun(t, []checker.Rule{
		checker.RuleThreadFrozen, checker.RuleCommandFrozen, checker.RuleConsistentCut, checker.RuleExactlyOnce,
		checker.RuleThreadList, checker.RuleSyncedReadable, checker.RuleNoRepeatedEffect,
	}, arguments...)
}

// requireCheckedRun requires a run that checks each of rules and violates none. It keeps the output directory of a failed run.
func requireCheckedRun(t *testing.T, rules []checker.Rule, arguments ...string) *checker.Report {
	t.Helper()
	directory, err := os.MkdirTemp("", "allstop-faults-")
	require.NoError(t, err)
	options, err := parseOptions(append(arguments, "--allstop", harness.GetBinary(), "--output-directory", directory))
	require.NoError(t, err)
	report, err := runSuite(context.Background(), options, t.Output())
	require.NoError(t, err)
	for _, rule := range rules {
		require.Positive(t, report.CheckCounts[rule], "the run made no check of %q", rule)
	}
	require.NoError(t, os.RemoveAll(directory))
	return report
}

func TestShortRunKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	report := requireCleanRun(t, "--seed", "1", "--faults", "10", "--parallel", "1", "--nodes", "5")
	require.Equal(t, 10, report.Counts["faults"])
	for _, rule := range []checker.Rule{checker.RuleLateLinesHeld, checker.RuleRevisedInTime, checker.RuleSyncReplicates} {
		require.Positive(t, report.CheckCounts[rule], "no probe checked %q", rule)
	}
}

func TestShortRunOfNinjaBuildsKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	report := requireCheckedRun(t, []checker.Rule{
		checker.RuleThreadFrozen, checker.RuleCommandFrozen, checker.RuleLocalCommandFrozen, checker.RuleBuildDirectoryFrozen,
		checker.RuleSuspendedClient, checker.RuleLocalEdgeRunsOnce, checker.RuleNinjaHasNoWork,
	}, "--ninja", "--seed", "1", "--faults", "10", "--parallel", "1", "--nodes", "5")
	require.Equal(t, 10, report.Counts["faults"])
	require.Positive(t, report.Counts[checker.CountRemoteSteps])
}

func TestShortRunWithDeparturesKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	report := requireCleanRun(t, "--departures", "--seed", "1", "--faults", "10", "--parallel", "1")
	require.Equal(t, 10, report.Counts["faults"])
	require.Positive(t, report.CheckCounts[checker.RuleHandoverLosesNothing])
}

func TestShortRunsWithNativeHitsKeepPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	if runtime.GOARCH != "amd64" {
		t.Skip("native breakpoints need amd64")
	}
	for _, runsNinja := range []string{"--ninja=false", "--ninja"} {
		report := requireCheckedRun(t, []checker.Rule{checker.RuleThreadFrozen, checker.RuleCommandFrozen}, "--native-hits", runsNinja, "--seed", "1", "--faults", "5", "--parallel", "1", "--nodes", "5")
		require.Positive(t, report.Counts[checker.CountNativeHits])
	}
}

func TestShortRunWithNetworkFaultsKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	report := requireCleanRun(t, "--network", "isolate", "--seed", "1", "--faults", "3", "--parallel", "1", "--nodes", "5")
	require.Equal(t, 3, report.Counts["faults"])
	require.Positive(t, report.Counts["packets dropped by "+kindIsolate])
	for _, rule := range []checker.Rule{checker.RuleShownVariablesSurvive, checker.RuleShownLinesSurvive, checker.RuleEndsBesideFault} {
		require.Positive(t, report.CheckCounts[rule], "the run made no check of %q", rule)
	}
}

func TestShortRunWithGroupFaultsKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	report := requireCleanRun(t, "--group", "all", "--seed", "1", "--faults", "6", "--parallel", "1")
	require.Equal(t, 6, report.Counts["faults"])
	require.Positive(t, report.CheckCounts[checker.RuleShownVariablesSurvive])
}

func TestShortRunWithMachineFaultsKeepsPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "mkfs.ext4", "fsfreeze")
	directory := filepath.Join(t.TempDir(), "disk")
	if err := mountDisk(directory, 16); err != nil {
		t.Skipf("mounting a loop device needs privilege: %v", err)
	}
	require.NoError(t, runTool("umount", "--lazy", directory))
	report := requireCleanRun(t, "--machine", "all", "--seed", "1", "--faults", "4", "--parallel", "1", "--nodes", "5")
	for _, kind := range machineKinds {
		require.Equal(t, 1, report.Counts["faults of kind "+kind])
	}
}

func TestRestartsAtFailureBreakpointsKeepPromises(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 4, "--slots", "8")
	report := requireCleanRun(t, "--config", cluster.ConfigPath, "--duration", "1s", "--max-clock-skew", "0", "--stop-on-failure")
	require.Positive(t, report.Counts["restarts at a failure breakpoint"])
}

func TestExternalModeChecksGivenCluster(t *testing.T) {
	harness.SkipUnlessLong(t)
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

func TestNetworkPlansCoverEveryCombination(t *testing.T) {
	combinations := map[string]bool{}
	for _, plan := range drawNetworkPlans(rand.New(rand.NewPCG(1, 0)), 20000, networkKinds) {
		combinations[fmt.Sprint(plan.kind, plan.direction, plan.target, plan.phase)] = true
	}
	const directionCount, targetCount, nodeTargetCount, phaseCount = 3, 5, 2, 5
	const cutCombinations, otherCombinations = (5*targetCount + 2*nodeTargetCount) * directionCount, 3*targetCount + 2*nodeTargetCount
	require.Len(t, combinations, (cutCombinations+otherCombinations)*phaseCount)
}

// The runs in journal/fault-suite.md can be repeated only while their command lines give the same faults.
func TestSeedKeepsItsSchedule(t *testing.T) {
	options, err := parseOptions([]string{"--seed", "3", "--faults", "500"})
	require.NoError(t, err)
	hash := sha256.New()
	for _, plan := range options.drawPlans() {
		fmt.Fprintln(hash, plan.kind, plan.target, plan.phase, plan.delay, plan.outage)
	}
	require.Equal(t, "28967aa408ffc250822077d623629f07166c3c813c784e2b01cd93f3df2d4aaf", fmt.Sprintf("%x", hash.Sum(nil)))
}
