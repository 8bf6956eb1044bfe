//go:build linux

package operations_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// buildOtherRelease builds a binary in which the version constants of the given source files are 99.
func buildOtherRelease(t *testing.T, sourcePaths ...string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, relativePath := range sourcePaths {
		path := harness.GetRepositoryPath(relativePath)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		changed := regexp.MustCompile(`(Version += "?)\d+`).ReplaceAll(source, []byte("${1}99"))
		require.NotEqual(t, source, changed, "%s has no version constant", path)
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(relativePath, "/", "-"))
		require.NoError(t, os.WriteFile(replacements[path], changed, 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "allstop")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	harness.RunCommand(t, exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "allstop/cmd/allstop")).RequireSuccess(t)
	return binary
}

// restartWith replaces the daemon's process by one of binary.
func (d *daemon) restartWith(binary string) {
	if d.command != nil {
		d.stopProcess()
	}
	d.binary = binary
	d.startProcess()
}

// requireStartRefused checks that binary exits with code 3 and logs pattern, and starts the present release again.
func (d *daemon) requireStartRefused(binary, pattern string) {
	d.restartWith(binary)
	require.Equal(d.pool.t, 3, d.waitForExit())
	require.Regexp(d.pool.t, pattern, d.readLog())
	d.restartWith(harness.GetBinary())
}

func (p *pool) runRelease(binary string, arguments ...string) harness.Result {
	return harness.RunCommand(p.t, exec.Command(binary, append(arguments, "--config", p.getPath("operator.credentials"))...))
}

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	const expectedText = "install the same allstop release on both"
	binary := buildOtherRelease(t, "internal/net/transport/handshake.go")
	p := startPool(t, poolOptions{nodeCount: 2})

	result := p.runRelease(binary, "ps")
	requireRefusal(t, result, 3, expectedText)
	require.Contains(t, result.Stderr, "99")

	node := p.addNode()
	node.binary = binary
	node.startProcess()
	harness.WaitUntil(t, "the node logs the refusal", func() bool { return strings.Contains(node.readLog(), expectedText) })
	require.NotContains(t, p.runClient("nodes"), "name="+node.name)
	require.Positive(t, p.controllers[0].readMetric("allstop_connections_refused_total"))
}

func TestAnotherStoredFormatIsRefusedAndLeftIntact(t *testing.T) {
	binary := buildOtherRelease(t, "internal/control/consensus/storage.go", "internal/store/artifact/disk.go", "internal/client/config.go")
	p := startPool(t, poolOptions{nodeCount: 2})
	build := p.submitProgram("def main(): print('saved')")
	p.requireResult(build, "null")
	requireRefusal(t, p.runRelease(binary, "ps"), 2, "expected 99")

	for _, d := range []*daemon{p.nodes[0], p.nodes[1], p.controllers[0]} {
		d.requireStartRefused(binary, regexp.QuoteMeta(d.getDataPath())+`.*format version is \W+\d+\W+.* 99`)
	}
	p.waitUntilHealthy()
	require.Contains(t, p.runClient("logs", build), "saved")
}

func TestAnotherFormatOfCertificatesIsRefused(t *testing.T) {
	const expectedText = `certificate has format version "1", expected 99`
	binary := buildOtherRelease(t, "internal/net/identity/identity.go")
	p := startPool(t, poolOptions{nodeCount: 1})
	issue := exec.Command(binary, "credentials", "issue", "user", "ada", "--authority", p.getPath("authority"), "--output", p.getPath("ada.credentials"))
	for _, result := range []harness.Result{p.runRelease(binary, "ps"), harness.RunCommand(t, issue)} {
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, expectedText)
	}
	for _, d := range []*daemon{p.nodes[0], p.controllers[0]} {
		d.requireStartRefused(binary, `certificate has format version \W+1\W+ expected 99`)
	}
	p.waitUntilHealthy()
}

