//go:build linux

package operations_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesWithADamagedPoolIdentityKeepTheirArtifacts(t *testing.T) {
	t.Parallel()
	replaceMarkerID := func(index int) func(string, []byte) error {
		return func(path string, content []byte) error {
			bounds := regexp.MustCompile(`"id":\s*"\d+"`).FindAllIndex(content, -1)[index]
			return os.WriteFile(path, slices.Replace(content, bounds[0], bounds[1], []byte(`"id":"1"`)...), 0o600)
		}
	}
	for name, writeDamagedFile := range map[string]func(path string, content []byte) error{
		"truncated":  func(path string, content []byte) error { return os.WriteFile(path, content[:len(content)/2], 0o600) },
		"unreadable": func(path string, _ []byte) error { return os.Symlink(path, path) },
		"pool id":    replaceMarkerID(0),
		"marker id":  replaceMarkerID(1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
			p.syncText("retained")
			stopDaemons(p.nodes...)
			for _, node := range p.nodes {
				path := node.getDataPath("pool.json")
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.Remove(path))
				require.NoError(t, writeDamagedFile(path, content))
			}
			startDaemons(p.nodes...)
			p.waitUntilHealthy()
			p.downloadText("retained").RequireSuccess(t)
		})
	}
}

func TestDirectoryOfAnotherPoolWithADamagedIdentityIsRefused(t *testing.T) {
	t.Parallel()
	foreign := startPool(t, poolOptions{nodeCount: 2})
	foreign.syncText("foreign")
	stopDaemons(foreign.nodes...)
	p := startPool(t, poolOptions{nodeCount: 2})
	p.syncText("own")
	node := p.nodes[0]
	restoreDirectory := p.backUpDirectories(node)
	require.NoError(t, os.RemoveAll(node.getDataPath()))
	require.NoError(t, os.Rename(foreign.nodes[0].getDataPath(), node.getDataPath()))
	require.NoError(t, os.Truncate(node.getDataPath("pool.json"), 0))
	node.startProcess()
	node.waitForHealthReason("belong to different pools")

	restoreDirectory()
	node.startProcess()
	node.waitForHealth(http.StatusOK)
}
