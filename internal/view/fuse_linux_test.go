package view

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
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
	otherVariants["fuse-observer"] = runBelowObserver
	otherVariants["fuse-trees"] = func(b *testing.B, script string) {
		defer mountLoopback(b, *projectDirectory)()
		require.NoError(b, syscall.Mount(fuseMountPoint, *projectDirectory, "", syscall.MS_BIND, ""))
		require.NoError(b, exec.Command("sh", "-c", script).Run())
		require.NoError(b, syscall.Unmount(*projectDirectory, syscall.MNT_DETACH))
	}
	otherVariants["fuse-all"] = func(b *testing.B, script string) {
		defer mountLoopback(b, "/")()
		shell := exec.Command("chroot", fuseMountPoint, "sh", "-c", script)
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

// lookupObserver has the host's directories and no files. As the top lower layer of an overlay it learns of each
// path once, while all reads go to the layer below it.
type lookupObserver struct {
	fuse.RawFileSystem
	mutex sync.Mutex
	// paths is indexed by node id.
	paths []string
}

func (o *lookupObserver) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	path := o.paths[header.NodeId] + "/" + name
	if !readStamp(path).isDirectory() {
		return fuse.ENOENT
	}
	*out = fuse.EntryOut{NodeId: uint64(len(o.paths)), EntryValid: 3600, AttrValid: 3600, Attr: fuse.Attr{Ino: uint64(len(o.paths)), Mode: typeDirectory | 0o777, Nlink: 1}}
	o.paths = append(o.paths, path)
	return fuse.OK
}

func (o *lookupObserver) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{AttrValid: 3600, Attr: fuse.Attr{Ino: in.NodeId, Mode: typeDirectory | 0o777, Nlink: 1}}
	return fuse.OK
}

func runBelowObserver(b *testing.B, script string) {
	require.NoError(b, syscall.Mount("tmpfs", fuseMountPoint, "tmpfs", 0, ""))
	for _, name := range []string{"observer", "upper", "work", "root"} {
		require.NoError(b, os.Mkdir(fuseMountPoint+"/"+name, 0o755))
	}
	observer := &lookupObserver{RawFileSystem: fuse.NewDefaultRawFileSystem(), paths: []string{"", ""}}
	server, err := fuse.NewServer(observer, fuseMountPoint+"/observer", &fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true})
	require.NoError(b, err)
	go server.Serve()
	options := fmt.Sprintf("userxattr,lowerdir=%[1]s/observer:/,upperdir=%[1]s/upper,workdir=%[1]s/work", fuseMountPoint)
	require.NoError(b, syscall.Mount("overlay", fuseMountPoint+"/root", "overlay", 0, options))
	shell := exec.Command("chroot", fuseMountPoint+"/root", "sh", "-c", script)
	output, err := shell.CombinedOutput()
	require.NoError(b, err, "%s", output)
	require.NoError(b, syscall.Unmount(fuseMountPoint, syscall.MNT_DETACH))
}

func (*lookupObserver) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{NameLen: 255}
	return fuse.OK
}
