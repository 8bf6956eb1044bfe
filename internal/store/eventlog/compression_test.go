package eventlog

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// recoverWithDelay recovers the log of f over a network that answers after roundTrip. It returns the machine, and the bytes of content in all answers.
func (f *writerFixture) recoverWithDelay(roundTrip time.Duration) (recovery *recoveryMachine, transferredSize int) {
	type answer struct {
		from        *pb.Peer
		response    *pb.EventLogSealResponse
		arrivalTime time.Duration
	}
	var answers []answer
	var backups []*pb.Peer
	for _, r := range f.replicas {
		backups = append(backups, r.peer)
	}
	recovery = newRecoveryMachine(testID, 1, backups, false, func(to *pb.Peer, frame *pb.EventLogFrame) {
		response := f.backups[to.Name].sealCopy(frame.GetSeal())()
		answers, transferredSize = append(answers, answer{to, response, f.now + roundTrip}), transferredSize+len(response.Data)
	})
	for ; !recovery.isDone(); f.now += time.Millisecond {
		for ; len(answers) > 0 && answers[0].arrivalTime <= f.now; answers = answers[1:] {
			recovery.handleResponse(f.now, answers[0].from, answers[0].response)
		}
		recovery.advanceTime(f.now)
	}
	return recovery, transferredSize
}

func TestRecoveryTransfersCompressedEntries(t *testing.T) {
	f, entry := newWriterFixture(), bytes.Repeat([]byte("record"), chunkSize/2)
	f.appendEntry(f.now, transport.RawMessage(entry))
	f.flushEntries()
	f.advanceTime(f.now)
	f.deliverFrames("a")
	f.deliverFrames("b")
	recovery, transferredSize := f.recoverWithDelay(time.Millisecond)
	_, entries, err := recovery.getResult()
	require.NoError(t, err)
	require.Equal(t, [][]byte{entry}, entries)
	require.Less(t, transferredSize, len(entry)/10)
}

func TestRecoveryReadsOneCopyOverACongestedPath(t *testing.T) {
	const size = 3 * chunkSize
	f := newWriterFixture()
	f.appendAndFlush(size)
	f.deliverFrames("a")
	f.deliverFrames("b")
	recovery, transferredSize := f.recoverWithDelay(time.Second)
	_, entries, err := recovery.getResult()
	require.NoError(t, err)
	require.Equal(t, [][]byte{randomContent[:size]}, entries)
	require.InDelta(t, size, transferredSize, 16)
}

func TestBackupsHoldACompressedImage(t *testing.T) {
	f, expectedImage := newWriterFixture(), bytes.Repeat([]byte("thread"), compactionFloor/2)
	f.compactLog(expectedImage)
	f.advanceTime(f.now)
	require.Equal(t, 1, f.deliverFrames("a"))
	require.Equal(t, 1, f.deliverFrames("b"))
	recovery, _ := f.recoverWithDelay(time.Millisecond)
	image, _, err := recovery.getResult()
	require.NoError(t, err)
	require.Equal(t, expectedImage, image)

	f.appendEntry(f.now, transport.RawMessage(make([]byte, 2*compactionFloor)))
	require.False(t, f.shouldCompact(), "the entries are smaller than the decoded image")
}
