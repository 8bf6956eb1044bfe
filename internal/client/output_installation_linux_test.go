package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/pb"
)

// describeTree maps each path below directory to its type, and the content of a regular file.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(filepath.Join(directory, path))
		}
		descriptions[path] = entry.Type().String() + string(content)
		return err
	}))
	return descriptions
}

func TestFailedInstallationLeavesTheOutputDirectoryUnchanged(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lib64"), 0o755))
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o644))
	for _, path := range []string{"a", "lib64/x"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte("old"), 0o644))
	}
	for path, target := range map[string]string{"dangling": "absent", "lib": "lib64", "alias": "lib"} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, path)))
	}
	writePaths := func(paths ...string) error {
		outputs := map[string]*pb.ArtifactRef{}
		for _, path := range append(paths, "a", "b/c/new") {
			outputs[path] = &pb.ArtifactRef{Digest: []byte(path)}
		}
		return writeOutputs(t.Context(), writeDigest, outputs, directory)
	}
	original := describeTree(t, directory)
	for expected, paths := range map[string][]string{
		"link without a target":    {"dangling/x"},
		"names the same file":      {"lib/x", "lib64/x"},
		"a directory has the path": {"lib/y/z", "lib64/y"},
		"a link in their path":     {"alias/x", "lib"},
		"FIFO":                     {"fifo"},
	} {
		err := writePaths(paths...)
		require.ErrorAs(t, err, new(*ProgramError), paths)
		require.ErrorContains(t, err, expected)
		require.Equal(t, original, describeTree(t, directory), paths)
	}

	require.NoError(t, writePaths("lib/x"))
	original["a"], original["lib64/x"], original["b/c/new"] = "----------a", "----------lib/x", "----------b/c/new"
	original["b"], original["b/c"] = original["."], original["."]
	require.Equal(t, original, describeTree(t, directory))
}

func TestConcurrentInstallationsSucceedAndKeepEveryPath(t *testing.T) {
	directory, outputs := t.TempDir(), map[string]*pb.ArtifactRef{}
	for index := range 100 {
		outputs[fmt.Sprintf("%d/file%d", index%10, index)] = &pb.ArtifactRef{Digest: []byte("content")}
	}
	require.NoError(t, writeOutputs(t.Context(), writeDigest, outputs, directory))
	var group errgroup.Group
	for range 4 {
		group.Go(func() error { return writeOutputs(t.Context(), writeDigest, outputs, directory) })
	}
	result := make(chan error, 1)
	go func() { result <- group.Wait() }()
	for len(result) == 0 {
		for path := range outputs {
			require.FileExists(t, filepath.Join(directory, path))
		}
	}
	require.NoError(t, <-result)
}

func TestFailedRenameRestoresThePreviousFiles(t *testing.T) {
	directory := t.TempDir()
	root, err := os.OpenRoot(directory)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.WriteFile("a", []byte("old"), 0o644))
	original := describeTree(t, directory)
	require.NoError(t, root.Mkdir("staging", 0o755))
	require.NoError(t, errors.Join(root.WriteFile("staging/0", []byte("new"), 0o644), root.WriteFile("staging/1", []byte("new"), 0o644)))
	failedPath, err := installOutputs(root, "staging", []outputEntry{{"staging/0", "a", false}, {"staging/1", "b/c", false}, {"staging/absent", "d", false}})
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, "d", failedPath)
	require.NoError(t, root.RemoveAll("staging"))
	require.Equal(t, original, describeTree(t, directory))
}
