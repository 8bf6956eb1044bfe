package interpreter

import (
	"cmp"
	"fmt"
	"slices"

	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/source"
)

// executionPoint is a pb.ExecutionPoint, as of the last call of the host or the end of the run.
type executionPoint struct {
	kind                        pb.ExecutionPoint_Kind
	siteCount, instructionCount uint64
	precedesBreakpoints         bool
	// lastBreakpointID is valid with precedesBreakpoints.
	lastBreakpointID uint32
	// failedFrames is the encoded stack of a failure.
	failedFrames []uint32
}

func (t *Thread) recordInstructionPoint() {
	t.point.kind, t.point.instructionCount, t.point.precedesBreakpoints = pb.ExecutionPoint_KIND_INSTRUCTION, t.meter.CountStatementSteps(), false
}

// GetSiteCount returns pb.ExecutionPoint.SiteCount. Only the goroutine of the thread may call it.
func (t *Thread) GetSiteCount() uint64 { return t.point.siteCount }

// GetExecutionPoint returns the point at which a Rerun finds the thread as it is now. It is valid when
// AppendFrames is, and after RunEntry. It returns nil if the thread has not run.
func (t *Thread) GetExecutionPoint() *pb.ExecutionPoint {
	if t.point.kind == pb.ExecutionPoint_KIND_UNSPECIFIED {
		return nil
	}
	point := &pb.ExecutionPoint{
		Kind: t.point.kind, SiteCount: t.point.siteCount, InstructionCount: t.point.instructionCount,
		Frames: t.point.failedFrames, PrecedesBreakpoints: t.point.precedesBreakpoints,
	}
	if point.PrecedesBreakpoints {
		point.LastBreakpointId = t.point.lastBreakpointID
	}
	if point.Frames == nil {
		point.Frames = t.AppendFrames(nil)
	}
	return point
}

// RerunHost supplies the recorded outcomes of a Rerun, and follows it. An error of a method ends the rerun.
type RerunHost interface {
	// ReplayCall returns no outcome at the end of the history.
	ReplayCall(request *pb.Request) (*pb.Outcome, error)
	// VisitSite is called before each statement.
	VisitSite(site int) error
}

// Rerun executes a thread again, without effects, and can afterwards show it as it was at earlier sites.
// It is not safe for concurrent use, except for AbortExecution.
type Rerun struct {
	thread *Thread
	host   RerunHost
	end    *pb.ExecutionPoint
	// outermostPosition is that of the last statement of the entry function that SaveState has seen.
	outermostPosition syntax.Position
	endState          *RerunState
	err               error
}

// RerunState is the state of a Rerun at one site, or at its end.
type RerunState struct {
	frames    []guard.Frame
	mark      int
	callDepth int
}

// GetCallDepth returns what Rerun.GetCallDepth does at a statement of the innermost Starlark frame.
func (m RerunState) GetCallDepth() int { return m.callDepth }

// NewRerun returns a rerun that ends at the point end.
func (p *Program) NewRerun(self *pb.ThreadRef, entry *pb.Entry, end *pb.ExecutionPoint, host RerunHost) *Rerun {
	r := &Rerun{host: host, end: end}
	r.thread = p.NewThread(self, entry, rerunAdapter{r})
	r.thread.rerun, r.thread.meter.HooksTargets = r, true
	// Nothing else waits for the processor, and an abandoned operation would mutate values after the end.
	r.thread.meter.RunsOperationsInline = true
	return r
}

// RunToEnd returns the moment at the end point, which is valid if StartUndoLog was called, or else the error of the host.
// An error of the thread itself is an end like any other; the caller compares GetSiteCount with the point.
func (r *Rerun) RunToEnd() (RerunState, error) {
	if r.thread.RunEntry(); r.thread.meter.HasExceededMemory() {
		return RerunState{}, fmt.Errorf("this machine has too little memory: its heap is limited to %d bytes", guard.GetHeapLimit())
	}
	if r.endState == nil {
		return RerunState{}, cmp.Or(r.err, errAborted)
	}
	return *r.endState, nil
}

// AbortExecution makes RunToEnd return an error. Any goroutine may call it.
func (r *Rerun) AbortExecution() { r.thread.AbortExecution() }

// GetSiteCount returns the number of sites reached so far.
func (r *Rerun) GetSiteCount() uint64 { return r.thread.point.siteCount }

// GetCallDepth returns the depth of the running call stack, with the frames of builtins.
func (r *Rerun) GetCallDepth() int { return r.thread.meter.Thread.CallStackDepth() }

// StartUndoLog makes SaveState valid, and all earlier saved states invalid.
func (r *Rerun) StartUndoLog() { r.thread.meter.UndoLog = &guard.UndoLog{} }

// StopUndoLog discards the log, and makes all saved states invalid.
func (r *Rerun) StopUndoLog() { r.thread.meter.UndoLog = nil }

// CountSavedElements returns the size of the saved states since StartUndoLog, in units of about 16 bytes.
func (r *Rerun) CountSavedElements() int { return r.thread.meter.UndoLog.CountSavedElements() }

