//go:build linux

package upgrade_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
	p.checkSuccess(p.submitBuild("alice", "succeed", "b-8"))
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
		p.checkSuccess("b-8")
	}
}

func (p *pool) issueAdministrator(name, controllerAddress string) {
	p.runAs("operator", "credentials", "issue", "administrator", name, "--authority", filepath.Join(p.Client.Directory, "authority"),
		"--controllers", controllerAddress, "--output", p.getConfigPath(name)).RequireSuccess(p.t)
}
