package debugserver_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestLocalsOfTheHitThreadFollowEachSnapshot(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		events := make(chan *pb.DebugEvent, 16)
		go func() {
			_ = h.server.Attach(t.Context(), "ada", &pb.AttachRequest{Session: "a", LocalCount: 7}, func(event *pb.DebugEvent) error {
				events <- event
				return nil
			})
		}()
		synctest.Wait()
		for range 2 {
			require.NotNil(t, (<-events).Kind, "the build runs")
			h.hitBuiltin(0)
			require.True(t, (<-events).GetStopped().GetIsSummary())
			stopped, locals := (<-events).GetStopped(), (<-events).GetHitLocals()
			require.Equal(t, stopped.Epoch, locals.GetEpoch())
			require.Equal(t, stopped.FocusThread, locals.Thread)
			query := &pb.Query{Thread: locals.Thread, Root: &pb.Query_Locals{Locals: true}, Count: 7}
			result, err := h.server.QueryThread(t.Context(), "ada", &pb.QueryThreadRequest{Query: query})
			require.NoError(t, err)
			require.Equal(t, result.Variable.Value, locals.Result.Variable.Value, "the node has answered only once")
			require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{Session: "a"}))
		}
	})
}