// SaveState returns the present state. A method of the host calls it.
func (r *Rerun) SaveState() RerunState {
	log := r.thread.meter.UndoLog
	mark := log.AddMark()
	var frames []guard.Frame
	callDepth := 0
	for frame := range r.thread.listFrames() {
		frames, callDepth = append(frames, log.SaveFrame(frame)), max(callDepth, frame.CallDepth)
	}
	if len(frames) > 0 {
		r.outermostPosition = frames[len(frames)-1].Position
	}
	return RerunState{frames: frames, mark: mark, callDepth: callDepth}
}

// RestoreState selects the state that the following methods show. It is valid once RunToEnd has returned.
func (r *Rerun) RestoreState(state RerunState) {
	r.thread.meter.UndoLog.SeekMark(state.mark)
	r.thread.unwoundFrames = state.frames
}

// HasFrames reports whether the thread has the recorded stack. That of a target may also list the targets that need it, as it
// does in the recordings of release 0962a31.
func (r *Rerun) HasFrames(recorded []uint32) bool {
	frames := r.AppendFrames(nil)
	if r.thread.target >= 0 {
		return len(recorded) > 0 && frames[0] == recorded[0]
	}
	return slices.Equal(frames, recorded)
}

// AppendFrames is Thread.AppendFrames.
func (r *Rerun) AppendFrames(frames []uint32) []uint32 { return r.thread.AppendFrames(frames) }

// AnswerQuery is Thread.AnswerQuery.
func (r *Rerun) AnswerQuery(query *pb.Query) *pb.QueryResult { return r.thread.AnswerQuery(query) }

// HasBreakpoint reports whether SetBreakpoints has armed site.
func (p *Program) HasBreakpoint(site int) bool { return p.siteBreakpoints[site].Load() != nil }

// IsStepTarget reports whether a step can end at site.
func (p *Program) IsStepTarget(site int) bool { return p.index.Sites[site].Kind != source.SiteEntry }

// ListHitBreakpoints returns the breakpoints at site, which is the present one, whose conditions hold or fail.
func (r *Rerun) ListHitBreakpoints(site int) (ids []uint32) {
	breakpoints := r.thread.program.siteBreakpoints[site].Load()
	if breakpoints == nil {
		return nil
	}
	for _, b := range *breakpoints {
		if b.condition != nil {
			if isTrue, err := r.thread.evaluateCondition(b.condition); err == nil && !isTrue {
				continue
			}
		}
		ids = append(ids, b.id)
	}
	return ids
}

// reachSite follows the increment of the site count.
func (r *Rerun) reachSite(site int) error {
	t := r.thread
	if t.point.siteCount > r.end.SiteCount {
		t.point.siteCount--
		return r.saveEnd()
	}
	if r.err = r.host.VisitSite(site); r.err != nil {
		t.AbortExecution()
		return errAborted
	}
	if r.isInLastStatement() {
		t.meter.SetInstructionHook(r.checkEnd)
	}
	return r.checkEnd()
}

func (r *Rerun) isInLastStatement() bool {
	return r.thread.point.siteCount == r.end.SiteCount && r.end.SiteCount > 0 && r.end.Kind == pb.ExecutionPoint_KIND_INSTRUCTION
}

// checkEnd ends the rerun if it has reached a point of KIND_INSTRUCTION. Polls call it too, because one advances the
// step count by the work that was charged, and may be inside a builtin.
func (r *Rerun) checkEnd() error {
	if !r.isInLastStatement() || r.thread.meter.CountStatementSteps() < r.end.InstructionCount {
		return nil
	}
	return r.saveEnd()
}

// saveReturn ends the rerun with the last variables of the entry function, which has returned.
func (r *Rerun) saveReturn() {
	frame := r.thread.meter.GetOutermostFrame(r.outermostPosition)
	if !frame.Position.IsValid() {
		frame.Position = frame.Function.Position()
	}
	r.thread.unwoundFrames = []guard.Frame{frame}
	_ = r.saveEnd()
}

// saveEnd ends the rerun at the present state.
func (r *Rerun) saveEnd() error {
	if r.endState == nil {
		if r.endState = (&RerunState{}); r.thread.meter.UndoLog != nil {
			*r.endState = r.SaveState()
		}
	}
	r.thread.UnpinFrames()
	r.thread.AbortExecution()
	return errAborted
}

// rerunAdapter is the Host of a Rerun's thread.
type rerunAdapter struct{ rerun *Rerun }

func (a rerunAdapter) CallBuiltin(request *pb.Request) (outcome *pb.Outcome) {
	r := a.rerun
	if r.checkEnd() != nil {
		return nil
	}
	if outcome, r.err = r.host.ReplayCall(request); r.err != nil {
		r.AbortExecution()
	} else if outcome == nil {
		_ = r.saveEnd()
	} else if r.end.Kind == pb.ExecutionPoint_KIND_RESULT && r.GetSiteCount() == r.end.SiteCount {
		r.thread.PinFrames()
	}
	return outcome
}

// HandleTrap is called only for a failure.
func (a rerunAdapter) HandleTrap(Trap)            { _ = a.rerun.saveEnd() }
func (rerunAdapter) YieldProcessor()              {}
func (rerunAdapter) IsReplaying() bool            { return true }
func (rerunAdapter) CountHit(uint32) bool         { return false }
func (rerunAdapter) WriteLogpoint(uint32, string) {}
