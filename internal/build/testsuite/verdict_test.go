package testsuite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestVerdictOfRuns(t *testing.T) {
	passed, failed, skipped := Outcome{Status: StatusPassed}, Outcome{Status: StatusFailed}, Outcome{Status: StatusSkipped}
	for _, c := range []struct {
		runs       string
		retryCount int
		expected   Verdict
	}{
		{"node:passed", 0, Verdict{Outcome: passed}},
		{"node:failed", 0, Verdict{Outcome: failed, Next: NextOnClient}},
		{"node:skipped", 0, Verdict{Outcome: skipped, Next: NextOnClient}},
		{"node:skipped client:passed", 0, Verdict{Outcome: passed, RunIndex: 1, PassesOnlyOnClient: true}},
		{"node:failed client:skipped", 0, Verdict{Outcome: skipped, RunIndex: 1}},
		{"node:failed client:failed", 0, Verdict{Outcome: failed, RunIndex: 1}},
		{"node:failed client:failed", 1, Verdict{Outcome: failed, RunIndex: 1, Next: NextRetry}},
		{"node:failed client:failed client:passed", 1, Verdict{Outcome: passed, RunIndex: 2, IsFlaky: true}},
		{"node:failed client:passed", 0, Verdict{Outcome: passed, RunIndex: 1, Next: NextConfirmation, PassesOnlyOnClient: true}},
		{"node:failed client:passed confirmation:failed", 0, Verdict{Outcome: passed, RunIndex: 1, PassesOnlyOnClient: true}},
		{"node:failed client:passed confirmation:passed", 0, Verdict{Outcome: failed, IsFlaky: true}},
		{"node:failed client:passed confirmation:passed", 1, Verdict{Outcome: passed, RunIndex: 1, IsFlaky: true}},
		{"node:failed client:passed confirmation:skipped", 0, Verdict{Outcome: failed, IsFlaky: true}},
		{"node:failed client:passed confirmation:skipped", 1, Verdict{Outcome: passed, RunIndex: 1, IsFlaky: true}},
		{"conclusive:failed", 0, Verdict{Outcome: failed}},
		{"conclusive:failed", 1, Verdict{Outcome: failed, Next: NextRetry}},
		{"conclusive:failed conclusive:passed", 1, Verdict{Outcome: passed, RunIndex: 1, IsFlaky: true}},
	} {
		var runs []*Run
		for word := range strings.FieldsSeq(c.runs) {
			kind, status, _ := strings.Cut(word, ":")
			run := &Run{Outcome: Outcome{Status: Status(status)}, IsConclusive: kind == "conclusive", IsConfirmation: kind == "confirmation"}
			if runs = append(runs, run); kind != "client" {
				run.Node = "node"
			}
		}
		assert.Equal(t, c.expected, decideVerdict(runs, c.retryCount), "%s with %d retries", c.runs, c.retryCount)
	}
}
