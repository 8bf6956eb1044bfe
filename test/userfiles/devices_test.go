//go:build linux

package userfiles_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

// deviceScript examines inputs, new files and a changed input. Its output has no device or inode number.
const deviceScript = `set -e
rm -rf new copy; mkdir -p new/directory; echo new >new/file; echo other >new/directory/file; ln new/file new/link; echo changed >changed
stat --format=%d SRC SRC/input SRC/directory/input . changed new new/file | uniq | wc -l
find SRC new changed -xdev -printf '%D\n' | uniq | wc -l
find SRC new changed -exec stat --format=%i {} + | sort -u | wc -l
find new -samefile new/file | sort
du -x --inodes SRC new | sort
tar --one-file-system -cf - -C SRC . | tar -tf - | sort
cp -rx new copy; find copy | sort
for name in SRC SRC/input new/file changed; do
	test "$(stat --format=%d:%i:%u:%g $name)" = "$(stat --format=%d:%i:%u:%g - <$name)"
	test "$(stat --format=%d:%i $name)" = "$(perl -e 'syscall(FSTAT, 0, $b = "x" x 256); print join ":", unpack "QQ", $b' <$name)"
done
test -O new/file; test -O SRC/input
`

func requireOneDevice(t *testing.T, cluster *harness.Cluster) {
	for user, adjust := range map[string]func(*userfiles.JobConfig){
		"edge":   func(*userfiles.JobConfig) {},
		"action": setAction,
	} {
		p := newProject(t, cluster, user, files{"src/input": "text", "src/equal": "text", "src/directory/input": "other", "build/changed": "old"})
		p.writeFiles(files{"script": strings.NewReplacer("SRC", p.getPath("src"), "FSTAT", strconv.Itoa(unix.SYS_FSTAT)).Replace(deviceScript)})
		p.requireLocalResult("sh ../script", adjust)
	}
}

func TestFilesHaveTheDeviceOfTheirDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl", "tar")
	runForAccounts(t, requireOneDevice)
}

func TestFilesHaveTheDeviceOfTheirDirectoryOnAHostWithASeccompListener(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a wrapped cluster")
	}
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl", "tar", "cc")
	wrapper := filepath.Join(t.TempDir(), "listener")
	require.NoError(t, os.WriteFile(wrapper+".c", []byte(harness.ListenerSource), 0o644))
	runOnHost(t, filepath.Dir(wrapper), "cc listener.c -o listener")
	if exec.Command(wrapper, "true").Run() != nil {
		t.Skip("this host has a listener already")
	}
	requireOneDevice(t, harness.StartWrappedCluster(t, 0, wrapper))
}
