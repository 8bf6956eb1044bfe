package htmlreport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestPartialStopSaysThatMessagesAreMissing(t *testing.T) {
	stop := newWaitingStop(3, "unit", func(uint32) uint32 { return 0 })
	require.NotContains(t, renderPage(t, stop), "may be missing")

	stop = newWaitingStop(3, "unit", func(uint32) uint32 { return 0 })
	stop.GetSnapshot().Complete, stop.GetSnapshot().Threads[1].State = false, pb.ThreadState_THREAD_STATE_UNREACHABLE
	page := renderPage(t, stop)
	require.Contains(t, page, "at least 0 pending messages")
	require.Contains(t, page, "may be missing: 1 thread unreachable (unit2).")
	require.NotContains(t, page, "No message is pending")
	summary, err := stop.RunReport(t.Context(), "summary")
	require.NoError(t, err)
	require.Contains(t, summary, "at least 0 pending messages")
}

func TestEachErrorIsShownAndOnlyEqualFailuresAreCounted(t *testing.T) {
	const threadCount = 2 * (causeLimit + 3)
	stop := newWaitingStop(threadCount, "unit", func(uint32) uint32 { return 0 })
	for index, thread := range stop.GetSnapshot().Threads {
		thread.Hit, thread.Activity, thread.Blocked = true, pb.Activity_ACTIVITY_FAILED, false
		stop.GetSnapshot().Hits = append(stop.GetSnapshot().Hits, &pb.Hit{Thread: thread.Info.Id, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: fmt.Sprintf("failed\ncause %d.", index/2)})
	}
	page := renderPage(t, stop)
	for index := range threadCount / 2 {
		require.Contains(t, page, fmt.Sprintf("cause %d.", index))
	}
	require.Equal(t, causeLimit, strings.Count(page, "· 2 threads have this stack"))
}

func TestLongCycleDoesNotDisplaceAnother(t *testing.T) {
	page := renderPage(t, newWaitingStop(40, "unit", func(id uint32) uint32 { return (id-1)/20*20 + id%20 + 1 }))
	require.Contains(t, page, `id="thread-1"`)
	require.Contains(t, page, `id="thread-21"`)
}

func TestVerticesKeepTheEndsOfLongNames(t *testing.T) {
	stop := newWaitingStop(2, "unit", func(id uint32) uint32 { return 3 - id })
	for _, thread := range stop.GetSnapshot().Threads {
		thread.Info.Name = fmt.Sprintf("%sunit%d.c", strings.Repeat("directory/", 9), thread.Info.Id)
	}
	for _, vertex := range listVertices(stop) {
		require.Contains(t, vertex.Title, fmt.Sprintf("unit%d.c", vertex.threads[0].ID))
	}
}
