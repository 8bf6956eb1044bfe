//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlagsAreSpelledAsForNinja(t *testing.T) {
	runInModes(t, []mode{underNinja, withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("first:", "exit 1")
		p.addEdge("second:", "exit 2")
		output := p.requireFailedBuild("-k", "-1", "-j", "08", "--verb")
		require.Contains(t, output, "] exit 1")
		require.Contains(t, output, "] exit 2")
		require.Contains(t, output, "cannot make progress")
	})
}
