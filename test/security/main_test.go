//go:build linux

// Package security_test checks the rules of docs/security.md and docs/limits.md on real processes.
package security_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

const (
	exitBuildFailed = 1
	exitUsage       = 2
	exitPermission  = 3
)

// idleProgram logs the digest of a synced artifact, and runs until it is killed.
const idleProgram = `
def main():
    print("digest", sync_artifact(write_artifact("confidential")).digest)
    sleep_ms(3600000)
`

// pool is a local cluster with further users and nodes. Its own configuration is an administrator's.
type pool struct {
	*harness.Cluster
	t                 *testing.T
	directory         string
	controllerAddress string
}

func startPool(t *testing.T) *pool {
	p := &pool{Cluster: harness.StartCluster(t, 3, "--controllers", "1"), t: t, directory: harness.CreateSearchableDirectory(t)}
	p.controllerAddress = p.GetMember("controller-0").Address
	return p
}

// runSubtest runs test with the same pool.
func (p *pool) runSubtest(name string, test func(t *testing.T, p *pool)) {
	p.t.Run(name, func(t *testing.T) {
		shared := *p
		shared.Cluster, shared.t = p.WithTest(t), t
		test(t, &shared)
	})
}

func (p *pool) getAuthorityPath() string { return filepath.Join(p.Directory, "credentials") }

func (p *pool) getMemberCredentialsPath(name string) string {
	return filepath.Join(p.getAuthorityPath(), name+".pem")
}

// issueCredentials returns the path of a new client configuration or, for a daemon, PEM bundle.
func (p *pool) issueCredentials(role, name string, arguments ...string) string {
	p.t.Helper()
	path := filepath.Join(p.directory, role+"-"+name)
	if role == "user" || role == "administrator" {
		arguments = append(arguments, "--controllers", p.controllerAddress)
	}
	arguments = append([]string{"credentials", "issue", role, name, "--authority", p.getAuthorityPath(), "--output", path}, arguments...)
	harness.RunAllstop(p.t, arguments...).RequireSuccess(p.t)
	return path
}

func (p *pool) runAs(configPath string, arguments ...string) harness.Result {
	p.t.Helper()
	return harness.RunAllstop(p.t, append([]string{"--config", configPath}, arguments...)...)
}

// submitIdleBuild runs idleProgram, and returns the build and the digest of its artifact.
func (p *pool) submitIdleBuild(configPath string) (build, digest string) {
	p.t.Helper()
	output := p.runAs(configPath, "run", harness.WriteProgram(p.t, idleProgram), "--detach", "--json").RequireSuccess(p.t)
	build = harness.DecodeJSON[dapclient.Build](p.t, output).Build
	words := strings.Fields(p.WaitForLog(build, "digest"))
	return build, words[len(words)-1]
}

func (p *pool) listNodeArguments(name, credentialsPath string) []string {
	return []string{"node", "--listen", "127.0.0.1:0", "--controllers", p.controllerAddress, "--credentials", credentialsPath,
		"--data-directory", p.getDataPath(name), "--label", "name=" + name}
}

func (p *pool) getDataPath(node string) string { return filepath.Join(p.directory, node+"-data") }

// startNode starts an agent as an operator would, with the label name, and returns its pid once it is alive.
func (p *pool) startNode(name, credentialsPath string, arguments ...string) int {
	p.t.Helper()
	command := harness.NewCommand(harness.NewContext(p.t), append(p.listNodeArguments(name, credentialsPath), arguments...)...)
	var log bytes.Buffer
	command.Env, command.Stderr = append(command.Env, "AGENT_SECRET=confidential"), &log
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		require.NoError(p.t, command.Wait(), &log)
	})
	p.waitForHealth(name, "alive")
	return command.Process.Pid
}

func (p *pool) waitForHealth(node, health string) {
	p.t.Helper()
	harness.WaitUntil(p.t, node+" is "+health, func() bool {
		for line := range strings.Lines(p.RunAllstop("nodes").Stdout) {
			if strings.HasPrefix(line, node+" ") && strings.Contains(line, health) {
				return true
			}
		}
		return false
	})
}

// evaluateOnNode returns the result of a thread with body, which runs on an agent from startNode.
func evaluateOnNode[Result any](p *pool, node, body string) Result {
	p.t.Helper()
	source := fmt.Sprintf("def work():\n%s\ndef main():\n    return join_thread(spawn_thread(work, labels = {'name': %q}))\n", body, node)
	return getResult[Result](p.t, p.RunAllstop("run", harness.WriteProgram(p.t, source), "--json"))
}

// getResult decodes the build's result in the output of a successful run or wait with --json.
func getResult[Result any](t *testing.T, result harness.Result) Result {
	t.Helper()
	return harness.DecodeJSON[struct{ Result Result }](t, result.RequireSuccess(t)).Result
}

// requireRefusal checks the exit code, and that the error matches the regular expression pattern.
func requireRefusal(t *testing.T, result harness.Result, exitCode int, pattern string) {
	t.Helper()
	tail := result.Stderr[max(0, len(result.Stderr)-4096):]
	require.Equal(t, exitCode, result.ExitCode, tail)
	require.Regexp(t, pattern, tail)
}

// writeFiles creates a directory with the content of files under their relative paths.
func writeFiles(t *testing.T, files map[string]string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return directory
}

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a process as another user")
	}
}
