//go:build linux

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestToleranceRisesOnlyWithTheCopiesOfStoredArtifacts(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 2, "--spot")
	artifacts := harness.DecodeJSON[[]struct{ Digest string }](t, string(p.Client.RunProgram(`
def produce(index):
    return run_command(["sh", "-c", "echo %d >output; truncate -s 24M output" % index], outputs = ["output"]).outputs["output"]
def main():
    return [sync_artifact(produce(index)) for index in range(8)]
`).Result))
	require.Len(t, artifacts, 8)
	regularNodes := []*harness.Daemon{p.AddNode(), p.AddNode()}
	harness.WaitUntil(t, "the pool tolerates the loss of its spot nodes", func() bool {
		return harness.DecodeJSON[struct{ Tolerance struct{ Spot bool } }](t, p.Client.RunAllstop("nodes", "--json").RequireSuccess(t)).Tolerance.Spot
	})
	for _, artifact := range artifacts {
		require.True(t, slices.ContainsFunc(regularNodes, func(node *harness.Daemon) bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "artifacts", "objects", artifact.Digest))
			return err == nil
		}), "only spot nodes have %s", artifact.Digest)
	}
}
