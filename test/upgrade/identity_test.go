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

// A released disk has no pool identity, so the disks of the same pool and of another one look alike.
func TestReleasedDiskJoinsMigratedPool(t *testing.T) {
	openArchive := func(release string) fs.FS {
		archive, err := zip.OpenReader(getArchivePath(release))
		require.NoError(t, err)
		t.Cleanup(func() { archive.Close() })
		return archive
	}
	p := startPool(t)
	p.restoreDataDirectories(openArchive("d0559017"))
	p.startDaemons()
	build := p.submitBuild("alice", "succeed", "new")
	p.checkSuccess(build)
	controller := p.Controllers[0]
	listAuditRecords := func() string {
		return p.runAs("only", "audit", "b-1", "--json").RequireSuccess(t)
	}
	p.issueAdministrator("only", p.controllerAddresses[0])
	expected := listAuditRecords()

	for _, release := range []string{"d0559017", "0962a31"} {
		controller.KillProcess()
		data, err := fs.Sub(openArchive(release), controller.Name)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(controller.DataDirectory))
		require.NoError(t, os.CopyFS(controller.DataDirectory, data))
		controller.StartProcess()
		p.WaitUntilHealthy()
		require.Equal(t, expected, listAuditRecords(), release)
		require.FileExists(t, filepath.Join(controller.DataDirectory, "raft.db.unidentified"))
		p.checkSuccess(build)
	}
}

func (p *pool) issueAdministrator(name, controllerAddress string) {
	p.runAs("operator", "credentials", "issue", "administrator", name, "--authority", filepath.Join(p.Client.Directory, "authority"),
		"--controllers", controllerAddress, "--output", p.getConfigPath(name)).RequireSuccess(p.t)
}

// A node that has stored no trace of a restored build has no evidence of its pool, so an operator declares it.
func TestRestoreOfAReleasedBackupAcceptsLaterNodes(t *testing.T) {
	archive, err := zip.OpenReader(getArchivePath("d0559017"))
	require.NoError(t, err)
	defer archive.Close()
	p := startPool(t)
	p.restoreDataDirectories(archive)
	p.startDaemons()
	originals := slices.Clone(p.Nodes)
	added := []*harness.Daemon{p.AddNode(), p.AddNode()}
	p.WaitUntilHealthy()
	for _, node := range originals {
		p.runAs("operator", "drain", node.Name).RequireSuccess(t)
	}
	for _, daemon := range p.listDaemons() {
		daemon.KillProcess()
	}

	p.Nodes = nil
	p.restoreDataDirectories(archive)
	p.Nodes = added
	for _, node := range added {
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "pool.json")))
	}
	removeSegments(t, added[0].DataDirectory)
	harness.RunAllstop(t, "node", "adopt", "--data-directory", added[0].DataDirectory).RequireSuccess(t)
	p.startDaemons()
	p.runAs("operator", "artifact", "get", computeSyncedDigest("b-1"), "--output", filepath.Join(t.TempDir(), "synced")).RequireSuccess(t)
}
