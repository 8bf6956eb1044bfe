//go:build linux

package userfiles_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/test/harness"
)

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
for command in 'cat ../src/changed/input' 'touch ../src/changed/directory/new' 'rm ../src/changed/directory/new' 'touch ../src/changed/new' 'rm ../src/changed/new'; do
	status=$(stat --format=%z ../src/changed); sleep 0.05; $command
	test "$status" = "$(stat --format=%z ../src/changed)" || echo "$command has changed the directory"
done
`

func TestDirectoryChangesOnlyIfAnEdgeChangesIt(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "tar")
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "archiver", files{"src/tree/input": "text", "src/tree/directory/input": "other", "src/changed/input": "text\n", "script": directoryScript})
		p.writeFiles(files{"src/changed/directory/input": ""})
		p.requireLocalResult("sh ../script")
	})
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
	require.Equal(t, "text", o.output)
}

// On the disk, every system call of the script stops at its entry and its exit.
func TestEdgeOnTheDiskListsADirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "fallocate")
	p := newProject(t, startCluster(t), "lister", files{"src/tree/first": "", "src/tree/second": "", "script": `
for index in $(seq 600); do [ $(stat -f -c %b .) -gt 1000000000 ] || break; [ $index -gt 9 ] || fallocate -l 256M $(mktemp); sleep 0.1; done
[ $(stat -f -c %b .) -lt 1000000000 ] && timeout -s KILL 60 ls ../src/tree`})
	o := p.runScript("sh ../script")
	require.Empty(t, o.FallbackReason)
	require.Equal(t, "first\nsecond\n", o.output)
}

// A program that counts subdirectories by links must not take the directory for a leaf.
func TestLinkCountOfADirectoryIsStableAndHidesNoSubdirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/tree/a/input": "", "src/tree/b/input": "", "script": `cd ../src/tree
count=$(stat --format=%h .); cat a/input b/input; test $count = $(stat --format=%h .) && test $count = 1 -o $count = 4`})
	p.requireLocalResult("sh ../script")
}

func TestDescriptorOfATaskHasTheDeviceOfItsFile(t *testing.T) {
	t.Parallel()
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "alice", files{
			"src/input": "text", "script": `sh -c 'exec stat --dereference --format=%d:%i /proc/self/task/$$/fd/0 ../src/input' <../src/input | uniq | wc -l`,
		})
		p.requireLocalResult("sh ../script")
	})
}

// entrySource prints each entry of its arguments whose d_ino differs from its st_ino, or from that of a second listing.
const entrySource = `#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
int main(int count, char **arguments) {
	while (--count) {
		struct dirent **first, **second;
		struct stat status;
		int directory = open(arguments[count], O_RDONLY), size = scandir(arguments[count], &first, 0, alphasort);
		for (int index = 0; index < size; index++)
			if (fstatat(directory, first[index]->d_name, &status, AT_SYMLINK_NOFOLLOW) || status.st_ino != first[index]->d_ino) puts(first[index]->d_name);
		printf("%d %d\n", size, scandir(arguments[count], &second, 0, alphasort));
		for (int index = 0; index < size; index++)
			if (first[index]->d_ino != second[index]->d_ino) puts(first[index]->d_name);
	}
}
`

// The second run finds the files of the first in the layer. find compares d_ino before it examines a file.
func TestListingShowsTheInodeNumbersOfStat(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "lister", files{
			"src/tree/input": "a", "src/tree/other": "b", "src/tree/directory/input": "c", "src/tree/link": "-> input", "src/entries.c": entrySource,
			"build/changed": "d", "build/kept": "e", "build/directory/input": "f", "script": `set -e
rm -rf new; mkdir -p first/inner; echo >first/file; echo >first/inner/file; ls -i first/inner >/dev/null; mv first new; echo g >changed; echo >directory/new
find ../src/tree -samefile ../src/tree/other; ../src/entries ../src/tree ../src/tree/directory . new new/inner directory; cat ../src/tree/input kept`,
		})
		runOnHost(t, p.getPath("src"), "cc entries.c -o entries")
		p.requireLocalResult("sh ../script")
		p.requireLocalResult("sh ../script again")
	})
}

// The agent cannot stop a thread that has another tracer, and leaves its listings to the kernel.
func TestEdgeListsADirectoryUnderItsOwnTracer(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "strace")
	p := newProject(t, startCluster(t), "alice", files{"src/tree/a": "", "src/tree/b": ""})
	p.requireLocalResult("strace -o /dev/null ls SRC/tree")
}

func TestEdgeHasTheIDsOfItsClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "tar")
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		p := newProject(t, cluster, "owner", files{"src/tree/input": "text"})
		p.requireLocalResult("id -un; id -g; stat --format=%U:%G SRC/tree SRC/tree/input; tar -cf archive -C SRC tree")
		if os.Geteuid() == 0 {
			p.requireLocalResult("mkdir new; echo text >new/file; chmod 0 new; cat new/file; echo >new/other; chmod 700 new; rm -r new")
		}
	})
}

// An agent that is not root may not enter /proc/PID/fd of such a process, unless its namespace has the uid 0.
func TestProcessThatIsNotDumpableSeesOneIdentityOfAFile(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	script := fmt.Sprintf(`syscall(%d, %d, 0) == 0 or die; open FILE, $ARGV[0] or die; print "@{[(stat FILE)[0, 1]]}" eq "@{[(stat $ARGV[0])[0, 1]]}"; print flock FILE, 1`,
		unix.SYS_PRCTL, unix.PR_SET_DUMPABLE)
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		j := newProject(t, cluster, "alice", files{"src/input": "text", "src/script.pl": script}).beginJob("perl SRC/script.pl SRC/input")
		j.editHints = func(hints *pb.FileHints) { hints.UserId, hints.GroupId = 1001, 1001 }
		o := j.runOnce()
		require.Empty(t, o.FallbackReason+o.ChangedPath)
		require.Equal(t, "11", o.output)
	})
}

func TestParentOfARemovedWorkingDirectoryHasTheFilesOfTheClient(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"build/input": "text\n", "build/log": "old\n", "script": `set -e
(mkdir removed; cd removed; rmdir ../removed; cat ./../input; echo new >>../log; cat ../log)
mkdir -p outer/inner; cd outer/inner; rm -r ../../outer; cat ../../input`})
	p.requireLocalResult("sh ../script")
}
