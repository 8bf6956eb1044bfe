package interpreter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// passRecorder describes each effect of a breakpoint. Only the breakpoint 1 has an unsatisfied hit condition, unless isSatisfied is set.
type passRecorder struct {
	*fixture
	isSatisfied bool
	effects     []string
}

func (r *passRecorder) CountHit(id uint32) bool {
	r.effects = append(r.effects, fmt.Sprint("count ", id))
	return r.isSatisfied || id != 1
}

func (r *passRecorder) WriteLogpoint(id uint32, _ string) {
	r.effects = append(r.effects, fmt.Sprint("write ", id))
}

func (r *passRecorder) HandleTrap(trap Trap) {
	r.effects = append(r.effects, fmt.Sprint("hit ", trap.BreakpointIDs))
}

func TestResumedPassCompletesUnderItsEarlierBreakpoints(t *testing.T) {
	counted, logged := []*pb.EarlierBreakpointForm{{Id: 1, HitCondition: "9"}}, []*pb.EarlierBreakpointForm{{Id: 1, IsLogpoint: true}}
	for name, test := range map[string]struct {
		breakpoint  *pb.Breakpoint
		pass        *pb.BreakpointPass
		isSatisfied bool
		expected    []string
	}{
		"added":                   {&pb.Breakpoint{}, &pb.BreakpointPass{Ordinal: 1}, false, nil},
		"unsatisfied":             {&pb.Breakpoint{HitCondition: "1", EarlierForms: counted}, &pb.BreakpointPass{Ordinal: 1}, false, []string{"count 1"}},
		"satisfied":               {&pb.Breakpoint{Condition: "False", EarlierForms: counted}, &pb.BreakpointPass{Ordinal: 1}, true, []string{"count 1", "hit [2]"}},
		"satisfied, now logpoint": {&pb.Breakpoint{HitCondition: "1", LogMessage: "text", EarlierForms: counted}, &pb.BreakpointPass{Ordinal: 1}, true, []string{"count 1", "count 2", "write 2"}},
		"written":                 {&pb.Breakpoint{EarlierForms: logged}, &pb.BreakpointPass{IsWritten: true}, true, nil},
		"not begun":               {&pb.Breakpoint{EarlierForms: logged}, nil, false, []string{"hit [2]"}},
	} {
		f := newFixture(t, "def main():\n    value = 1\n")
		var point *pb.ExecutionPoint
		f.onCountHit = func() bool { point = f.thread.GetExecutionPoint(); return false }
		f.setBreakpoints(&pb.Breakpoint{Line: 2, HitCondition: "9"})
		f.runToResult()

		test.breakpoint.Id, test.breakpoint.File, test.breakpoint.Line = 2, "build.star", 2
		f.program.SetBreakpoints(&pb.BreakpointSet{Breakpoints: []*pb.Breakpoint{test.breakpoint}})
		recorder := &passRecorder{fixture: f, isSatisfied: test.isSatisfied}
		thread := f.program.NewThread(&pb.ThreadRef{Id: 1}, f.program.GetMainEntry(), recorder)
		if thread.ReplayTo(point, func() {}); test.pass != nil {
			test.pass.BreakpointId, test.pass.SiteCount = 1, point.SiteCount
			thread.RestorePasses([]*pb.BreakpointPass{test.pass})
		}
		require.Empty(t, thread.RunEntry().Error, name)
		require.Equal(t, test.expected, recorder.effects, name)
	}
}
