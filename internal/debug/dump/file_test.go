package dump

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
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
		require.True(t, proto.Equal(content, opened.Content) && bytes.Equal(artifact, manifest), "byte %d", index)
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
		encoded, err := proto.Marshal(content)
		require.NoError(t, err)
		var file bytes.Buffer
		w := &fileWriter{archive: zip.NewWriter(&file), isWritten: map[string]bool{}}
		require.NoError(t, errors.Join(w.writeEntry(contentEntryName, zip.Store, encoded), w.archive.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
		_, err = OpenFile(path)
		require.ErrorContains(t, err, expected)
	}
}

// writeExpandingFile writes an entry called name that is prefix and then about size bytes of pattern. One compressed block is repeated,
// which takes milliseconds. The checksum is wrong, and a reader that gets that far reports it.
func writeExpandingFile(t *testing.T, name string, prefix, pattern []byte, size int) string {
	var header, block, file bytes.Buffer
	plainBlock := bytes.Repeat(pattern, 1<<20/len(pattern))
	for buffer, plain := range map[*bytes.Buffer][]byte{&header: prefix, &block: plainBlock} {
		compressor, _ := flate.NewWriter(buffer, flate.BestCompression)
		_, err := compressor.Write(plain)
		require.NoError(t, errors.Join(err, compressor.Flush()))
	}
	const finalBlock = "\x03\x00"
	blockCount := size / len(plainBlock)
	compressed := slices.Concat(header.Bytes(), bytes.Repeat(block.Bytes(), blockCount), []byte(finalBlock))
	archive, path := zip.NewWriter(&file), filepath.Join(t.TempDir(), "dump")
	entry, err := archive.CreateRaw(&zip.FileHeader{
		Name: name, Method: zip.Deflate, CRC32: 1, CompressedSize64: uint64(len(compressed)), UncompressedSize64: uint64(len(prefix) + blockCount*len(plainBlock)),
	})
	require.NoError(t, err)
	_, err = entry.Write(compressed)
	require.NoError(t, errors.Join(err, archive.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
	return path
}

func TestExpandingEntryIsRefusedEarly(t *testing.T) {
	const size = 1536 << 20
	valid, err := proto.Marshal(newContent(t))
	require.NoError(t, err)
	const threadsTag, versionTag = 6<<3 | 2, 1 << 3
	hugeRecording := protowire.AppendVarint(append(slices.Clone(valid), threadsTag), size)
	for _, test := range []struct{ path, expected string }{
		{writeExpandingFile(t, contentEntryName, nil, []byte{0}, size), "invalid tag 0"},
		{writeExpandingFile(t, contentEntryName, valid, []byte{0}, size), "invalid tag 0"},
		{writeExpandingFile(t, contentEntryName, hugeRecording, []byte{0}, size), "field 6 has 1610612736 bytes, which exceeds the limit"},
		{writeExpandingFile(t, contentEntryName, valid, []byte{versionTag, 1}, size), "more than as many fields"},
		{writeExpandingFile(t, "artifacts/00", nil, []byte{0}, size), "exceeds the limit"},
		{writeExpandingFile(t, "artifacts/00", nil, []byte{0}, 60<<20), "it is compressed"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := OpenFile(test.path)
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, test.expected)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20), test.expected)
	}
}

// Consecutive messages with one value are the fields that compress best.
func TestRepetitiveDumpOpens(t *testing.T) {
	content, path := newContent(t), filepath.Join(t.TempDir(), "dump")
	for sequence := range uint64(200_000) {
		content.Messages = append(content.Messages, &pb.PendingMessage{From: 1, To: 2, Sequence: sequence + 1})
	}
	require.NoError(t, New(content, func(context.Context, *pb.ArtifactRef) ([]byte, error) { return manifest, nil }).WriteFile(t.Context(), path))
	opened, err := OpenFile(path)
	require.NoError(t, err)
	defer opened.Close()
	require.True(t, proto.Equal(content, opened.Content))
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
