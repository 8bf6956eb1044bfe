//go:build linux

package upgrade_test

import (
	"archive/zip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestReleasedPoolKeepsGroupsQuotasAndPriorities(t *testing.T) {
	archive, err := zip.OpenReader(getArchivePath("814fc310"))
	require.NoError(t, err)
	defer archive.Close()
	p := startPool(t)
	p.restoreDataDirectories(archive)
	p.startDaemons()
	harness.RunAllstop(t, "credentials", "issue", "user", "erin", "--group", "team", "--authority", filepath.Join(p.Client.Directory, "authority"),
		"--controllers", strings.Join(p.controllerAddresses, ","), "--output", p.getConfigPath("erin")).RequireSuccess(t)
	require.Equal(t, 3, p.runAs("erin", "logs", "b-1").ExitCode)
	p.runAs("operator", "share", "b-1", "@team").RequireSuccess(t)
	p.runAs("operator", "quota", "set", "alice", "--stored-mib", "0").RequireSuccess(t)
	program := harness.WriteProgram(t, "def main(): pass")
	p.runAs("erin", "run", program, "--priority", "low").RequireSuccess(t)

	for _, daemon := range p.listDaemons() {
		daemon.KillProcess()
	}
	p.startDaemons()
	p.runAs("erin", "logs", "b-1").RequireSuccess(t)
	require.Contains(t, p.runAs("alice", "run", program).Stderr, "the quota is 0 MiB")
	builds := p.runAs("erin", "ps", "--all").RequireSuccess(t)
	require.Regexp(t, `erin +succeeded .* low priority\n`, builds)
	require.Equal(t, 1, strings.Count(builds, "low priority"))
}
