package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

func TestErrorOfAFailedBuildEndsWithTheOtherFailures(t *testing.T) {
	formatFailure := func(thread uint32) string {
		return fmt.Sprintf("thread %d (compile) on node-1 failed: no compiler\n  at compile (build.star:2:5)", thread)
	}
	const derivedError = "thread 1 (main) on node-0 failed: too few outputs"
	joinError := "thread 1 (main) on node-0 failed: " + strings.ReplaceAll(formatFailure(3), "\n", "\n    ")
	for name, test := range map[string]struct {
		mainError                     string
		failed, collected             []uint32
		expectedCause, expectedSuffix string
	}{
		"main alone fails": {mainError: derivedError, expectedCause: derivedError},
		"main succeeds":    {failed: []uint32{2}, collected: []uint32{2}},
		"main fails after collecting failures": {
			mainError: derivedError, failed: []uint32{4, 2, 3}, collected: []uint32{2, 3, 4},
			expectedCause: derivedError, expectedSuffix: "\n\n3 other threads failed:\n" + formatFailure(4) + "\n\n" + formatFailure(2) + "\n\n" + formatFailure(3),
		},
		"a failure that main quotes is not counted": {
			mainError: joinError, failed: []uint32{3, 30}, collected: []uint32{3, 30},
			expectedCause: joinError, expectedSuffix: "\n\n1 other thread failed:\n" + formatFailure(30),
		},
		"uncollected failures come first": {
			failed: []uint32{2, 3, 4, 5, 6}, collected: []uint32{2},
			expectedCause:  formatFailure(3) + "\n\n" + formatFailure(4) + "\n\n" + formatFailure(5) + "\n\n" + formatFailure(6),
			expectedSuffix: "\n\n1 other thread failed:\n" + formatFailure(2),
		},
	} {
		t.Run(name, func(t *testing.T) {
			events := &pb.ShardEvents{Collected: test.collected, Passive: &pb.PassiveState{}}
			for _, thread := range test.failed {
				events.Results = append(events.Results, &pb.ThreadResult{Thread: thread, Error: formatFailure(thread)})
			}
			events.Results = append(events.Results, &pb.ThreadResult{Thread: uint32(ids.MainThread), Error: test.mainError})
			c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
			c.termination.applyEvents(events)
			c.checkTermination(false)

			require.NotNil(t, c.pendingEnd)
			c.completeEnd()
			require.Equal(t, test.expectedCause+test.expectedSuffix, c.pendingEnd.Error)
			require.EqualValues(t, len(test.expectedSuffix), c.pendingEnd.OtherFailuresSize)
		})
	}
}

func TestSummaryGivesEachCauseOnce(t *testing.T) {
	newFailure := func(thread uint32, reason string) *pb.ThreadResult {
		return &pb.ThreadResult{Thread: thread, Error: fmt.Sprintf("thread %d (a (b)) on node-1 failed in attempt 2: %s", thread, reason)}
	}
	newJoiner := func(thread uint32, joined *pb.ThreadResult) *pb.ThreadResult {
		return newFailure(thread, "join_thread: "+joined.Error)
	}
	first, second, unreported := newFailure(2, "first"), newFailure(3, "second"), newFailure(4, "unreported")
	failures := []*pb.ThreadResult{newJoiner(10, first), newJoiner(11, second), newJoiner(12, unreported), newJoiner(13, unreported), first, second}
	expected := "\n\n2 other threads failed:\n" + second.Error + "\n\n" + failures[2].Error + "\n\n2 further threads only passed on a failure above."
	require.Equal(t, expected, describeOtherFailures(newJoiner(1, failures[0]).Error, failures))
	require.Equal(t, first.Error+"\n\n"+second.Error+"\n\n"+failures[2].Error, describeFailures(failures, failures))

	failures = nil
	for thread := range uint32(maxListedFailures + 8) {
		failures = append(failures, newFailure(thread+2, "cause\nstack"))
	}
	cause := describeFailures(failures, failures)
	summary := cause + describeOtherFailures(cause, failures)
	require.Contains(t, summary, fmt.Sprintf("\n%d other threads failed:", maxListedFailures+7))
	require.Equal(t, []int{maxListedFailures + 1, maxDetailedFailures + 1}, []int{strings.Count(summary, "cause"), strings.Count(summary, "stack")})
	require.True(t, strings.HasSuffix(summary, "... and 7 more"))
}

// storagePool has nodes that an artifact.Remote cannot reach.
type storagePool struct{ *encodingPool }

func (storagePool) IsPinExpired(ids.Build) bool       { return false }
func (storagePool) ListControllerAddresses() []string { return nil }

func TestOnlyAFailedBuildWaitsForNodesToReturn(t *testing.T) {
	for state, expectedDuration := range map[pb.BuildState]time.Duration{pb.BuildState_BUILD_STATE_CANCELLED: 0, pb.BuildState_BUILD_STATE_FAILED: failedLogTimeout} {
		for _, deadNodeCount := range []int{0, 3} {
			synctest.Test(t, func(t *testing.T) {
				pool := storagePool{newEncodingPool(deadNodeCount)}
				for _, node := range pool.nodes {
					node.Health = pb.NodeHealth_NODE_HEALTH_DEAD
				}
				artifacts := artifact.NewRemote(transport.NewPeers(nil, pool), pool)
				c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1, Program: &pb.Program{}}, Pool: pool, Artifacts: artifacts, HandleConfirmedEnd: func() {}})
				defer c.stop()
				go c.loop.ServeEvents(c.done, c)
				c.loop.RunEvent(func() { c.decideEnd(&pb.BuildEnd{State: state}) })

				startTime := time.Now()
				c.finishBuild()
				require.Equal(t, state, c.end.GetState())
				require.Equal(t, expectedDuration, time.Since(startTime), "%v with %d dead nodes", state, deadNodeCount)
			})
		}
	}
}