func TestAnotherFormatOfPoolSnapshotsAndWorkspacesIsRefused(t *testing.T) {
	binary := buildOtherRelease(t, "internal/control/poolstate/state.go", "internal/base/filetree/manifest.go")
	p := startPool(t, poolOptions{nodeCount: 2})
	const program = "def main(): return glob_sources('*')"
	build := p.submitProgram(program)
	p.requireResult(build, `["build.star"]`)

	result := p.runRelease(binary, "run", harness.WriteProgram(t, program))
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "format version is 99, expected 1")

	p.controllers[0].requireStartRefused(binary, "pool snapshot has format version 3, but this program reads version 99")
	p.waitUntilHealthy()
	p.requireResult(build, `["build.star"]`)
}

func TestAnotherFormatOfBuildStateIsRefused(t *testing.T) {
	binary := buildOtherRelease(t, "internal/control/coordinator/logs.go", "internal/threads/trace/collector.go", "internal/control/coordinator/outcome.go",
		"internal/control/debugserver/saver.go", "internal/threads/shard/state.go", "internal/language/interpreter/value/encode.go", "internal/client/localcluster/cluster_linux.go")

	t.Run("log, trace, outcome and debug state", func(t *testing.T) {
		p := startPool(t, poolOptions{nodeCount: 2})
		ended, large := p.submitProgram("def main(): print('saved')"), p.submitProgram("def main(): return 'x' * 10000")
		p.waitForBuild(ended)
		p.waitForBuild(large)
		stopped := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n    return 1")
		p.waitForLog(stopped, "started")
		p.runClient("pause", stopped)
		p.releaseThreads()

		p.controllers[0].restartWith(binary)
		p.waitUntilHealthy()
		requireRefusal(t, p.runAs("operator", "logs", ended), 3, "log segment has format version 1, expected 99")
		requireRefusal(t, p.runAs("operator", "trace", ended), 3, "trace segment has format version 1, expected 99")
		requireRefusal(t, p.runAs("operator", "wait", large), 3, "stored outcome has format version 1, expected 99")
		const reason = "debug state has format version 1, but this controller reads version 99"
		requireRefusal(t, p.runAs("operator", "resume", stopped), 2, reason)
		require.Contains(t, p.getBuild(stopped).WaitingReason, reason)

		p.controllers[0].restartWith(harness.GetBinary())
		p.waitUntilHealthy()
		p.requireResult(large, `"`+strings.Repeat("x", 10000)+`"`)
		require.Len(t, harness.DecodeJSON[dapclient.Snapshot](t, p.runClient("inspect", stopped, "--json")).Threads, 1)
		p.runClient("resume", stopped)
		p.requireResult(stopped, "1")
	})

	t.Run("shard snapshot and value", func(t *testing.T) {
		p := startPool(t, poolOptions{nodeCount: 3})
		const program = `
def work(argument):
    for round in range(1 << 30):
        print("round", round)
        sleep_ms(20)
def main(): join_thread(spawn_thread(work, 1, labels = {"name": "n3"}))
`
		ended := p.submitProgram("def main(): return 1")
		p.requireResult(ended, "1")
		for _, flag := range []string{"--json=false", "--json"} {
			requireRefusal(t, p.runRelease(binary, "wait", ended, flag), 3, "value has format version 1, expected 99")
		}

		node := p.addNode()
		node.startProcess()
		p.waitUntilHealthy()
		recovered := load{p, p.submitProgram(program)}
		recovered.waitForProgress()
		node.killProcess()
		node.restartWith(binary)
		require.Regexp(t, `shard \d+ has format version 2, expected 99`, p.waitForBuild(recovered.build).Error)
		require.Regexp(t, `value has format version (1, expected 99|99, expected 1)`, p.waitForBuild(p.submitProgram(`
def echo(argument): return argument
def relay(): return join_thread(spawn_thread(echo, 1, labels = {"name": "n3"}))
def main(): return join_thread(spawn_thread(relay, labels = {"name": "n0"}))
`)).Error)
	})

	t.Run("local cluster", func(t *testing.T) {
		cluster := harness.StartCluster(t, 3)
		for _, command := range []string{"up", "status", "down"} {
			result := harness.RunCommand(t, exec.Command(binary, "cluster", command, "--directory", cluster.Directory))
			require.NotZero(t, result.ExitCode)
			require.Contains(t, result.Stderr, "cluster.json has format version 1, expected 99")
		}
		require.Equal(t, "succeeded", cluster.RunProgram("def main(): pass").State)
	})
}
