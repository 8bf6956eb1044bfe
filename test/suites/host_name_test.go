//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostNameOnANodeChangesNoOutcome(t *testing.T) {
	log := newComparison(t).requireResultsOfCTest("", "uname -n >expected", scriptTest{name: "unit", script: "uname -n | cmp - expected"})
	require.Contains(t, log, "unit: it ran on node-")
}
