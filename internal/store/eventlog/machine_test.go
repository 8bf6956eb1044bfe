package eventlog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// writerFixture connects a writer to the backups "a" and "b" over a network that delivers on request.
type writerFixture struct {
	*writerMachine
	now     time.Duration
	backups map[ids.Node]*backupMachine
	sent    map[ids.Node][]*pb.EventLogWrite
}

func newWriterFixture() *writerFixture { return newWriterFixtureWithBackups("a", "b") }

func newWriterFixtureWithBackups(names ...ids.Node) *writerFixture {
	f := &writerFixture{backups: map[ids.Node]*backupMachine{}, sent: map[ids.Node][]*pb.EventLogWrite{}}
	var peers []*pb.Peer
	for _, name := range names {
		peers, f.backups[name] = append(peers, &pb.Peer{Name: name}), newBackupMachine(0, newBlockStore(""))
	}
	f.writerMachine = newWriterMachine(testID, 1, peers, false, nil, func(to *pb.Peer, frame *pb.EventLogFrame) {
		f.sent[to.Name] = append(f.sent[to.Name], proto.CloneOf(frame.GetWrite()))
	})
	return f
}

func (f *writerFixture) appendAndFlush(size int) (deadline time.Duration) {
	f.appendEntry(f.now, transport.RawMessage(randomContent[:size]))
	f.flushEntries()
	return f.advanceTime(f.now)
}

// deliverFrames runs the exchange with one backup until it ends.
func (f *writerFixture) deliverFrames(name ids.Node) (frameCount int) {
	for ; len(f.sent[name]) > 0; frameCount++ {
		write := f.sent[name][0]
		f.sent[name] = f.sent[name][1:]
		f.handleAcknowledgement(f.now, name, f.backups[name].handleWrite(write))
		f.advanceTime(f.now)
	}
	return frameCount
}

func TestFlushCostsOneFrameAndLeavesNoTimer(t *testing.T) {
	f := newWriterFixture()
	f.appendAndFlush(100)
	require.Equal(t, 1, f.deliverFrames("a"))
	require.EqualValues(t, 1, f.commitIndex)
	require.Equal(t, never, f.advanceTime(time.Hour))
	require.Empty(t, f.sent["b"])
}

func TestFlushesShareFramesWhileWindowIsFull(t *testing.T) {
	f := newWriterFixture()
	for range 1000 {
		f.appendAndFlush(10)
	}
	require.Equal(t, windowFrameCount+1, f.deliverFrames("a"))
	require.EqualValues(t, 1000, f.commitIndex)
}

func TestUnflushedEntryIsSentAfterLazyDelay(t *testing.T) {
	f := newWriterFixture()
	f.appendEntry(0, transport.RawMessage("entry"))
	require.Equal(t, lazyDelay, f.advanceTime(0))
	require.Empty(t, f.sent)
	f.advanceTime(lazyDelay)
	require.Len(t, f.sent["a"], 1)
}

func TestHedgeCommitsAndChangesPrimary(t *testing.T) {
	f := newWriterFixture()
	f.now = f.appendAndFlush(100)
	require.LessOrEqual(t, f.now, maxHedgeDelay)
	f.advanceTime(f.now)
	require.Equal(t, 1, f.deliverFrames("b"))
	require.EqualValues(t, 1, f.commitIndex)

	f.appendAndFlush(100)
	require.Equal(t, 1, f.deliverFrames("b"))
	require.EqualValues(t, 2, f.commitIndex)
	require.Len(t, f.sent["a"], 1)
}

func TestDeadBackupBoundsMemoryAndCatchesUp(t *testing.T) {
	f := newWriterFixture()
	for index := range uint64(2000) {
		f.now += time.Millisecond
		f.appendAndFlush(10_000)
		f.deliverFrames("a")
		f.sent["b"] = nil
		require.Equal(t, index+1, f.commitIndex)
		if f.shouldCompact() {
			f.compactLog(randomContent[:1000])
		}
		require.Less(t, f.buffer.Cap(), 4*compactionFloor)
	}
	f.now += time.Minute
	f.advanceTime(f.now)
	f.deliverFrames("b")
	require.Equal(t, f.getEndOffset(), f.backups["b"].copies[testID].entries.end)
	require.Nil(t, f.imageContent)
}

func TestBackupIgnoresSecondWriter(t *testing.T) {
	backup := newBackupMachine(0, newBlockStore(""))
	address := newAddress(testID, &pb.Peer{})
	require.NotNil(t, backup.handleWrite(&pb.EventLogWrite{Address: address, WriterId: 1, Data: []byte("a")}))
	require.Nil(t, backup.handleWrite(&pb.EventLogWrite{Address: address, WriterId: 2, Data: []byte("bc")}))
}

// newSpillingBackup returns a backup that holds three blocks of randomContent and is over its spill size.
func newSpillingBackup(t *testing.T, directory string) (backup *backupMachine, readBlock func(index uint64) *pb.EventLogSealResponse) {
	backup = newBackupMachine(0, newBlockStore(directory))
	backup.store.spillSize, backup.store.fullSize = 0, 3*blockSize
	address := newAddress(testID, &pb.Peer{})
	require.NotNil(t, backup.handleWrite(&pb.EventLogWrite{Address: address, Data: randomContent[:3*blockSize]}))
	return backup, func(index uint64) *pb.EventLogSealResponse {
		return backup.sealCopy(&pb.EventLogSeal{Address: address, Offset: index * blockSize, Size: blockSize})()
	}
}

func TestFailedSpillKeepsCopyAndStopsAcknowledgements(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	backup, readBlock := newSpillingBackup(t, directory)
	_, err := backup.store.spillOldestBlock()
	require.Error(t, err)
	write := &pb.EventLogWrite{Address: newAddress(testID, &pb.Peer{}), Offset: 3 * blockSize, Data: []byte("more")}
	require.Nil(t, backup.handleWrite(write))

	require.NoError(t, os.Mkdir(directory, 0o700))
	_, err = backup.store.spillOldestBlock()
	require.NoError(t, err)
	require.EqualValues(t, 3*blockSize+4, backup.handleWrite(write).GetEndOffset())
	for index := range uint64(3) {
		require.Equal(t, randomContent[index*blockSize:][:blockSize], readBlock(index).Data)
	}
}

func TestDamagedSpillFileIsReported(t *testing.T) {
	directory := t.TempDir()
	backup, readBlock := newSpillingBackup(t, directory)
	for range 3 {
		_, err := backup.store.spillOldestBlock()
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1"), make([]byte, blockSize), 0o600))
	require.NoError(t, os.Truncate(filepath.Join(directory, "2"), 10))
	require.NoError(t, os.Remove(filepath.Join(directory, "3")))
	require.Contains(t, readBlock(0).Error, "corrupt")
	require.Contains(t, readBlock(1).Error, "corrupt")
	require.Contains(t, readBlock(2).Error, "cannot read")
}
