package main

import (
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// This file edits a breakpoint between two passes of a thread, without and with a fault of its node. Both sessions must see the same.

const (
	editsPath = "workspace/edits.star"
	// editCount is the number of pairs of sessions for each schedule.
	editCount = 4
	// editDelay follows the first three passes, or the edit. It suffices for a commit, and is far below the sleep of edits.star.
	editDelay = 300 * time.Millisecond
)

//go:embed edits.star
var editsSource string

var (
	// loggedForms log each pass. The passes of silentForms leave no trace, and nil is no breakpoint. None stops before the edit.
	loggedForms = []*pb.Breakpoint{{HitCondition: "100"}, {LogMessage: "old {number}"}, {LogMessage: "old {number}", HitCondition: "% 2"}}
	silentForms = []*pb.Breakpoint{{Condition: "number == 100"}, nil}
	editedForms = []*pb.Breakpoint{{}, {HitCondition: "2"}, {Condition: "number % 2 == 1"}, {LogMessage: "new {number}"}, {LogMessage: "new {number}", HitCondition: "% 2"}}
)

// breakpointEdit describes one pair of sessions.
type breakpointEdit struct {
	before, after *pb.Breakpoint
	// removesFirst makes two requests of the edit. followsFault puts it between the fault and the recovery.
	removesFirst, followsFault bool
}

func (e breakpointEdit) String() string {
	return fmt.Sprintf("the edit of {%v} to {%v}, removesFirst = %t, followsFault = %t", e.before, e.after, e.removesFirst, e.followsFault)
}

func compareEdits(p *pool) {
	requireSuccess(os.WriteFile(editsPath, []byte(editsSource), 0o644))
	for range editCount {
		edit := breakpointEdit{before: drawElement(slices.Concat(loggedForms, silentForms)), after: drawElement(editedForms), removesFirst: rand.N(3) == 0}
		// A crash may undo passes that have left no trace, and then they follow the edit.
		edit.followsFault = slices.Contains(loggedForms, edit.before) && rand.N(2) == 0
		if expected, actual := edit.runSession(p, false), edit.runSession(p, true); !slices.Equal(expected, actual) {
			reportViolation("P1 faults changed an edit", "the session with %v has seen %q, expected %q", edit, actual, expected)
		}
		counts["check: same passes after an edit"]++
	}
}

// runSession returns the hits and the messages of logpoints.
func (e breakpointEdit) runSession(p *pool, hasFault bool) []string {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := &comparedSession{pool: p, changed: wakeup.NewSignal()}
	s.session = requireValue(debugger.LaunchBuild(ctx, p.client, client.Submission{File: editsPath}, s.handleEvent, func(string) {}))
	logEvent("BUILD %d, hasFault = %t: %v", s.session.GetBuild(), hasFault, e)
	s.setEditedBreakpoint(e.before)
	requireSuccess(s.session.StartBuild(ctx))
	for len(s.unordered) == 0 {
		<-s.changed
	}
	node := p.findMember(s.unordered[0])
	var fault sync.WaitGroup
	beginFault := func() {
		if time.Sleep(editDelay); hasFault {
			kind := drawElement([]faultKind{drain, findFailure("kill"), findFailure("kill")})
			fault.Go(func() { s.injectFaultOfKind(kind, node) })
		}
	}
	if e.followsFault {
		beginFault()
		time.Sleep(time.Millisecond)
	} else {
		time.Sleep(editDelay)
	}
	if e.removesFirst {
		s.setEditedBreakpoint(nil)
	}
	if s.setEditedBreakpoint(e.after); !e.followsFault {
		beginFault()
	}
	fault.Wait()
	for endedCount := 0; s.waitForStop(endedCount); {
		stop, hits := s.describeCompleteStop()
		s.stops, endedCount = append(s.stops, hits...), s.stopCount
		requireSuccess(s.session.ResumeBuild(ctx, stop))
	}
	return slices.Concat(s.stops, s.unordered[1:], []string{s.finalStatus.State.String()})
}

// setEditedBreakpoint puts form, which may be nil, on the marked line of edits.star.
func (s *comparedSession) setEditedBreakpoint(form *pb.Breakpoint) {
	var breakpoints debugger.Breakpoints
	if breakpoint := form.CloneVT(); breakpoint != nil {
		precedingSource, _, _ := strings.Cut(editsSource, "# @EDIT")
		breakpoint.Id, breakpoint.File, breakpoint.Line = 1, filepath.Base(editsPath), uint32(strings.Count(precedingSource, "\n")+1)
		breakpoints.List = append(breakpoints.List, requireValue(s.session.ResolveBreakpoint(breakpoint)))
	}
	requireSuccess(s.session.SetBreakpoints(context.Background(), breakpoints))
}
