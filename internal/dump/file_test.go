package dump

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/interpreter"
	"allstop/internal/pb"
)

var manifest = []byte("the manifest")

func newContent(t *testing.T) *pb.Dump {
	program, err := interpreter.CompileProgram("build.star", func(string) ([]byte, error) { return []byte("def main(): pass"), nil })
	require.NoError(t, err)
	digest := sha256.Sum256(manifest)
	program.Workspace = &pb.ArtifactRef{Digest: digest[:], Size: int64(len(manifest))}
	return &pb.Dump{FormatVersion: fileVersion, Status: &pb.BuildStatus{Build: 7}, Program: program, Snapshot: &pb.Snapshot{Build: 7}}
}

func TestNoDamagedByteChangesWhatIsRead(t *testing.T) {
	content, path := newContent(t), filepath.Join(t.TempDir(), "dump")
	require.NoError(t, New(content, func(context.Context, *pb.ArtifactRef) ([]byte, error) { return manifest, nil }).WriteFile(t.Context(), path))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	refusalCount := 0
	for index := range intact {
		require.NoError(t, os.WriteFile(path, intact[:index], 0o600))
		_, err := OpenFile(path)
		require.ErrorContains(t, err, "damaged", "truncated to %d bytes", index)

		damaged := bytes.Clone(intact)
		damaged[index] ^= 0x41
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		opened, err := OpenFile(path)
		if err != nil {
			require.ErrorContains(t, err, "damaged", "byte %d", index)
			refusalCount++
			continue
		}
		// A ZIP archive has fields that a reader does not use.
		artifact, err := opened.ReadArtifact(t.Context(), content.Program.Workspace)
		opened.Close()
		require.NoError(t, err, "byte %d", index)
		require.True(t, content.EqualVT(opened.Content) && bytes.Equal(artifact, manifest), "byte %d", index)
	}
	require.Greater(t, refusalCount, len(intact)/3)
}

func TestForeignContentIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*pb.Dump){
		"has dump format version 2, and this allstop reads version 1": func(content *pb.Dump) { content.FormatVersion, content.Snapshot = 2, nil },
		"no status, program or snapshot":                              func(content *pb.Dump) { content.Snapshot = nil },
	} {
		content, path := newContent(t), filepath.Join(t.TempDir(), "dump")
		change(content)
		encoded, err := content.MarshalVT()
		require.NoError(t, err)
		var file bytes.Buffer
		w := &fileWriter{archive: zip.NewWriter(&file), isWritten: map[string]bool{}}
		require.NoError(t, errors.Join(w.writeEntry(contentEntryName, zip.Store, encoded), w.archive.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
		_, err = OpenFile(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestFailedWriteKeepsTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	err := New(newContent(t), func(context.Context, *pb.ArtifactRef) ([]byte, error) { return nil, fs.ErrNotExist }).WriteFile(t.Context(), path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}
