//go:build linux

package upgrade_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The nodes of the release get one failure domain, which therefore has all stored copies.
func TestReleasedArtifactsLeaveTheirOnlyFailureDomain(t *testing.T) {
	for name, flags := range map[string]struct{ released, added []string }{
		"zone": {[]string{"--label", "zone=released"}, []string{"--label", "zone=added"}},
		"spot": {[]string{"--spot"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(getArchivePath("814fc310"))
			require.NoError(t, err)
			defer archive.Close()
			encoded, err := fs.ReadFile(archive, answersName)
			require.NoError(t, err)
			answers := slices.DeleteFunc(harness.DecodeJSON[[]answer](t, encoded), func(recorded answer) bool {
				return recorded.Arguments[0] != "artifact" || recorded.ExitCode != 0
			})
			require.NotEmpty(t, answers)

			p := startPool(t)
			p.restoreDataDirectories(archive)
			for _, controller := range p.Controllers {
				controller.StartProcess()
			}
			for _, node := range p.Nodes {
				node.StartProcess(flags.released...)
			}
			p.WaitUntilHealthy()
			added := []*harness.Daemon{p.AddNode(flags.added...), p.AddNode(flags.added...)}
			for _, recorded := range answers {
				harness.WaitUntil(t, "an added node has a copy", func() bool {
					return slices.ContainsFunc(added, func(node *harness.Daemon) bool { return hasPinnedCopy(node, recorded.Arguments[2]) })
				})
			}
			for _, node := range p.Nodes[:nodeCount] {
				node.KillProcess()
			}
			p.checkAnswers(answers)
		})
	}
}

// hasPinnedCopy needs to look only for the file, whose pin is written first.
func hasPinnedCopy(node *harness.Daemon, digest string) bool {
	_, err := os.Stat(filepath.Join(node.DataDirectory, "artifacts", "objects", digest))
	return err == nil
}
