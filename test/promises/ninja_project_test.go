//go:build linux

package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// ninjaProject is a checkout whose build directory is its subdirectory "out".
type ninjaProject struct {
	t         *testing.T
	cluster   *harness.Cluster
	directory string
}

// newNinjaProject replaces CHECKOUT in manifest with the path of the checkout, and then runs script there.
func newNinjaProject(t *testing.T, cluster *harness.Cluster, name, manifest, script string) *ninjaProject {
	p := &ninjaProject{t, cluster.WithTest(t), filepath.Join(harness.CreateSearchableDirectory(t), name)}
	require.NoError(t, os.MkdirAll(p.getPath("out"), 0o755))
	require.NoError(t, os.WriteFile(p.getPath("out/build.ninja"), []byte(strings.ReplaceAll(manifest, "CHECKOUT", p.directory)), 0o644))
	p.runScript(script)
	return p
}

func (p *ninjaProject) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *ninjaProject) runScript(script string) string {
	p.t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = p.directory
	return harness.RunCommand(p.t, command).RequireSuccess(p.t)
}

func (p *ninjaProject) newCommand(arguments ...string) *exec.Cmd {
	return p.cluster.NewCommand(append([]string{"ninja", "-C", p.getPath("out"), "--explain"}, arguments...)...)
}

// runBuild returns the explanations and the summary.
func (p *ninjaProject) runBuild(arguments ...string) string {
	p.t.Helper()
	result := harness.RunCommand(p.t, p.newCommand(arguments...))
	result.RequireSuccess(p.t)
	return result.Stderr
}

// removeOutputs leaves only the manifest in the build directory.
func (p *ninjaProject) removeOutputs() {
	p.runScript("find out -mindepth 1 ! -name build.ninja -delete")
}

// requireOutputsOfNinja replaces the build directory with that of a clean build by Ninja, which must have the same outputs.
func (p *ninjaProject) requireOutputsOfNinja(message string) {
	p.t.Helper()
	actual := p.runScript("sha256sum out/*")
	p.removeOutputs()
	p.runScript("ninja -j4 -C out")
	require.Equal(p.t, p.runScript("sha256sum out/*"), actual, message)
}
