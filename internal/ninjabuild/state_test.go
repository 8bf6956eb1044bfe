//go:build linux

package ninjabuild

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

func TestSavedStateKeepsRecordsAndDropsUnusedFiles(t *testing.T) {
	directory := t.TempDir()
	s, err := openState(directory, (*flock.Flock).TryLock)
	require.NoError(t, err)
	_, err = openState(directory, (*flock.Flock).TryLock)
	require.ErrorContains(t, err, "another allstop process")
	s.addFile("/unused")
	s.Records["a"] = &pb.NinjaRecord{Dependencies: encodeIndexes([]int{s.addFile("/read")}), SideOutputs: encodeIndexes([]int{s.addFile("/written")})}
	require.NoError(t, s.Close())

	s, err = openState(directory, (*flock.Flock).TryLock)
	require.NoError(t, err)
	require.Nil(t, s.findFile("/unused"))
	require.Equal(t, []int{s.addFile("/read")}, slices.Collect(decodeIndexes(s.Records["a"].Dependencies)))
	require.Equal(t, []int{s.addFile("/written")}, slices.Collect(decodeIndexes(s.Records["a"].SideOutputs)))

	s.FormatVersion, s.isModified = 2, true
	require.NoError(t, s.Close())
	_, err = openState(directory, (*flock.Flock).TryLock)
	require.ErrorContains(t, err, "has format version 2, expected 1")
}

func TestEditDuringBuildLeavesDependencyOutOfDate(t *testing.T) {
	s := &state{NinjaState: &pb.NinjaState{Generation: 1}, fileIndexes: map[string]int{}}
	edited, untouched := filepath.Join(t.TempDir(), "a.h"), filepath.Join(t.TempDir(), "b.h")
	require.NoError(t, os.WriteFile(edited, []byte("1"), 0o644))
	require.NoError(t, os.WriteFile(untouched, []byte("1"), 0o644))
	startTime := time.Now()
	s.examineFiles(s.addScannedFiles([]string{edited, untouched}, false), true)
	require.NoError(t, os.WriteFile(edited, []byte("2"), 0o644))
	for filePath, expected := range map[string]uint64{edited: 2, untouched: 1} {
		require.Equal(t, expected, s.Files[s.appendDependency(nil, filePath, startTime)[0]].Generation)
	}
}

func TestLookupOfFileBesideRootsIsOmission(t *testing.T) {
	parent := t.TempDir()
	require.NoError(t, os.Mkdir(parent+"/data", 0o755))
	omissions := newOmissionIndex([]string{parent + "/src"}, nil)
	require.Empty(t, omissions.findOmission(&pb.AccessList{Missing: []string{parent + "/src/a.h", parent + "/nothing", "/usr"}}))
	require.Equal(t, parent+"/data", omissions.findOmission(&pb.AccessList{Missing: []string{parent + "/data"}}))
}
