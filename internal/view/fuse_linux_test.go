package view

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// These variants are lower bounds for views that use FUSE: they neither record nor fetch, and have no sandbox. Each
// command needs a new mount, because the kernel would not repeat the lookups of an earlier one. Run them as root, below unshare -m.
func init() {
	if os.Getenv("VIEW_BENCHMARK_FUSE") == "" {
		return
	}
	otherVariants["fuse-trees"] = func(b *testing.B, script string) {
		defer mountLoopback(b, *projectDirectory)()
		require.NoError(b, syscall.Mount(fuseMountPoint, *projectDirectory, "", syscall.MS_BIND, ""))
		require.NoError(b, exec.Command("sh", "-c", script).Run())
		require.NoError(b, syscall.Unmount(*projectDirectory, syscall.MNT_DETACH))
	}
	otherVariants["fuse-all"] = func(b *testing.B, script string) {
		defer mountLoopback(b, "/")()
		shell := exec.Command("sh", "-c", script)
		shell.SysProcAttr = &syscall.SysProcAttr{Chroot: fuseMountPoint}
		output, err := shell.CombinedOutput()
		require.NoError(b, err, "%s", output)
	}
}

const fuseMountPoint = "/mnt"

func mountLoopback(b *testing.B, directory string) (unmount func()) {
	root, err := fs.NewLoopbackRoot(directory)
	require.NoError(b, err)
	if directory != "/" {
		// The server must not see its own mount at directory.
		handle, err := os.Open(directory)
		require.NoError(b, err)
		b.Cleanup(func() { handle.Close() })
		root, err = fs.NewLoopbackRoot(fmt.Sprintf("/proc/self/fd/%d/", handle.Fd()))
		require.NoError(b, err)
	}
	timeout := time.Hour
	_, err = fs.Mount(fuseMountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true},
		EntryTimeout: &timeout, AttrTimeout: &timeout, NegativeTimeout: &timeout,
	})
	require.NoError(b, err)
	return func() { require.NoError(b, syscall.Unmount(fuseMountPoint, syscall.MNT_DETACH)) }
}
