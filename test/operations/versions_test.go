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

	"allstop/test/harness"
)

// buildOtherRelease builds a binary in which the version constants of the given source files are 999.
func buildOtherRelease(t *testing.T, sourcePaths ...string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, relativePath := range sourcePaths {
		path := harness.GetRepositoryPath(relativePath)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		changed := regexp.MustCompile(`(Version += "?)\d+`).ReplaceAll(source, []byte("${1}999"))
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

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	const expectedText = "install the same allstop release on both"
	binary := buildOtherRelease(t, "internal/transport/handshake.go")
	p := startPool(t, poolOptions{nodeCount: 2})

	result := harness.RunCommand(t, exec.Command(binary, "ps", "--config", p.getPath("operator.credentials")))
	requireRefusal(t, result, 3, expectedText)
	require.Contains(t, result.Stderr, "999")

	node := p.addNode()
	node.binary = binary
	node.startProcess()
	harness.WaitUntil(t, "the node logs the refusal", func() bool { return strings.Contains(node.readLog(), expectedText) })
	require.NotContains(t, p.runClient("nodes"), "name="+node.name)
	require.Positive(t, p.controllers[0].readMetric("allstop_connections_refused_total"))
}

func TestAnotherStoredFormatIsRefusedAndLeftIntact(t *testing.T) {
	binary := buildOtherRelease(t, "internal/consensus/storage.go", "internal/artifact/disk.go", "internal/client/config.go")
	p := startPool(t, poolOptions{nodeCount: 2})
	build := p.submitProgram("def main(): print('saved')")
	p.requireResult(build, "null")
	requireRefusal(t, harness.RunCommand(t, exec.Command(binary, "ps", "--config", p.getPath("operator.credentials"))), 2, "expected 999")

	for _, d := range []*daemon{p.nodes[0], p.nodes[1], p.controllers[0]} {
		d.stopProcess()
		d.binary = binary
		d.startProcess()
		require.Equal(t, 3, d.waitForExit())
		require.Regexp(t, regexp.QuoteMeta(d.getDataPath())+`.*format version is \W+\d+\W+.* 999`, d.readLog())
		d.binary = harness.GetBinary()
		d.startProcess()
	}
	p.waitUntilHealthy()
	require.Contains(t, p.runClient("logs", build), "saved")
}

func TestAnotherFormatOfBuildRecordsIsRefused(t *testing.T) {
	binary := buildOtherRelease(t, "internal/coordinator/logs.go", "internal/trace/collector.go")
	p := startPool(t, poolOptions{nodeCount: 2})
	build := p.submitProgram("def main(): print('saved')")
	p.requireResult(build, "null")
	p.controllers[0].stopProcess()
	p.controllers[0].binary = binary
	p.controllers[0].startProcess()
	p.waitUntilHealthy()
	requireRefusal(t, p.runAs("operator", "logs", build), 3, "log segment has format version 1, expected 999")
	requireRefusal(t, p.runAs("operator", "trace", build), 3, "trace segment has format version 1, expected 999")
}
