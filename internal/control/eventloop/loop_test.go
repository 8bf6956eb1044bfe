package eventloop_test

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/control/eventloop"
)

// recorder is a machine that lists its events.
type recorder struct {
	*eventloop.Loop
	events   []string
	deadline time.Time
}

func (r *recorder) ExecuteEffects() time.Time { return r.deadline }

func (r *recorder) HandleTimeout() { r.events, r.deadline = append(r.events, "timeout"), time.Time{} }

func (r *recorder) postEvent(priority eventloop.Priority, name string) {
	go r.PostNodeEvent(ids.Node(name), priority, func() { r.events = append(r.events, name) })
	synctest.Wait()
}

func startRecorder(ctx context.Context) *recorder {
	r := &recorder{Loop: eventloop.New()}
	go r.ServeEvents(ctx, r)
	return r
}

func TestControlEventsAndTimeoutsOvertakeBulkEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRecorder(t.Context())
		r.RunEvent(func() { r.deadline = time.Now().Add(time.Second) })
		r.PostEvent(eventloop.Bulk, func() { time.Sleep(2 * time.Second) })
		synctest.Wait()
		for range 100 {
			r.postEvent(eventloop.Bulk, "lines")
		}
		r.postEvent(eventloop.Control, "report")
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, r.events, 102)
		require.ElementsMatch(t, []string{"report", "timeout"}, r.events[:2])
	})
}

func TestWaiterRunsOnceItsConditionIsMetUnlessItHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRecorder(t.Context())
		condition := eventloop.Condition{IsMet: func() bool { return len(r.events) > 0 }, Timeout: time.Minute, Reason: "a report"}
		handle := func() error {
			r.events = append(r.events, "waiter")
			return nil
		}
		require.ErrorContains(t, r.RunEventWhen(t.Context(), condition, handle), "timed out after 1m0s waiting for a report")
		time.AfterFunc(time.Second, func() { r.RunEvent(func() { r.events = []string{"report"} }) })
		require.NoError(t, r.RunEventWhen(t.Context(), condition, handle))
		require.Equal(t, []string{"report", "waiter"}, r.events)
	})
}

func TestStoppedLoopRefusesEventsButKeepsItsState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		r := startRecorder(ctx)
		r.postEvent(eventloop.Bulk, "early")
		require.ErrorIs(t, r.WaitUntil(t.Context(), eventloop.Condition{IsMet: func() bool { return false }}), eventloop.ErrStopped)
		r.postEvent(eventloop.Control, "late")
		var events []string
		r.RunEvent(func() { events = r.events })
		require.Equal(t, []string{"early"}, events)
	})
}

func TestEventsOfOneSenderKeepTheirOrderAndABusyLoopSlowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRecorder(t.Context())
		r.PostEvent(eventloop.Bulk, func() { time.Sleep(time.Second) })
		synctest.Wait()
		startTime := time.Now()
		var expected []string
		for index := range 4000 {
			name, priority := strconv.Itoa(index), eventloop.Control
			if index == 2000 {
				require.Equal(t, time.Second, time.Since(startTime))
			} else if index > 2000 && index%3 == 0 {
				priority = eventloop.Bulk
			}
			expected = append(expected, name)
			r.PostEvent(priority, func() { r.events = append(r.events, name) })
		}
		r.RunEvent(func() {})
		require.Equal(t, expected, r.events)
	})
}

func TestBusyLoopDoesNotBlockAReaderAndKeepsTheOrderOfEachNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRecorder(t.Context())
		r.PostEvent(eventloop.Control, func() { time.Sleep(time.Second) })
		synctest.Wait()
		startTime := time.Now()
		postNodeEvent := func(node ids.Node, priority eventloop.Priority, name string) {
			r.PostNodeEvent(node, priority, func() { r.events = append(r.events, string(node)+" "+name) })
		}
		postNodeEvent("a", eventloop.Bulk, "lines")
		postNodeEvent("b", eventloop.Bulk, "lines")
		postNodeEvent("b", eventloop.Control, "report")
		postNodeEvent("b", eventloop.Bulk, "status")
		require.Zero(t, time.Since(startTime))
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, []string{"b lines", "b report", "a lines", "b status"}, r.events)
	})
}
