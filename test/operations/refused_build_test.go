//go:build linux

package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedBuildLeavesNoUpload(t *testing.T) {
	t.Parallel()
	const idleProgram = "def main():\n    wait_for_release()\n"
	p := startPool(t, poolOptions{nodeCount: 3, controllerFlags: []string{"--max-running-builds", "1"}})
	p.addUsers("ada", "refused-user")
	p.runClient("quota", "set", "--queued-builds", "0")
	p.submitAs("ada", idleProgram)
	requireRefusal(t, p.trySubmission("refused-user", idleProgram), 3, "a quota of 0")
	// The listing has each user with an upload or a build.
	require.NotContains(t, p.runClient("quota"), "refused-user")
}
