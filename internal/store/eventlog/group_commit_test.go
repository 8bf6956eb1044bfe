package eventlog

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

func TestCommitsAreGroupedOnlyWhileSeveralBuildsFlushOften(t *testing.T) {
	for name, c := range map[string]struct {
		buildCount    int
		flushInterval time.Duration
		isGrouped     bool
	}{
		"busy builds":  {minBuildCount, time.Millisecond, true},
		"few builds":   {minBuildCount - 1, time.Millisecond, false},
		"quiet builds": {20, groupInterval, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var groupCount atomic.Int64
				g, startTime := newGroupCommitter(groupInterval, func(ids.Node) { groupCount.Add(1) }), time.Now()
				for index := 0; time.Since(startTime) < 5*loadPeriod; index++ {
					now := time.Since(startTime)
					require.Equal(t, c.isGrouped && now >= loadPeriod, g.deferFlush(now, ids.Build(index%c.buildCount)), "at %v", now)
					time.Sleep(c.flushInterval)
				}
				time.Sleep(time.Minute)
				if c.isGrouped {
					require.InDelta(t, float64(4*loadPeriod/groupInterval), groupCount.Load(), 2)
				} else {
					require.Zero(t, groupCount.Load())
				}
				require.False(t, g.deferFlush(time.Since(startTime), 1), "the node has been idle")
			})
		})
	}
}

func (f *writerFixture) listReceivers() []ids.Node {
	maps.DeleteFunc(f.sent, func(_ ids.Node, writes []*pb.EventLogWrite) bool { return len(writes) == 0 })
	return slices.Sorted(maps.Keys(f.sent))
}

func (f *writerFixture) appendInGroup(secondary ids.Node) (deadline time.Duration) {
	f.appendEntry(f.now, transport.RawMessage("entry"))
	f.flushInGroup(secondary, groupInterval)
	return f.advanceTime(f.now)
}

func TestGroupAvoidsTheSecondaryUntilItsHedge(t *testing.T) {
	f := newWriterFixtureWithBackups("a", "b", "c")
	require.Equal(t, groupInterval, f.appendInGroup("a"))
	require.Equal(t, []ids.Node{"b", "c"}, f.listReceivers())
	f.deliverFrames("b")
	require.Zero(t, f.commitIndex, "one backup is no write quorum")

	f.now = groupInterval
	f.advanceTime(f.now)
	f.deliverFrames("a")
	require.EqualValues(t, 1, f.commitIndex)
	require.EqualValues(t, "c", f.getSecondary())
}

func TestGroupDoesNotPromoteASilentBackup(t *testing.T) {
	f := newWriterFixtureWithBackups("a", "b", "c")
	f.appendAndFlush(10)
	f.now = minRetransmitTimeout
	f.advanceTime(f.now)
	f.deliverFrames("b")
	f.deliverFrames("c")
	clear(f.sent)
	f.appendInGroup("b")
	require.Equal(t, []ids.Node{"b", "c"}, f.listReceivers())
}

func TestGroupDoesNotDelayTheHedgeOfAnEarlierFlush(t *testing.T) {
	f := newWriterFixtureWithBackups("a", "b", "c")
	require.Equal(t, f.appendAndFlush(10), f.appendInGroup("a"))
}

func TestUrgentFlushWritesToAllBackupsOnce(t *testing.T) {
	f := newWriterFixtureWithBackups("a", "b", "c")
	f.appendInGroup("c")
	f.flushUrgently()
	f.advanceTime(f.now)
	for _, name := range []ids.Node{"c", "b", "a"} {
		require.Equal(t, 1, f.deliverFrames(name))
	}
	require.EqualValues(t, 1, f.commitIndex)
	f.appendAndFlush(10)
	require.Len(t, f.listReceivers(), 2)
}

func TestUrgentFlushPassesAFullWindow(t *testing.T) {
	f := newWriterFixtureWithBackups("a", "b", "c")
	for range windowFrameCount + 1 {
		f.appendAndFlush(10)
	}
	primary := f.listPrimaries()[0]
	require.Less(t, primary.entries.sent, f.getEndOffset())
	f.flushUrgently()
	f.advanceTime(f.now)
	require.Equal(t, f.getEndOffset(), primary.entries.sent)
}

func TestScheduledFlushWaitsForItsGroupUnlessItIsExpedited(t *testing.T) {
	c := startCluster(t)
	service := c.owner.service
	// The test runs each group itself.
	service.groups.isGrouping, service.groups.isArmed, service.groups.periodEnd = true, true, never
	w := c.openWriter(testID, nil)
	for _, flush := range []func(){func() { service.flushGroup("") }, w.ExpediteFlush, w.FlushUrgently} {
		w.mutex.Lock()
		index := w.machine.appendEntry(service.getTime()+time.Hour, transport.RawMessage("entry"))
		w.mutex.Unlock()
		w.ScheduleFlush()
		w.mutex.Lock()
		isDue := w.machine.dueOffset == w.machine.getEndOffset()
		w.mutex.Unlock()
		require.False(t, isDue)
		flush()
		w.waitForCommit(index)
	}
}
