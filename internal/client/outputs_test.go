package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func writeDigest(_ context.Context, ref *pb.ArtifactRef, path string) error {
	if len(ref.Digest) == 0 {
		return errors.New("lost")
	}
	return os.WriteFile(path, ref.Digest, 0o644)
}

func TestOutputsStayInsideTheirDirectory(t *testing.T) {
	outside := t.TempDir()
	directory := filepath.Join(outside, "out")
	require.NoError(t, os.Mkdir(directory, 0o755))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "parent")))
	require.NoError(t, os.Symlink(filepath.Join(outside, "target"), filepath.Join(directory, "link")))
	content := &pb.ArtifactRef{Digest: []byte("content")}
	for _, key := range []string{"", ".", "../file", "a/../../file", filepath.Join(outside, "file"), "parent/file", "parent/a/file"} {
		err := writeOutputs(t.Context(), writeDigest, map[string]*pb.ArtifactRef{key: content}, directory)
		require.ErrorAs(t, err, new(*ProgramError), key)
	}
	require.ErrorContains(t, writeOutputs(t.Context(), writeDigest, map[string]*pb.ArtifactRef{"a": content, "./a": content}, directory), "same file")
	require.ErrorContains(t, writeOutputs(t.Context(), writeDigest, map[string]*pb.ArtifactRef{"a": content, "b": {}}, directory), "lost")
	require.NoError(t, writeOutputs(t.Context(), writeDigest, map[string]*pb.ArtifactRef{"link": content, "b/c d": content}, directory))

	require.Equal(t, []string{"out"}, listEntries(t, outside))
	require.Equal(t, []string{"b", "link", "parent"}, listEntries(t, directory))
	require.FileExists(t, filepath.Join(directory, "b", "c d"))
}

func listEntries(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestUnusablePathReplacesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), []byte("old"), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o644))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "directory"), 0o755))
	content := &pb.ArtifactRef{Digest: []byte("new")}
	for path, expected := range map[string]string{
		"directory": "a directory has the path", "file/b": "not a directory", "z/" + strings.Repeat("x", 300): "name too long",
	} {
		require.ErrorContains(t, writeOutputs(t.Context(), writeDigest, map[string]*pb.ArtifactRef{"a": content, path: content}, directory), expected)
		actual, err := os.ReadFile(filepath.Join(directory, "a"))
		require.NoError(t, err)
		require.Equal(t, "old", string(actual))
	}
}

func TestOnlyTheNewestKeptDirectoriesStay(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	first, err := createKeptDirectory()
	require.NoError(t, err)
	parent := filepath.Dir(first)
	for _, name := range strings.Split("0 1 2 3 4 5 6 7 8 9", " ") {
		require.NoError(t, os.Mkdir(filepath.Join(parent, "1999-"+name), 0o755))
	}
	second, err := createKeptDirectory()
	require.NoError(t, err)
	names := listEntries(t, parent)
	require.Len(t, names, keptResultCount)
	require.Equal(t, "1999-2", names[0])
	require.Subset(t, names, []string{filepath.Base(first), filepath.Base(second)})
}
