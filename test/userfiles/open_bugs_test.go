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
