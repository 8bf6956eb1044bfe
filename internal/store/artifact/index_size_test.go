package artifact

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// No build is charged for the index, so a node needs memory for every retained artifact, even directly after a restart.
func TestIndexEntriesOfUnusedArtifactsStayOnDisk(t *testing.T) {
	t.Parallel()
	const artifactCount = 100000
	directory := t.TempDir()
	original, err := openStore(directory)
	require.NoError(t, err)
	records := make([]pinRecord, artifactCount)
	for index := range records {
		records[index] = pinRecord{id: computeID([]byte(strconv.Itoa(index))), kind: pinSynced}
	}
	require.NoError(t, original.getPinLog(testBuild).appendRecords(records...))

	restarted, err := openStore(directory)
	require.NoError(t, err)
	isPinned, _ := restarted.describeCopy(records[artifactCount-1].id, testBuild)
	require.True(t, isPinned)
	entryCount := 0
	for index := range restarted.partitions {
		entryCount += len(restarted.partitions[index].objects)
	}
	knownbug.ExpectFailure(t, "K26", true, entryCount < artifactCount)
}
