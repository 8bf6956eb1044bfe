package reapi

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness/knownbug"
)

func TestUnreadableEntriesOfAnOutputDirectoryAreCollected(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { require.NoError(t, exec.Command("chmod", "-R", "u+rwx", directory).Run()) })
	command := exec.Command("sh", "-ec", "mkdir -p out/deep; echo >out/deep/data; echo >out/program; chmod 0 out/deep/data out/deep; chmod 111 out/program out")
	command.Dir = directory
	require.NoError(t, command.Run())
	root, err := os.OpenRoot(directory)
	require.NoError(t, err)
	defer root.Close()
	collector := outputCollector{blobs: blobDirectory(t.TempDir()), root: root, action: &action{encodeName: func(name string) string { return name }}}
	tree, result := &repb.Tree{}, make(chan error)
	go func() {
		// The thread, for which root's permissions are checked like anybody's, ends with this goroutine.
		runtime.LockOSThread()
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		if err == nil {
			tree.Root, _, err = collector.storeDirectory("out", tree, map[string]bool{})
		}
		result <- err
	}()
	require.NoError(t, <-result)
	require.True(t, tree.Root.Files[0].IsExecutable)
	require.Equal(t, "data", tree.Children[0].Files[0].Name)
	require.False(t, tree.Children[0].Files[0].IsExecutable)
}

func TestWorkingDirectoryNeedsNoInput(t *testing.T) {
	f := startServer(t, 0)
	_, err := f.ExecuteAction(f.UploadAction(&repb.Action{}, &repb.Command{Arguments: []string{"true"}, WorkingDirectory: "main"}, nil))
	knownbug.ExpectFailure(t, "action-lacks-working-directory", true, err == nil)
}
