package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestManyShortLogsSpillAndKeepAcknowledging(t *testing.T) {
	const logCount, writeCount, writeSize = 100, 3, 1000
	backup := newBackupMachine(0, newBlockStore(t.TempDir()))
	backup.store.spillSize, backup.store.fullSize = 10*writeSize, 20*writeSize
	getAddress := func(shard uint32) *pb.EventLogAddress { return newAddress(ID{Shard: shard}, &pb.Peer{}) }
	for offset := uint64(0); offset < writeCount*writeSize; offset += writeSize {
		for shard := range uint32(logCount) {
			write := &pb.EventLogWrite{Address: getAddress(shard), Offset: offset, Data: randomContent[shard:][offset:][:writeSize]}
			require.Equal(t, offset+writeSize, backup.handleWrite(write).GetEndOffset())
			_, err := backup.store.spillOldestBlock()
			require.NoError(t, err)
			require.LessOrEqual(t, backup.store.memorySize, backup.store.spillSize)
		}
	}
	for shard := range uint32(logCount) {
		response := backup.sealCopy(&pb.EventLogSeal{Address: getAddress(shard), Offset: 1, Size: chunkSize})()
		require.Equal(t, randomContent[shard:][1:writeCount*writeSize], response.Data)
	}
}
