package main

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/faults/checker"
	"allstop/test/faults/defects"
	"allstop/test/harness"
)

func TestEveryEditAppliesAndCompiles(t *testing.T) {
	harness.SkipUnlessLong(t)
	moduleRoot, err := findModuleRoot(t.Context())
	require.NoError(t, err)
	promises := map[string]bool{}
	for _, m := range defects.All {
		promises[m.Promise] = true
		t.Run(m.Name, func(t *testing.T) {
			overlayPath, err := writeOverlay(m, moduleRoot, t.TempDir())
			require.NoError(t, err)
			_, err = runGo(t.Context(), moduleRoot, "build", "-overlay", overlayPath, "./"+path.Dir(m.Path))
			require.NoError(t, err)
		})
	}
	require.Equal(t, map[string]bool{"P1": true, "P2": true, "P3": true, "P4": true, "P5": true}, promises)
}

func TestOnlyViolationsOfThePromiseCount(t *testing.T) {
	report := checker.NewReport()
	report.Violations = []checker.Violation{{Rule: checker.RuleNoHang, Detail: "VIOLATION P2 in a detail: text"}}
	report.CheckCounts[checker.RuleExactlyOnce] = 1
	var output strings.Builder
	report.PrintViolations(&output)
	report.PrintSummary(&output)
	rules := listViolatedRules(output.String())
	require.True(t, breaksPromise(rules, "P5"))
	require.False(t, breaksPromise(rules, "P2"))
}
