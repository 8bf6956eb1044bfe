//go:build linux

package userfiles_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// A node that runs its commands on the disk shows one device.
func TestFilesHaveTheDeviceOfTheirDirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/input": "text"})
	o := p.runScript("stat --format=%d SRC SRC/input | uniq | wc -l")
	require.Empty(t, o.FallbackReason)
	knownbug.AllowFailure(t, "remote-edge-omits-files-of-one-file-system", "1\n", o.output)
}

func TestLockOfTheClientIsVisibleToAnEdge(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "flock")
	p := newProject(t, startCluster(t), "alice", files{"src/lock": ""})
	file, err := os.Open(p.getPath("src/lock"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	o := p.runScript("flock -n SRC/lock true")
	knownbug.ExpectFailure(t, "V10", true, o.exitCode != 0 || o.FallbackReason != "")
}
