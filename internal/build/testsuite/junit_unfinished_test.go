package testsuite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJUnitReportsUnfinishedTestsAsFailures(t *testing.T) {
	suite := &Suite{Tests: []*Test{{Name: "finished"}, {Name: "unfinished", Index: 1}}}
	document, err := suite.FormatJUnit([]*Result{{Test: suite.Tests[0], Verdict: Verdict{Outcome: Outcome{Status: StatusPassed}}}}, 0)
	require.NoError(t, err)
	require.Contains(t, string(document), `tests="2" failures="1"`)
	require.Contains(t, string(document), `name="unfinished"`)
}
