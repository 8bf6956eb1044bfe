//go:build linux

// Package ninja_test tests the language, flags and logs of `allstop ninja` on real processes.
package ninja_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// project is a source directory, whose subdirectory "out" is the build directory.
type project struct {
	t *testing.T
	// cluster is nil for builds without a pool.
	cluster   *harness.Cluster
	directory string
}

// runRule executes $script.
const runRule = "rule run\n  command = $script\n  description = $out\n"

// newProject prepends runRule to manifest.
func newProject(t *testing.T, cluster *harness.Cluster, manifest string, files map[string]string) *project {
	p := &project{t, cluster, filepath.Join(harness.CreateSearchableDirectory(t), "my projèct")}
	p.writeFile("out/build.ninja", runRule+manifest)
	for name, content := range files {
		p.writeFile(name, content)
	}
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) writeFile(name, content string) {
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	require.NoError(p.t, os.WriteFile(p.getPath(name), []byte(content), 0o755))
}

func (p *project) requireFile(name, expected string) {
	p.t.Helper()
	content, err := os.ReadFile(p.getPath(name))
	require.NoError(p.t, err)
	require.Equal(p.t, expected, string(content))
}

// newCommand sends every program to the pool, if there is one.
func (p *project) newCommand(arguments ...string) *exec.Cmd {
	arguments = append([]string{"ninja", "-C", p.getPath("out")}, arguments...)
	if p.cluster == nil {
		return harness.NewCommand(harness.NewContext(p.t), arguments...)
	}
	return p.cluster.WithTest(p.t).NewCommand(append(arguments, "--remote", "*", "--label", "os=linux")...)
}

func (p *project) runNinja(arguments ...string) harness.Result {
	return harness.RunCommand(p.t, p.newCommand(arguments...))
}

var statusPattern = regexp.MustCompile(`(?m)^\[\d+/\d+\] (\S+)`)

// requireEdges runs a build, and checks the first word of each status line.
func (p *project) requireEdges(expected []string, arguments ...string) harness.Result {
	p.t.Helper()
	result := p.runNinja(arguments...)
	var names []string
	for _, match := range statusPattern.FindAllStringSubmatch(result.RequireSuccess(p.t), -1) {
		names = append(names, match[1])
	}
	require.ElementsMatch(p.t, expected, names, result.Stdout+result.Stderr)
	return result
}

// requireFailure returns stdout followed by stderr.
func (p *project) requireFailure(exitCode int, message string, arguments ...string) string {
	p.t.Helper()
	result := p.runNinja(arguments...)
	require.Equal(p.t, exitCode, result.ExitCode, result.Stderr)
	require.Contains(p.t, result.Stdout+result.Stderr, message)
	return result.Stdout + result.Stderr
}

// runWithAndWithoutPool runs tests in parallel, each once without a pool and once on a cluster that they share.
func runWithAndWithoutPool(t *testing.T, tests map[string]func(*testing.T, *harness.Cluster)) {
	for mode, cluster := range map[string]*harness.Cluster{"local": nil, "pool": harness.StartCluster(t, 3, "--slots", "2")} {
		for name, test := range tests {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				test(t, cluster)
			})
		}
	}
}
