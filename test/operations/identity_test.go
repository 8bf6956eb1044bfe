//go:build linux

package operations_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func stopDaemons(daemons ...*daemon) {
	for _, d := range daemons {
		if d.command != nil {
			d.stopProcess()
		}
	}
}

func startDaemons(daemons ...*daemon) {
	for _, d := range daemons {
		d.startProcess()
	}
}

// backUpDirectories stops daemons and copies their data. restore stops them too, and neither starts them.
func (p *pool) backUpDirectories(daemons ...*daemon) (restore func()) {
	stopDaemons(daemons...)
	backup := p.t.TempDir()
	for _, d := range daemons {
		require.NoError(p.t, os.CopyFS(filepath.Join(backup, d.name), os.DirFS(d.getDataPath())))
	}
	return func() {
		stopDaemons(daemons...)
		for _, d := range daemons {
			require.NoError(p.t, os.RemoveAll(d.getDataPath()))
			require.NoError(p.t, os.CopyFS(d.getDataPath(), os.DirFS(filepath.Join(backup, d.name))))
		}
	}
}

// declareRestore runs on a stopped controller.
func (d *daemon) declareRestore() {
	harness.RunAllstop(d.pool.t, "controller", "restore", "--data-directory", d.getDataPath()).RequireSuccess(d.pool.t)
}

// syncText runs a build that syncs text as an artifact and returns text.
func (p *pool) syncText(text string) (build string) {
	build = p.submitProgram(fmt.Sprintf("def main():\n    sync_artifact(write_artifact(%q))\n    return %[1]q", text))
	p.requireResult(build, `"`+text+`"`)
	return build
}

func formatDigest(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func (p *pool) downloadText(text string) harness.Result {
	return p.runAs("operator", "artifact", "get", formatDigest(text), "--output", filepath.Join(p.t.TempDir(), "text"))
}

func (d *daemon) waitForHealthReason(text string) {
	harness.WaitUntil(d.pool.t, "/healthz of "+d.name+" says "+text, func() bool {
		statusCode, body := d.fetchPage("/healthz")
		return statusCode == http.StatusServiceUnavailable && strings.Contains(body, text)
	})
}

func TestMembersRefuseDisksOfAnotherPool(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	p.syncText("trial")
	controller, node := p.controllers[2], p.nodes[0]
	restoreTrialDisks := p.backUpDirectories(controller, node)
	for _, d := range slices.Concat(p.controllers, p.nodes) {
		stopDaemons(d)
		require.NoError(t, os.RemoveAll(d.getDataPath()))
	}
	for _, d := range p.controllers {
		d.startProcess("--bootstrap")
	}
	startDaemons(p.nodes...)
	p.waitUntilHealthy()
	build := p.syncText("real")

	restoreTrialDisks()
	startDaemons(controller, node)
	controller.waitForHealthReason("belong to different pools")
	node.waitForHealthReason("belong to different pools")
	p.requireResult(build, `"real"`)
	p.downloadText("real").RequireSuccess(t)
	require.Equal(t, 3, p.downloadText("trial").ExitCode)
	require.FileExists(t, node.getDataPath("artifacts", "pins", "1"))

	for _, d := range []*daemon{controller, node} {
		d.stopProcess()
		require.NoError(t, os.RemoveAll(d.getDataPath()))
		d.startProcess()
	}
	p.waitUntilHealthy()
}

// The steps are those of "Backup and restore" in docs/operations.md.
func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	savedBuild := p.syncText("saved")
	restoreControllers := p.backUpDirectories(p.controllers[0])
	startDaemons(p.controllers[0])
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")
	restoreLostHistory := p.backUpDirectories(p.controllers[2])

	stopDaemons(slices.Concat(p.nodes, p.controllers)...)
	for _, d := range p.controllers {
		require.NoError(t, os.RemoveAll(d.getDataPath()))
	}
	restoreControllers()
	p.controllers[0].declareRestore()
	startDaemons(slices.Concat(p.nodes, p.controllers)...)
	p.waitUntilHealthy()
	p.requireResult(savedBuild, `"saved"`)
	p.downloadText("saved").RequireSuccess(t)
	require.NotEqual(t, lostBuild, p.syncText("new"))
	requireRefusal(t, p.runAs("operator", "wait", lostBuild), 2, "not found")
	require.Equal(t, 3, p.downloadText("lost").ExitCode)

	restoreLostHistory()
	startDaemons(p.controllers[2])
	p.controllers[2].waitForHealthReason("histories differ after build " + savedBuild)
}

func TestRunningNodesRefuseRestoredControllers(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 1, nodeCount: 3})
	restoreOldDisk := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	build := p.syncText("newest")
	restoreNewestDisk := p.backUpDirectories(p.controllers...)

	restoreOldDisk()
	startDaemons(p.controllers...)
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}
	result := p.runAs("operator", "run", harness.WriteProgram(t, "def main(): return 1"))
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "allstop controller restore")

	restoreNewestDisk()
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.requireResult(build, `"newest"`)
	p.downloadText("newest").RequireSuccess(t)
}

func TestControllerChangesItsAddress(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	moved := p.controllers[2]
	moved.stopProcess()
	moved.address = strings.Replace(moved.address, ":17400", ":17402", 1)
	moved.startProcess()
	moved.waitForHealth(http.StatusOK)
	harness.WaitUntil(t, "the pool has the new address", func() bool { return strings.Contains(p.runClient("controllers"), moved.address) })
}

func TestEmptyControllerFindsReplacementsOfItsPeers(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	originals := slices.Clone(p.controllers)
	for index, replaced := range originals[:2] {
		added := p.addController(fmt.Sprint("added", index))
		added.startProcess()
		p.runClient("controllers", "add", added.name, added.address)
		p.runClient("controllers", "remove", replaced.name)
		replaced.stopProcess()
	}
	last := originals[2]
	last.stopProcess()
	require.NoError(t, os.RemoveAll(last.getDataPath()))
	p.controllers = originals
	last.startProcess()
	last.waitForHealth(http.StatusOK)
}
