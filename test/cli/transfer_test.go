//go:build linux

package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Each transfer takes 6 s, for which probes wait behind it.
func TestSlowLinkCarriesAnUploadAndADownload(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	program, directory := harness.WriteProgram(t, "def main():\n    return {'copy': get_source('data')}\n"), t.TempDir()
	cluster.WriteRandomFile(program, "data", 1_500_000)
	config := cluster.WriteSlowConfig(250_000)
	result := cluster.RunAllstop("run", program, "--config", config)
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "Waiting for the upload of the workspace")

	result = cluster.RunAllstop("wait", "b-1", "--config", config, "--output-directory", directory)
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "Waiting for the download")
	require.True(t, harness.ReadFile(t, filepath.Join(filepath.Dir(program), "data")) == harness.ReadFile(t, filepath.Join(directory, "copy")))
}
