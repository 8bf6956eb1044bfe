package ninjabuild

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

func newFileEntry(path string, content []byte) *pb.TreeEntry {
	return &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_File{File: &pb.ArtifactRef{Digest: new(sha256.Sum256(content))[:], Size: int64(len(content))}}}
}

func TestRemovedFileChangesFewPacks(t *testing.T) {
	var entries []*pb.TreeEntry
	for index := range 5000 {
		entries = append(entries, newFileEntry(fmt.Sprintf("/data/%04d", index), make([]byte, index)))
	}
	isUploaded := map[string]bool{}
	for _, p := range splitPacks(entries) {
		require.LessOrEqual(t, p.getSize(), int64(maxPackSize))
		isUploaded[p.computeKey()] = true
	}
	require.Less(t, len(isUploaded), 200)
	packs := splitPacks(slices.Delete(entries, 3000, 3001))
	require.Less(t, len(slices.DeleteFunc(packs, func(p pack) bool { return isUploaded[p.computeKey()] })), 5)
}

func TestPackRefusesEditedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "header")
	require.NoError(t, os.WriteFile(path, []byte("edited"), 0o666))
	_, err := pack{newFileEntry(path, []byte("hashed"))}.readContent()
	require.ErrorIs(t, err, artifact.ErrCorrupt)
}
