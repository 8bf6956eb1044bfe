//go:build linux

package userfiles_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/test/harness"
)

func skipWithoutVolumes(t *testing.T) {
	if !kernel.HasVersion(6, 6) {
		t.Skip("before Linux 6.6, commands run on the disk and get the kernel's statuses")
	}
}

// The second script uses the copies that the first has left in the layer.
func TestInputsOfAnEdgeHaveOneLink(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gzip")
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "links", files{"src/input": "text", "src/directory/input": "other", "build/generated": "text"})
		p.requireLocalResult("stat --format=%h SRC/input SRC/directory/input generated")
		p.requireLocalResult("gzip --keep generated && rm generated.gz && find SRC -type f -links +1 | wc -l")
	})
}

func TestStatxRefusesInvalidArguments(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	script := fmt.Sprintf(`for ([0, %d], [0, %d], [%d, 0]) { print syscall(%d, 0, $path = "", %d | $$_[0], $$_[1], $buffer = "x" x 256) < 0 ? $! + 0 : 0, "\n" }`,
		unix.STATX_BASIC_STATS, uint32(unix.STATX__RESERVED), unix.AT_STATX_FORCE_SYNC|unix.AT_STATX_DONT_SYNC, unix.SYS_STATX, unix.AT_EMPTY_PATH)
	p := newProject(t, startCluster(t), "alice", files{"src/input": "text", "src/script.pl": script})
	p.requireLocalResult("perl SRC/script.pl <SRC/input")
}

// Each sleep exceeds the granularity of the kernel's timestamps. tar executes its checkpoint action before it reads the first file.
const directoryScript = `set -e
tar --checkpoint=1 --checkpoint-action=exec='sleep 0.05' --blocking-factor=1 -cf archive -C ../src tree || echo "tar has failed"
tar -tf archive | sort; rm archive
for command in 'cat ../src/changed/input' 'touch ../src/changed/new' 'rm ../src/changed/new'; do
	status=$(stat --format=%z ../src/changed); sleep 0.05; $command
	test "$status" = "$(stat --format=%z ../src/changed)" || echo "$command has changed the directory"
done
`

func TestDirectoryChangesOnlyIfAnEdgeChangesIt(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "tar")
	skipWithoutVolumes(t)
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "archiver", files{"src/tree/input": "text", "src/tree/directory/input": "other", "src/changed/input": "text\n", "script": directoryScript})
		p.requireLocalResult("sh ../script")
	})
}
