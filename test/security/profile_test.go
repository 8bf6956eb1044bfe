//go:build linux

package security_test

import (
	"compress/gzip"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// readProfile returns the decompressed profile at path, whose string table has the names of sample types and functions.
func readProfile(t *testing.T, path string) string {
	reader, err := gzip.NewReader(strings.NewReader(harness.ReadFile(t, path)))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return string(content)
}

func TestAdministratorsProfileMembers(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	getPath := func(name string) string { return filepath.Join(p.directory, name+".pprof") }
	runProfile := func(member, kind, name string, arguments ...string) harness.Result {
		return p.RunAllstop(append([]string{"profile", member, "--kind", kind, "--seconds", "2", "--output", getPath(name)}, arguments...)...)
	}
	build := p.SubmitProgram("def spin():\n    while True:\n        pass\n\ndef main():\n    print('on', get_node().name, 'spinning')\n    spin()\n")
	_, rest, _ := strings.Cut(p.WaitForLog(build, "spinning"), "] on ")
	busyNode := strings.Fields(rest)[0]

	// All kinds are recorded at the same time, and cpu twice.
	kinds := []string{"cpu", "cpu", "heap", "goroutine", "mutex", "trace"}
	results := make([]harness.Result, len(kinds))
	var group sync.WaitGroup
	for index, kind := range kinds {
		group.Go(func() { results[index] = runProfile(busyNode, kind, kind) })
	}
	group.Wait()
	if results[1].ExitCode != 0 {
		results[0], results[1] = results[1], results[0]
	}
	requireRefusal(t, results[0], exitUsage, "another cpu profile is being recorded")
	for _, result := range results[1:] {
		result.RequireSuccess(t)
	}
	for kind, expected := range map[string]string{"cpu": "go.starlark.net/starlark", "heap": "inuse_space", "goroutine": "node.RunDaemon", "mutex": "contentions"} {
		require.Contains(t, readProfile(t, getPath(kind)), expected, kind)
	}
	require.Regexp(t, `^go 1\.\d+ trace`, harness.ReadFile(t, getPath("trace"))[:16])
	p.RunAllstop("kill", build).RequireSuccess(t)

	runProfile("controller-0", "goroutine", "controller").RequireSuccess(t)
	require.Contains(t, readProfile(t, getPath("controller")), "controller.RunDaemon")
	audit := p.RunAllstop("audit").RequireSuccess(t)
	require.Regexp(t, `profile .*node `+busyNode+` heap`, audit)
	require.Regexp(t, `profile .*controller controller-0 goroutine`, audit)

	p.startNode("controller-0", p.issueCredentials("node", "controller-0"))
	p.waitForHealth("controller-0", "alive")
	requireRefusal(t, runProfile("controller-0", "heap", "refused"), exitUsage, "choose one with --role")
	runProfile("controller-0", "goroutine", "namesake", "--role", "node").RequireSuccess(t)
	require.Contains(t, readProfile(t, getPath("namesake")), "node.RunDaemon")

	requireRefusal(t, p.runAs(p.issueCredentials("user", "dimitra"), "profile", "node-0", "--output", getPath("refused")), exitPermission, "administrator")
	requireRefusal(t, runProfile("node-9", "heap", "refused"), exitUsage, `the pool has no member "node-9"`)
	requireRefusal(t, runProfile("node-0", "cpu", "refused", "--seconds", "301"), exitUsage, "seconds is 301, expected 1 to 300")
	p.KillMember("node-0")
	requireRefusal(t, runProfile("node-0", "heap", "refused"), exitPermission, "cannot profile node node-0")
	require.NoFileExists(t, getPath("refused"))
}
