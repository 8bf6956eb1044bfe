package userfiles

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// canStartWithStalledMount reports whether startWithExcludedLink returns while shared/archive does not respond.
func canStartWithStalledMount(t *testing.T, tree map[string]string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"shared/archive/a.h": ""})
	// The thread and its mount namespace end with the goroutine.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		t.Skipf("cannot make the mounts private: %v", err)
	}
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Skipf("cannot open /dev/fuse: %v", err)
	}
	// Requests block until the descriptor is closed, and then fail.
	abortRequests := sync.OnceFunc(func() { _ = unix.Close(descriptor) })
	defer abortRequests()
	mountPoint := directory + "/shared/archive"
	if err := unix.Mount("stalled", mountPoint, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", descriptor)); err != nil {
		t.Skipf("cannot mount a FUSE file system: %v", err)
	}
	timer := time.AfterFunc(30*time.Second, abortRequests)
	startWithExcludedLink(t, directory, tree)
	hasStarted := timer.Stop()
	abortRequests()
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
	return hasStarted
}

func TestStalledMountInAnExcludedTreeDoesNotBlockTheScan(t *testing.T) {
	require.True(t, canStartWithStalledMount(t, nil))
}

func TestStalledMountInAnExcludedTreeWithRulesDoesNotBlockTheScan(t *testing.T) {
	require.True(t, canStartWithStalledMount(t, map[string]string{"shared/.allstopignore": "*.csv\n"}))
}

func TestStalledMountBehindAnExcludedDirectoryDoesNotBlockTheScan(t *testing.T) {
	tree := map[string]string{"project/.allstopignore": "/shared\n/data/\n", "project/data/shared": "-> ../../shared"}
	require.True(t, canStartWithStalledMount(t, tree))
}
