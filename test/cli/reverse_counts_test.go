//go:build linux

package cli_test

import (
	"testing"

	"allstop/test/harness"
)

func TestHitInThePastSpendsNoIgnoreCount(t *testing.T) {
	t.Parallel()
	program := harness.WriteProgram(t, "def main():\n    for index in range(20):\n        value = index\n        if index == 5:\n            breakpoint()\n")
	result := runScript(t, harness.BorrowCluster(t).NewCommand("debug", program),
		"break 3", "ignore 1 10", "run", "reverse-continue", "present", "break main", "continue", "print index")
	requireInOrder(t, result.RequireSuccess(t), "Paused in the past", "$1 = 10\n")
}
