package consensus

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
)

func TestStopWritesTheAppliedCommands(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	source, commands := group.members[2], generateCommands("command", 5)
	release := source.stallDisk()
	source.proposeCommands(commands...)
	go source.stop()
	<-source.node.stopped
	release()
	for _, member := range group.members {
		if member.stop(); member != source {
			member.eraseDisk()
		}
	}
	for _, member := range group.members {
		member.startNode()
	}
	group.requireCommands(commands...)
}

func TestRemovalDoesNotCountAStalledDisk(t *testing.T) {
	t.Parallel()
	for name, callerIndex := range map[string]int{"peer": 1, "self": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := startTestGroup(t, 3)
			caller := group.members[callerIndex]
			group.members[2].stallDisk()
			caller.proposeCommands("audit record")
			caller.readCommands()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			require.ErrorIs(t, caller.node.RemoveMember(ctx, group.members[0].name, nil), ErrUnsafeChange)
			caller.proposeCommands("after refusal")
		})
	}
}

// writeTestLog returns the content of a file with one transaction for each entry, followed by one for each of edits.
func writeTestLog(t *testing.T, entryCount uint64, edits ...func(*bbolt.Tx) error) []byte {
	s, err := openStorage(t.TempDir(), false)
	require.NoError(t, err)
	for index := range entryCount {
		entry := &raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: bytes.Repeat([]byte{1}, os.Getpagesize()/8)}
		require.NoError(t, s.updateFile(&raftpb.HardState{Term: entry.Term, Commit: &index}, newLogUpdate(&raftpb.Snapshot{}, []*raftpb.Entry{entry})))
	}
	for _, edit := range edits {
		require.NoError(t, s.database.Update(edit))
	}
	s.close()
	content, err := os.ReadFile(s.path)
	require.NoError(t, err)
	return content
}

// readLastIndex loads content with the bits of mask inverted at offset.
func readLastIndex(t *testing.T, content []byte, offset int, mask byte) (uint64, error) {
	directory, damaged := t.TempDir(), slices.Clone(content)
	damaged[offset] ^= mask
	require.NoError(t, os.WriteFile(filepath.Join(directory, storageFileName), damaged, 0o600))
	s, err := openStorage(directory, false)
	if err != nil {
		return 0, err
	}
	defer s.close()
	return s.getLastPosition().index, nil
}

// The offsets of two fields in a page of bbolt.
const elementCountOffset, transactionIDOffset = 10, 64

func TestDamagedMetaPageLosesNoEntry(t *testing.T) {
	t.Parallel()
	content := writeTestLog(t, 3)
	for pageIndex := range 2 {
		lastIndex, err := readLastIndex(t, content, pageIndex*os.Getpagesize()+transactionIDOffset, 1)
		require.NoError(t, err)
		require.EqualValues(t, 3, lastIndex, "page %d", pageIndex)
	}
}

func TestDamagedMetaPageOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	clearSequence := func(transaction *bbolt.Tx) error { return transaction.Bucket(entryBucket).SetSequence(0) }
	content := writeTestLog(t, 3, clearSequence, clearSequence) // once for each meta page
	lastIndex, err := readLastIndex(t, content, 0, 0)
	require.NoError(t, err)
	require.EqualValues(t, 3, lastIndex)
	for pageIndex := range 2 {
		_, err := readLastIndex(t, content, pageIndex*os.Getpagesize()+transactionIDOffset, 1)
		require.ErrorIs(t, err, errDamaged, "page %d", pageIndex)
	}
}

func TestTornMetaPageUndoesOnlyTheUnconfirmedTransaction(t *testing.T) {
	t.Parallel()
	var pageIndex int
	content := writeTestLog(t, 3, func(transaction *bbolt.Tx) error {
		pageIndex = transaction.ID() % 2
		return transaction.DeleteBucket(entryBucket)
	})
	lastIndex, err := readLastIndex(t, content, pageIndex*os.Getpagesize()+transactionIDOffset, 1)
	require.NoError(t, err)
	require.EqualValues(t, 3, lastIndex)
}

func TestDamagedElementCountLosesNoEntrySilently(t *testing.T) {
	t.Parallel()
	content := writeTestLog(t, 3)
	for offset := elementCountOffset; offset < len(bytes.TrimRight(content, "\x00")); offset += os.Getpagesize() {
		if lastIndex, err := readLastIndex(t, content, offset, 1); err == nil {
			require.EqualValues(t, 3, lastIndex, "offset %d", offset)
		} else {
			require.ErrorIs(t, err, errDamaged)
		}
	}
}

func TestDurabilityCheckFailsWhileTheDiskLacksACommand(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	stalled := group.members[2]
	release := stalled.stallDisk()
	group.members[0].proposeCommands("command")
	require.Error(t, stalled.node.CheckDurability())
	release()
	require.Eventually(t, func() bool { return stalled.node.CheckDurability() == nil }, testTimeout, tickInterval)
}
