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

// The script first outgrows its tmpfs, which has more than 1e9 blocks. tar makes the same comparison.
func TestDirectoryChangesOnlyIfAnEdgeOnTheDiskChangesIt(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "fallocate")
	p := newProject(t, startCluster(t), "archiver", files{"src/tree/input": "text", "script": `
for index in $(seq 600); do [ $(stat -f -c %b .) -gt 1000000000 ] || break; [ $index -gt 9 ] || fallocate -l 256M $(mktemp); sleep 0.1; done
status=$(stat --format=%z ../src/tree); sleep 0.05; cat ../src/tree/input
[ "$status" = "$(stat --format=%z ../src/tree)" ] || echo " changed"`})
	o := p.runScript("sh ../script")
	require.Empty(t, o.FallbackReason)
	require.Contains(t, o.output, "text")
	knownbug.ExpectFailure(t, "remote-edge-tar-directory", "text", o.output)
}

func TestDescriptorOfATaskHasTheDeviceOfItsFile(t *testing.T) {
	t.Parallel()
	skipWithoutVolumes(t)
	p := newProject(t, startCluster(t), "alice", files{
		"src/input": "text", "script": `sh -c 'exec stat --dereference --format=%d /proc/self/task/$$/fd/0 ../src/input' <../src/input | uniq -c | awk '{ print $1 }'`,
	})
	o := p.runScript("sh ../script")
	require.Empty(t, o.FallbackReason)
	require.Contains(t, []string{"2\n", "1\n1\n"}, o.output)
	knownbug.ExpectFailure(t, "task-descriptor-has-other-device", "2\n", o.output)
}
