package debugger

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

// silentCaller counts calls, and answers none.
type silentCaller struct {
	Caller
	callCount int
}

func (c *silentCaller) CallBuild(ctx context.Context, _ ids.Build, _ client.Call) error {
	c.callCount++
	<-ctx.Done()
	return ctx.Err()
}

func TestHitLocalsAnswerTheirOwnQueryOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thread := &pb.SnapshotThread{Info: &pb.ThreadInfo{Id: 2}, State: pb.ThreadState_THREAD_STATE_STOPPED, Stack: 1}
		snapshot := &pb.Snapshot{Epoch: 5, FocusThread: 2, Threads: []*pb.SnapshotThread{thread}, Stacks: []*pb.Stack{{}, {Frames: []uint32{0, 1, 0, 2}}}}
		caller := &silentCaller{}
		stop, results := NewStop(caller, &pb.Program{}, snapshot), make(chan *pb.QueryResult, 8)
		inspectValue := func(selector Selector) {
			go func() {
				result, _ := stop.InspectValue(t.Context(), selector, 0, PageSize) // It fails at the end of the test.
				results <- result
			}()
			synctest.Wait()
		}
		locals, expected := Selector{Scope: ScopeLocals, Thread: 2}, &pb.QueryResult{}
		inspectValue(locals)
		stop.storeHitLocals(&pb.HitLocals{Epoch: 4, Thread: 2, Result: &pb.QueryResult{}})
		synctest.Wait()
		require.Empty(t, results, "those locals belong to an earlier epoch")
		stop.storeHitLocals(&pb.HitLocals{Epoch: 5, Thread: 2, Result: expected})
		require.Same(t, expected, <-results)

		for _, other := range []Selector{locals.SelectChild(0), {Scope: ScopeLocals, Thread: 2, Frame: 1}, {Scope: ScopeGlobals, Thread: 2}} {
			inspectValue(other)
			require.Empty(t, results, "selector %+v", other)
		}
		require.Equal(t, 4, caller.callCount)
	})
}
