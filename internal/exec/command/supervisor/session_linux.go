package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// mountDirectory mounts request.Directory at SandboxPath. For a session it mounts an overlay instead, with
// the examined command's directory as the lowest layer and a tmpfs for all changes.
func mountDirectory(request *PrepareRequest) error {
	if request.Session == nil {
		return bindPath(string(request.Directory), SandboxPath)
	}
	return mountOverlay(SandboxPath, request.MemoryLimit, string(request.Directory), string(request.Session.Directory))
}

// mountOverlay mounts a copy-on-write union of the directories layers, topmost first, which holds up to sizeLimit bytes of changes.
func mountOverlay(target string, sizeLimit int64, layers ...string) error {
	// The path of a handle contains no comma or colon, which separate the mount
	// options, and stays valid if the mount on target covers the layer.
	var handles []*os.File
	defer func() { kernel.CloseFiles(handles) }()
	var failure error
	openLayer := func(path string) string {
		handle, err := kernel.OpenPath(path)
		handles, failure = append(handles, handle), errors.Join(failure, err)
		return kernel.GetHandlePath(handle)
	}
	var lowerPaths []string
	for _, layer := range layers {
		lowerPaths = append(lowerPaths, openLayer(layer))
	}
	if err := mountFileSystem("tmpfs", target, 0, fmt.Sprint("size=", min(sizeLimit, 1<<50))); err != nil {
		return err
	}
	failure = errors.Join(failure, os.Mkdir(target+"/upper", 0o755), os.Mkdir(target+"/work", 0o755))
	options := fmt.Sprintf("userxattr,lowerdir=%s,upperdir=%s,workdir=%s", strings.Join(lowerPaths, ":"), openLayer(target+"/upper"), openLayer(target+"/work"))
	if failure != nil {
		return failure
	}
	return mountFileSystem("overlay", target, 0, options)
}

// protectHostFiles makes every mount read-only except the session's private ones, because
// the build may later read any host file that the session could write.
func protectHostFiles(overlay *Overlay) error {
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return fmt.Errorf("make the node's files read-only, which needs Linux 5.12: %w", err)
	}
	writablePaths := slices.Concat(privatePaths, cmp.Or(overlay, &Overlay{}).Roots)
	if overlay != nil && overlay.IsRoot {
		writablePaths = []string{"/", sharedMemoryPath}
	}
	for _, path := range append(writablePaths, SandboxPath, "/proc") {
		err := unix.MountSetattr(unix.AT_FDCWD, path, 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("make %s writable: %w", path, err)
		}
	}
	return nil
}

// completeSessionView follows mountView on the launcher thread.
func (j *job) completeSessionView() error {
	if err := protectHostFiles(j.request.Overlay); err != nil || !j.request.Session.NeedsRoot {
		return err
	}
	root, err := kernel.OpenPath("/")
	if err == nil {
		j.replyFiles = append(j.replyFiles, root)
	}
	return err
}
