//go:build linux

// Package ninja_test tests `allstop ninja` on real processes.
package ninja_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// project is a source directory, whose subdirectory "out" is the build directory.
type project struct {
	t         *testing.T
	cluster   *harness.Cluster
	directory string
}

// newProject prepends the rule run to manifest, which executes $script.
func newProject(t *testing.T, cluster *harness.Cluster, manifest string, files map[string]string) *project {
	p := &project{t, cluster.WithTest(t), filepath.Join(harness.CreateSearchableDirectory(t), "my projèct")}
	p.writeFile("out/build.ninja", "rule run\n  command = $script\n"+manifest)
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

func (p *project) runNinja(arguments ...string) harness.Result {
	return p.cluster.RunAllstop(append([]string{"ninja", "-C", p.getPath("out")}, arguments...)...)
}

var explanationPattern = regexp.MustCompile(`explain: (.*?): `)

// requireEdges runs a build, checks which edges were out of date, and returns its stderr.
func (p *project) requireEdges(expected []string, arguments ...string) string {
	p.t.Helper()
	result := p.runNinja(append(arguments, "--explain")...)
	result.RequireSuccess(p.t)
	var names []string
	for _, match := range explanationPattern.FindAllStringSubmatch(result.Stderr, -1) {
		names = append(names, match[1])
	}
	require.ElementsMatch(p.t, expected, names, result.Stderr)
	return result.Stderr
}

func (p *project) requireFailure(exitCode int, message string, arguments ...string) harness.Result {
	p.t.Helper()
	result := p.runNinja(arguments...)
	require.Equal(p.t, exitCode, result.ExitCode, result.Stderr)
	require.Contains(p.t, result.Stderr, message)
	return result
}

// runOnCluster runs tests in parallel on one cluster.
func runOnCluster(t *testing.T, tests map[string]func(*testing.T, *harness.Cluster)) {
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}
