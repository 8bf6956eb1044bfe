package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReportThatDoesNotFitKeepsThePreviousFile(t *testing.T) {
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=64k"); err != nil {
		t.Skipf("mounting a tmpfs needs privilege: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	app, path, linkPath := &application{}, filepath.Join(directory, "report"), filepath.Join(directory, "link")
	app.Stderr = io.Discard
	require.NoError(t, os.Symlink("report", linkPath))
	require.NoError(t, app.writePage(linkPath, []byte("previous")))
	require.NoError(t, app.writePage(os.DevNull, []byte("discarded")))
	for _, outputPath := range []string{path, linkPath, path + ".new"} {
		require.ErrorContains(t, app.writePage(outputPath, make([]byte, 1<<20)), "no space left")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Len(t, content, len("previous"))
	}
	require.NoFileExists(t, path+".new")
}
