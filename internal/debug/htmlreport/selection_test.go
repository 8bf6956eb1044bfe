package htmlreport

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// newWaitingStop returns a stop without hits in which thread N joins thread getAwaited(N), or receives if that is 0.
func newWaitingStop(threadCount uint32, file string, getAwaited func(id uint32) uint32) *debugger.Stop {
	stop := newTestStop(threadCount, file)
	stop.GetSnapshot().Hits = nil
	for _, thread := range stop.GetSnapshot().Threads {
		thread.Stack, thread.PendingCount, thread.Hit, thread.WaitsFor = 1, 0, false, []uint32{getAwaited(thread.Info.Id)}
		if thread.WaitsFor[0] == 0 {
			thread.Activity, thread.WaitsFor = pb.Activity_ACTIVITY_RECEIVE, nil
		}
	}
	return stop
}

func listVertices(stop *debugger.Stop) []*waitVertex {
	return newWaitDiagram(stop, stop.BuildWaitGraph(), debugger.MergeStacks(stop.ListThreads(debugger.Filter{}))).Vertices
}

func TestThreadAtTheEndOfWaitsIsShownByItself(t *testing.T) {
	stop := newWaitingStop(50, "unit", func(id uint32) uint32 { return map[uint32]uint32{1: 37}[id] })
	require.True(t, slices.ContainsFunc(listVertices(stop), func(vertex *waitVertex) bool { return slices.Equal(vertex.Selection.Threads, []uint32{37}) }))
	require.Contains(t, renderPage(t, stop), `id="thread-37"`)
}

func TestEveryCycleIsMarkedAndEveryVertexHasItsLine(t *testing.T) {
	for _, vertex := range listVertices(newWaitingStop(32, strings.Repeat("long/", 20), func(id uint32) uint32 { return ((id - 1) ^ 1) + 1 })) {
		require.True(t, vertex.InCycle, vertex.Title)
		require.Regexp(t, `:1$`, vertex.Detail)
	}
}

func TestTargetHasNoSpawnSite(t *testing.T) {
	stop := newTestStop(2, "unit")
	stop.GetProgram().TargetMap = &pb.TargetMap{}
	require.Contains(t, renderPage(t, stop), "Spawned by thread 1</p>")
}
