package debugserver_test

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestUnpublishedHitSurvivesAnEditOfItsBreakpoint(t *testing.T) {
	newBreakpoint := func(condition string) *pb.Breakpoint {
		return &pb.Breakpoint{File: "build.star", Line: 3, Condition: condition}
	}
	original, other := newBreakpoint("x"), newBreakpoint("other")
	for name, testCase := range map[string]struct {
		edits [][]*pb.Breakpoint
		// expectedIndex is that of the hit's breakpoint in the last of edits, or -1 if there is no stop.
		expectedIndex int
	}{
		"condition":             {[][]*pb.Breakpoint{{other, newBreakpoint("y")}}, 1},
		"two edits":             {[][]*pb.Breakpoint{{newBreakpoint("y"), other}, {newBreakpoint("z"), other}}, 0},
		"edit of both":          {[][]*pb.Breakpoint{{newBreakpoint("y"), newBreakpoint("z")}}, 0},
		"edit and other change": {[][]*pb.Breakpoint{{newBreakpoint("y"), other}, {newBreakpoint("y")}}, 0},
		"hit condition":         {[][]*pb.Breakpoint{{{File: "build.star", Line: 3, HitCondition: ">= 1"}, other}}, 0},
		"logpoint":              {[][]*pb.Breakpoint{{{File: "build.star", Line: 3, LogMessage: "x"}, other}}, -1},
		"removal":               {[][]*pb.Breakpoint{{other}}, -1},
		"removal and addition":  {[][]*pb.Breakpoint{{other}, {original, other}}, -1},
		"edit and removal":      {[][]*pb.Breakpoint{{newBreakpoint("y"), other}, {other}}, -1},
		"other line":            {[][]*pb.Breakpoint{{{File: "build.star", Line: 4}, other}}, -1},
	} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(name+"/failover="+strconv.FormatBool(hasFailover), func(t *testing.T) {
				runTest(t, nil, func(t *testing.T, h *harness) {
					h.attachSession("ada", "a")
					ids, err := h.setBreakpoints("a", original, other)
					require.NoError(t, err)
					hit := &pb.Hit{Thread: 1, Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIds: []uint32{ids[0]}}
					for _, breakpoints := range testCase.edits {
						ids, err = h.setBreakpoints("a", breakpoints...)
						require.NoError(t, err)
					}
					if hasFailover {
						h.startNextTerm()
					}
					h.modifyState(func() {
						h.sendToServer(0, &pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: h.nodes[0].participant.AddHit(hit, 0)}})
					})
					synctest.Wait()
					if testCase.expectedIndex < 0 {
						h.requireGates(epoch.GateOpen)
						return
					}
					h.requireGates(epoch.GateClosed)
					hits := h.pauseBuild().Hits
					require.Len(t, hits, 1)
					require.Equal(t, []uint32{ids[testCase.expectedIndex]}, hits[0].BreakpointIds)
					h.resumeBuild()
					h.requireGates(epoch.GateOpen)
				})
			})
		}
	}
}

func TestPassOfAnEarlierFormIsCountedUnderItsHitCondition(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: "% 2"})
		require.NoError(t, err)
		require.Zero(t, h.countPasses(ids[0], 1))
		editedIDs, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: "1"})
		require.NoError(t, err)
		require.Equal(t, 1, h.countPasses(ids[0], 2))
		require.Equal(t, 1, h.countPasses(editedIDs[0], 1), "the count of the new form starts at 0")
		h.startNextTerm()
		require.Equal(t, 2, h.countPasses(ids[0], 1, 2, 3, 4))
		_, err = h.setBreakpoints("a")
		require.NoError(t, err)
		require.Zero(t, h.countPasses(ids[0], 5, 6))
	})
}

func TestEarlierFormsAreBounded(t *testing.T) {
	for padding, expectedCount := range map[int]int{0: 256, limits.BreakpointSetSize / 4: 3} {
		runTest(t, nil, func(t *testing.T, h *harness) {
			h.attachSession("ada", "a")
			for count := range expectedCount + 5 {
				_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: strings.Repeat(" ", padding) + strconv.Itoa(count+1)})
				require.NoError(t, err)
			}
			breakpoint := h.nodes[0].breakpoints.Breakpoints[0]
			require.Len(t, breakpoint.EarlierForms, expectedCount)
			require.Equal(t, breakpoint.Id-1, breakpoint.EarlierForms[expectedCount-1].Id)
		})
	}
}
