//go:build linux

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// Thread k is called k, and begins once the sync of thread k-1 has returned.
const (
	publishingProgram = `def publish(index):
    artifact = write_artifact("content %d" % index)
    sync_artifact(artifact)

def main():
    for index in range(1, 1 << 30):
        join_thread(spawn_thread(publish, index, name = str(index), labels = {"role": "worker"}))
        print("synced", index)
`
	syncLine = 3
)

func TestDownloadServesOnlyTheSyncsThatHaveReturned(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessLong(t)
	pool := harness.StartPool(t, nil, [][]string{{"--label", "role=worker"}, nil, nil, nil, nil})
	program := harness.WriteProgram(t, publishingProgram)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(program), "source"), []byte("content 0"), 0o644))
	build := harness.DecodeJSON[dapclient.Build](t, pool.Client.RunAllstop("run", program, "--detach", "--json").RequireSuccess(t)).Build
	pool.Client.WaitForLog(build, "synced 1")
	var pendingIndex int
	harness.WaitUntil(t, "a stop overtakes a sync", func() bool {
		threads := pool.Client.PauseBuild(build).Threads
		index := slices.IndexFunc(threads, func(thread dapclient.Thread) bool {
			return thread.Activity == "artifact" && thread.Frames[0].Line == syncLine
		})
		if index < 0 {
			pool.Client.RunAllstop("resume", build).RequireSuccess(t)
			return false
		}
		var err error
		pendingIndex, err = strconv.Atoi(threads[index].Name)
		require.NoError(t, err)
		return true
	})
	requireUnpublished := func() {
		result := downloadContent(t, pool, pendingIndex)
		require.Equal(t, 3, result.ExitCode)
		require.Contains(t, result.Stderr, "not found")
	}
	requirePublished := func() {
		for _, index := range []int{0, 1, pendingIndex - 1} {
			downloadContent(t, pool, index).RequireSuccess(t)
		}
	}
	requireUnpublished()
	requirePublished()

	// No other node has the label, so only the backups know what the shard has published.
	pool.Nodes[0].KillProcess()
	requirePublished()
	pool.Nodes[0].StartProcess()
	pool.WaitUntilHealthy()
	requireUnpublished()

	pool.Client.RunAllstop("resume", build).RequireSuccess(t)
	pool.Client.WaitForLog(build, "synced "+strconv.Itoa(pendingIndex))
	downloadContent(t, pool, pendingIndex).RequireSuccess(t)
}
