// Package promises checks the product's documented promises from outside. README.md lists them.
package promises

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/promises/probe"
)

type object = dapclient.Object

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// writeWorkspace writes executable files by their relative paths, and returns the directory.
func writeWorkspace(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o755))
	}
	return directory
}

// assertKeys checks that the JSON object value has each of keys, spelled exactly.
func assertKeys(t *testing.T, value any, keys ...string) {
	t.Helper()
	for _, key := range keys {
		assert.Contains(t, value, key)
	}
}

func requireResult(t *testing.T, build dapclient.Build, expected string) {
	t.Helper()
	require.Equal(t, "succeeded", build.State, build.Error)
	require.JSONEq(t, expected, string(build.Result))
}

// inspectBuild returns a snapshot whose format has been checked.
func inspectBuild(t *testing.T, cluster *harness.Cluster, build string) dapclient.Snapshot {
	t.Helper()
	snapshot := cluster.InspectBuild(build)
	assert.Empty(t, probe.FindSnapshotViolations(snapshot))
	return snapshot
}

// pauseWhen leaves build paused in a complete stop that satisfies condition.
func pauseWhen(t *testing.T, cluster *harness.Cluster, build string, condition func(dapclient.Snapshot) bool) (snapshot dapclient.Snapshot) {
	t.Helper()
	harness.WaitUntil(t, "a stop shows the expected state", func() bool {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		if snapshot = inspectBuild(t, cluster, build); snapshot.Complete && condition(snapshot) {
			return true
		}
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return false
	})
	return snapshot
}

// findThread returns the thread called name, or the zero value.
func findThread(snapshot dapclient.Snapshot, name string) dapclient.Thread {
	if index := slices.IndexFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Name == name }); index >= 0 {
		return snapshot.Threads[index]
	}
	return dapclient.Thread{}
}

func encodeJSON(t *testing.T, value any) string {
	content, err := json.Marshal(value)
	require.NoError(t, err)
	return string(content)
}
