package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
)

// errVisited ends a rerun whose visitor has seen enough.
var errVisited = errors.New("the rerun has passed the last position of interest")

// statement describes a position without its values.
type statement struct {
	position Position
	// site is noSite at an end inside a statement.
	site  int
	depth int
}

const noSite = -1

// call is a step of the history, with what only a rerun can tell about it.
type call struct {
	// position is that of the statement that makes the call, or 0 for a step that the thread has yet to repeat.
	position Position
	offset   uint64
	// operation is OPERATION_UNSPECIFIED unless the call has passed a value to or from the thread peer.
	operation pb.Operation
	peer      uint32
}

// pass is one rerun of a thread. It implements interpreter.RerunHost.
type pass struct {
	ctx      context.Context
	timeline *Timeline
	rerun    *interpreter.Rerun
	// visit returns false to end the pass.
	visit  func(statement) bool
	reader *tieredlog.Reader
	offset uint64
	// step and received are reused by each call. They would be a quarter of what a rerun allocates.
	step     pb.HistoryStep
	received pb.Outcome
	// unfinished holds the statement that each frame is in, outermost first.
	unfinished []statement
	// calls is nil if the timeline has them already.
	calls []call
}

func (t *Timeline) newPass(ctx context.Context) *pass {
	p := &pass{ctx: ctx, timeline: t, reader: t.newReader(ctx, t.recording.History)}
	if t.calls == nil {
		p.calls = []call{}
	}
	program, info := t.replayer.program, t.recording.GetInfo()
	entry := cmp.Or(t.recording.Entry, program.GetMainEntry())
	p.rerun = program.NewRerun(&pb.ThreadRef{Id: info.GetId(), Shard: info.GetShard()}, entry, t.recording.Point, p)
	return p
}

func (t *Timeline) newReader(ctx context.Context, log *pb.TieredLog) *tieredlog.Reader {
	return tieredlog.NewReader(log, NewSegmentStore(ctx, t.replayer.readArtifact))
}

// visitStatements calls visit before each statement. end is nil if visit has ended the pass.
func (p *pass) visitStatements(visit func(statement) bool) (end *interpreter.RerunState, err error) {
	t := p.timeline
	p.visit = visit
	defer context.AfterFunc(p.ctx, p.rerun.AbortExecution)()
	endState, err := p.rerun.RunToEnd()
	if errors.Is(err, errVisited) {
		return nil, nil
	}
	if siteCount := p.rerun.GetSiteCount(); err == nil && siteCount != t.recording.Point.SiteCount {
		err = newDivergenceError("it ends after %d statements, expected %d", siteCount, t.recording.Point.SiteCount)
	}
	if err == nil && p.calls != nil {
		err = p.finishCalls()
	}
	if err = cmp.Or(p.ctx.Err(), t.replayer.manifestErr, err); err != nil {
		return nil, fmt.Errorf("replay thread %d: %w", t.getThreadID(), err)
	}
	return &endState, nil
}

func newDivergenceError(format string, arguments ...any) error {
	return fmt.Errorf(format+"; another version of allstop may have recorded it", arguments...)
}

func (p *pass) VisitSite(site int) error {
	current := statement{position: Position(p.rerun.GetSiteCount()), site: site, depth: p.rerun.GetCallDepth()}
	p.finishStatements(current.depth)
	if p.unfinished = append(p.unfinished, current); !p.visit(current) {
		return errVisited
	}
	return nil
}

// finishStatements drops the statements of the frames from depth on.
func (p *pass) finishStatements(depth int) {
	for len(p.unfinished) > 0 && p.unfinished[len(p.unfinished)-1].depth >= depth {
		p.unfinished = p.unfinished[:len(p.unfinished)-1]
	}
}

func (p *pass) ReplayCall(request *pb.Request) (*pb.Outcome, error) {
	t := p.timeline
	if p.offset == tieredlog.GetSize(t.recording.History) {
		return nil, nil
	}
	step := &p.step
	*step = pb.HistoryStep{}
	nextOffset, err := p.reader.ReadEntry(p.offset, step)
	if err != nil {
		return nil, err
	}
	if operation := shard.GetOperation(request); operation != step.Operation {
		return nil, newDivergenceError("it calls %s, but its history has %s", operation, step.Operation)
	}
	if step.Request != nil && !shard.IsRepetition(request, step) {
		return nil, newDivergenceError("it calls %s with other arguments than its history has", step.Operation)
	}
	if p.calls != nil {
		// The builtin has a frame of its own.
		p.finishStatements(p.rerun.GetCallDepth())
		position := FirstPosition
		if len(p.unfinished) > 0 {
			position = p.unfinished[len(p.unfinished)-1].position
		}
		if len(p.calls) == cap(p.calls) {
			p.calls = slices.Grow(p.calls, len(p.calls)+1) // append would add only a quarter
		}
		p.calls = append(p.calls, newCall(position, p.offset, request, step))
	}
	p.offset = nextOffset
	if isContentOmitted(step) {
		content, err := t.replayer.readArtifact(p.ctx, request.GetReadArtifact())
		return &pb.Outcome{Content: content}, err
	}
	if step.Message != nil {
		p.received.Value = step.Message.Value
		return &p.received, nil
	}
	return shard.GetOutcome(step), nil
}

// isContentOmitted reports whether step has read an artifact that is too large for a history.
func isContentOmitted(step *pb.HistoryStep) bool {
	return step.Operation == pb.Operation_OPERATION_READ_ARTIFACT && step.Outcome == nil
}

func newCall(position Position, offset uint64, request *pb.Request, step *pb.HistoryStep) call {
	peer := cmp.Or(step.Message.GetFrom(), request.GetSend().GetTo(), request.GetJoin().GetThread())
	if step.Operation == pb.Operation_OPERATION_SPAWN_THREAD {
		peer = step.Outcome.GetThread()
	}
	if peer == nil || step.Outcome.GetError() != "" {
		return call{position: position, offset: offset}
	}
	return call{position: position, offset: offset, operation: step.Operation, peer: peer.Id}
}

// finishCalls adds the steps that the thread had yet to repeat after a recovery or restart. Other threads have seen their effects.
func (p *pass) finishCalls() error {
	t := p.timeline
	store := NewSegmentStore(p.ctx, t.replayer.readArtifact)
	for _, rest := range []*pb.LogEntryRef{{Log: t.recording.History, Offset: p.offset}, t.recording.Redo} {
		err := shard.VisitSteps(rest.GetLog(), rest.GetOffset(), store, func(step *pb.HistoryStep, offset uint64) error {
			p.calls = append(p.calls, newCall(0, offset, step.Request, step))
			return nil
		})
		if err != nil {
			return err
		}
	}
	t.calls = p.calls
	return nil
}

// ReadArtifacts reads every artifact that a rerun of the thread needs, except the workspace manifest.
// It reruns the thread only if the history does not name them all.
func (t *Timeline) ReadArtifacts(ctx context.Context) error {
	needsRerun := false
	store := NewSegmentStore(ctx, t.replayer.readArtifact)
	for _, log := range []*pb.LogEntryRef{{Log: t.recording.History}, t.recording.Redo} {
		err := shard.VisitSteps(log.GetLog(), log.GetOffset(), store, func(step *pb.HistoryStep, _ uint64) error {
			needsRerun = needsRerun || isContentOmitted(step)
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the history of thread %d: %w", t.getThreadID(), err)
		}
	}
	if !needsRerun {
		return nil
	}
	defer t.replayer.lockFor(ctx)()
	_, err := t.newPass(ctx).visitStatements(func(statement) bool { return true })
	return err
}
