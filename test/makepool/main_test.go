//go:build linux

// Package makepool_test compares `allstop make` with GNU Make, and debugs its builds.
package makepool_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// project is a directory with a Makefile.
type project struct {
	t         *testing.T
	cluster   *harness.Cluster
	directory string
}

// newProject writes files, in which "\n>" begins a recipe.
func newProject(t *testing.T, cluster *harness.Cluster, files map[string]string) *project {
	harness.SkipWithoutPrograms(t, "make", "cc")
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 traces local commands")
	}
	p := &project{t, cluster, filepath.Join(harness.CreateSearchableDirectory(t), "my projèct")}
	for name, content := range files {
		p.writeFile(name, content)
	}
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) writeFile(name, content string) {
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	require.NoError(p.t, os.WriteFile(p.getPath(name), []byte(strings.ReplaceAll(content, "\n>", "\n\t")), 0o644))
}

func (p *project) waitForFile(name string) {
	harness.WaitUntil(p.t, name+" exists", func() bool {
		_, err := os.Stat(p.getPath(name))
		return err == nil
	})
}

// newMakeCommand returns a client with two cores.
func (p *project) newMakeCommand(arguments ...string) *exec.Cmd {
	command := p.cluster.NewCommand(append([]string{"make"}, arguments...)...)
	command.Dir = p.directory
	command.Env = append(command.Environ(), "ALLSTOP_EXPLAIN=1", "GOMAXPROCS=2", "MAKEFLAGS=", "XDG_CACHE_HOME="+p.getPath("../cache"))
	return command
}

func (p *project) runMake(arguments ...string) harness.Result {
	return harness.RunCommand(p.t, p.newMakeCommand(arguments...))
}

// startMake returns the client, which leads a process group, and the id of its build.
func (p *project) startMake(arguments ...string) (command *exec.Cmd, build string) {
	log, err := os.Create(p.getPath("../log"))
	require.NoError(p.t, err)
	defer log.Close()
	command = p.newMakeCommand(arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() {
		if command.ProcessState == nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The test has failed before its Wait.
		}
	})
	harness.WaitUntil(p.t, "the build has started", func() bool {
		build, _, _ = strings.Cut(regexp.MustCompile(`b-\d+: started`).FindString(p.readLog()), ":")
		return build != ""
	})
	return command, build
}

func (p *project) readLog() string { return harness.ReadFile(p.t, p.getPath("../log")) }

// listLocations maps each output in the explanations to "cache", "node" or "client".
func listLocations(explanations string) map[string]string {
	locations := map[string]string{}
	for _, match := range regexp.MustCompile(`allstop explain: (.*?): (cache hit|it ran on|it runs on this machine)`).FindAllStringSubmatch(explanations, -1) {
		locations[match[1]] = map[string]string{"cache hit": "cache", "it ran on": "node", "it runs on this machine": "client"}[match[2]]
	}
	return locations
}
