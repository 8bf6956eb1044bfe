//go:build linux

// Package installation_test checks the installed binary, the release archive and the systemd units.
package installation_test

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// runScript runs a Bash script in directory, with arguments as $0, $1 and so on, and returns its output.
func runScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	command := exec.Command("bash", append([]string{"-euc", "unset ALLSTOP_CONFIG; " + script}, arguments...)...)
	command.Dir = directory
	return harness.RunCommand(t, command).RequireSuccess(t)
}

// requireWorkingInstallation checks that directory has a static binary that runs the example beside it.
func requireWorkingInstallation(t *testing.T, directory string) {
	binary, err := elf.Open(filepath.Join(directory, "allstop"))
	require.NoError(t, err)
	defer binary.Close()
	require.Nil(t, binary.Section(".interp"), "the binary needs a dynamic linker")
	output := runScript(t, directory, "./allstop run examples/c/build.star --nodes 3 --output-directory output --json")
	require.Equal(t, "succeeded", harness.DecodeJSON[dapclient.Build](t, output).State)
	require.NotEmpty(t, runScript(t, directory, "output/app"))
}

func TestInstalledBinaryRunsAnExample(t *testing.T) {
	harness.SkipUnlessLong(t)
	directory := t.TempDir()
	runScript(t, harness.GetRepositoryPath(), `CGO_ENABLED=0 GOBIN=$0 go install -trimpath -buildvcs=false ./cmd/allstop; cp -R examples "$0"`, directory)
	requireWorkingInstallation(t, directory)
}

func TestReleaseArchiveRunsAnExample(t *testing.T) {
	harness.SkipUnlessLong(t)
	directory, script := t.TempDir(), harness.GetRepositoryPath("packaging", "release")
	refusal := harness.RunCommand(t, exec.Command(script, "latest"))
	require.Equal(t, 2, refusal.ExitCode, refusal.Stderr)
	require.Contains(t, refusal.Stderr, "expected one like v1.2.3")
	runScript(t, directory, `"$0" v1.2.3 . "$1"; sha256sum --check SHA256SUMS; tar -xf allstop-*.tar.gz`, script, "linux/"+runtime.GOARCH)
	directory = filepath.Join(directory, "allstop-v1.2.3-linux-"+runtime.GOARCH)
	requireWorkingInstallation(t, directory)
	require.Contains(t, runScript(t, directory, "./allstop version"), "allstop v1.2.3 ")
	require.Contains(t, runScript(t, directory, "source completions/allstop.bash; complete -p allstop"), "__start_allstop")
	require.FileExists(t, filepath.Join(directory, "systemd", "allstop-node.service"))
	require.FileExists(t, filepath.Join(directory, "CHANGELOG.md"), "docs/operations.md refers to it for the upgrade steps")
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip(err)
	}
	for _, name := range []string{"allstop-controller.service", "allstop-node.service"} {
		unit, err := os.ReadFile(harness.GetRepositoryPath("packaging", "systemd", name))
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(unit), "/usr/local/bin/allstop", harness.GetBinary())), 0o644))
		result := harness.RunCommand(t, exec.Command("systemd-analyze", "verify", path))
		result.RequireSuccess(t)
		// An unknown directive is only a warning.
		require.NotContains(t, result.Stderr, name)
	}
}
