//go:build linux

// Package ninjapool_test tests what the pool adds to `allstop ninja`: remote edges, their failures, and debugging.
package ninjapool_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// clientVariable is set for commands on the client, and not for those on nodes.
const clientVariable = "IS_CLIENT"

// project is a source directory, whose subdirectory "out" is the build directory.
type project struct {
	t         *testing.T
	cluster   *harness.Cluster
	directory string
}

// newProject prepends two lines to manifest: the rule run, which executes $script. The scripts among files whose names end in .tool may run on the pool.
func newProject(t *testing.T, cluster *harness.Cluster, manifest string, files map[string]string) *project {
	p := &project{t, cluster.WithTest(t), filepath.Join(harness.CreateSearchableDirectory(t), "my projèct")}
	p.writeFile("out/build.ninja", "rule run\n  command = $script\n"+manifest)
	p.writeFile(".allstopremote", "*.tool\n")
	for name, content := range files {
		if strings.HasSuffix(name, ".tool") {
			content = "#!/bin/sh\n" + content
		}
		p.writeFile(name, content)
	}
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) writeFile(name, content string) {
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	require.NoError(p.t, os.WriteFile(p.getPath(name), []byte(content), 0o755))
}

func (p *project) readFile(name string) string {
	p.t.Helper()
	return harness.ReadFile(p.t, p.getPath(name))
}

func (p *project) newCommand(arguments ...string) *exec.Cmd {
	command := p.cluster.NewCommand(arguments...)
	command.Env = append(command.Environ(), clientVariable+"=1", "XDG_CACHE_HOME="+p.getPath("../cache"))
	return command
}

func (p *project) newNinjaCommand(arguments ...string) *exec.Cmd {
	return p.newCommand(append([]string{"ninja", "-C", p.getPath("out"), "--explain"}, arguments...)...)
}

func (p *project) runNinja(arguments ...string) harness.Result {
	return harness.RunCommand(p.t, p.newNinjaCommand(arguments...))
}

var explanationPattern = regexp.MustCompile(`allstop explain: (.*?): (cache hit|it ran on node|it runs on this machine)`)

// requireRuns runs a build, checks where each edge last ran, and returns its stderr. The values of expected are "cache", "node" and "client".
func (p *project) requireRuns(expected map[string]string, arguments ...string) string {
	p.t.Helper()
	result := p.runNinja(arguments...)
	result.RequireSuccess(p.t)
	p.requireLocations(expected, result.Stderr)
	return result.Stderr
}

// requireLocations is the check of requireRuns, for the output of a build.
func (p *project) requireLocations(expected map[string]string, output string) {
	p.t.Helper()
	locations := map[string]string{}
	for _, match := range explanationPattern.FindAllStringSubmatch(output, -1) {
		locations[match[1]] = map[string]string{"cache hit": "cache", "it ran on node": "node", "it runs on this machine": "client"}[match[2]]
	}
	require.Equal(p.t, expected, locations, output)
}

func (p *project) requireNoWork() {
	p.t.Helper()
	result := p.runNinja()
	require.Contains(p.t, result.RequireSuccess(p.t), "no work to do", result.Stderr)
}

// runningBuild is an invocation in the background.
type runningBuild struct {
	t       *testing.T
	command *exec.Cmd
	lines   *bufio.Scanner
	text    strings.Builder
}

func (p *project) startNinja(arguments ...string) *runningBuild {
	command := p.newNinjaCommand(arguments...)
	output, err := command.StderrPipe()
	require.NoError(p.t, err)
	// A suspended client would get SIGHUP if the process group of the test became orphaned.
	command.Stdout, command.SysProcAttr = command.Stderr, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(p.t, command.Start())
	return &runningBuild{t: p.t, command: command, lines: bufio.NewScanner(output)}
}

// waitForLine returns the groups of the next line that matches pattern.
func (b *runningBuild) waitForLine(pattern string) []string {
	b.t.Helper()
	for b.lines.Scan() {
		b.text.WriteString(b.lines.Text() + "\n")
		if match := regexp.MustCompile(pattern).FindStringSubmatch(b.lines.Text()); match != nil {
			return match[1:]
		}
	}
	require.FailNow(b.t, "no line matches "+pattern, b.text.String())
	return nil
}

// requireExit returns the whole output.
func (b *runningBuild) requireExit(exitCode int) string {
	b.t.Helper()
	for b.lines.Scan() {
		b.text.WriteString(b.lines.Text() + "\n")
	}
	_ = b.command.Wait() // The exit code is checked.
	require.Equal(b.t, exitCode, b.command.ProcessState.ExitCode(), b.text.String())
	return b.text.String()
}

// runOnCluster runs tests in parallel on one cluster.
func runOnCluster(t *testing.T, tests map[string]func(*testing.T, *harness.Cluster)) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}
