package eventlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestEveryReadQuorumIncludesABackupOfAReadyLog(t *testing.T) {
	var backups []*pb.Peer
	for count := 1; count <= BackupCount+1; count++ {
		backups = append(backups, &pb.Peer{Name: ids.Node(fmt.Sprint(count))})
		for isCopy, maxReadQuorum := range map[bool]int{false: 2, true: 1} {
			writer, readyCount := newWriterMachine(testID, 1, backups, isCopy, []byte("image"), func(*pb.Peer, *pb.EventLogFrame) {}), 0
			for ; !writer.isReady(); readyCount++ {
				writer.handleAcknowledgement(0, backups[readyCount].Name, &pb.EventLogWriteAcknowledgement{ImageNumber: 1})
			}
			require.Greater(t, min(readyCount, GetWriteQuorum(count, isCopy))+GetReadQuorum(count, isCopy), count)
			require.LessOrEqual(t, GetReadQuorum(count, isCopy), maxReadQuorum)
		}
	}
}
