package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/internal/shard"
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
			expectedCause: derivedError, expectedSuffix: "\n\n3 other threads failed. The first:\n" + formatFailure(4),
		},
		"a failure that main quotes is not counted": {
			mainError: joinError, failed: []uint32{3, 30}, collected: []uint32{3, 30},
			expectedCause: joinError, expectedSuffix: "\n\n1 other thread failed:\n" + formatFailure(30),
		},
		"more uncollected failures than are listed": {
			failed: []uint32{2, 3, 4, 5, 6}, collected: []uint32{2},
			expectedCause:  formatFailure(3) + "\n\n" + formatFailure(4) + "\n\n" + formatFailure(5),
			expectedSuffix: "\n\n2 other threads failed. The first:\n" + formatFailure(2),
		},
	} {
		t.Run(name, func(t *testing.T) {
			events := &pb.ShardEvents{Collected: test.collected, Passive: &pb.PassiveState{}}
			for _, thread := range test.failed {
				events.Results = append(events.Results, &pb.ThreadResult{Thread: thread, Error: formatFailure(thread)})
			}
			events.Results = append(events.Results, &pb.ThreadResult{Thread: shard.MainThreadID, Error: test.mainError})
			c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
			c.threads.applyEvents(events)
			c.checkTerminationLocked(false)

			require.NotNil(t, c.pendingEnd)
			require.Equal(t, test.expectedCause+test.expectedSuffix, c.pendingEnd.Error)
			require.EqualValues(t, len(test.expectedSuffix), c.pendingEnd.OtherFailuresSize)
		})
	}
}
