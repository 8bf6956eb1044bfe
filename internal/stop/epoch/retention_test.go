package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// failNodeBeforeFetch returns a stop whose node 1 has failed after its report of three messages in flight, and that report.
func failNodeBeforeFetch(t *testing.T) (*fixture, *pb.Report) {
	t.Helper()
	f := newPausedFixture(t)
	f.confirmSender(0, 0)
	report := f.newReport(1)
	report.Shards[0].Threads, report.Shards[0].Sent = nil, []uint64{2}
	report.Shards[0].Unacknowledged = []*pb.EnvelopeHeader{
		{LinkSequence: 1, FromThread: 2, ToThread: 1, MessageSequence: 7},
		{LinkSequence: 2, Spawn: &pb.ThreadInfo{Id: 9}, MailboxCount: 2},
	}
	f.sendReport(1, report)
	require.EqualValues(t, 1, f.GetRevision().FindThread(1).PendingCount)
	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	return f, report
}

// The debug server passes on a report without its messages only beyond its limit on their size.
func TestMessageStaysPendingIfItsNodeFailsBeforeItIsFetched(t *testing.T) {
	f, report := failNodeBeforeFetch(t)
	revision := f.GetRevision()
	require.EqualValues(t, 1, revision.FindThread(1).PendingCount)
	require.EqualValues(t, 2, revision.FindThread(9).PendingCount)
	require.EqualValues(t, 2, revision.Snapshot.Revision)
	require.False(t, revision.Snapshot.Complete)
	require.EqualValues(t, 3, revision.CountUnavailableMessages())
	listHeaders := func(thread ids.Thread) (headers [][3]uint64) {
		require.NoError(t, revision.MergeMessages(nil, thread, func(message *pb.PendingMessage) error {
			headers = append(headers, [3]uint64{uint64(message.To), uint64(message.From), message.Sequence})
			return nil
		}))
		return headers
	}
	require.Equal(t, [][3]uint64{{1, 2, 7}, {9, 0, 0}, {9, 0, 0}}, listHeaders(0))
	require.Equal(t, [][3]uint64{{1, 2, 7}}, listHeaders(2))

	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_ALIVE
	f.applyTopology()
	report.Sequence = f.getDirective(1).Sequence
	f.sendReport(1, report)
	f.RefreshStop()
	require.True(t, f.GetRevision().Snapshot.Complete)
	require.Zero(t, f.GetRevision().CountUnavailableMessages())
	require.EqualValues(t, 1, f.GetRevision().FindThread(1).PendingCount)
}
