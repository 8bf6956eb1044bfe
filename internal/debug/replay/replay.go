// Package replay shows a thread as it was at any statement of its past. It runs the thread again from its recording,
// on the debugger's machine and without effects.
//
// A rerun takes time linear in the thread's past, and the interpreter cannot fork one. So each rerun keeps a window: the
// frames of thousands of consecutive statements, and an undo log of their mutations. Moving within the window runs no code.
// journal/reverse-execution.md has the alternatives.
package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/store/workspace"
)

// maxWindowCount bounds the threads that keep a window, and with it their values.
const maxWindowCount = 8

// Position numbers the statements that a thread has begun, from 1. It stands for the state before that statement.
// A thread that has stopped or ended inside its last statement has one more position, for that state.
type Position uint64

// FirstPosition precedes the first statement of the thread's entry function, or of its last continue_as.
const FirstPosition Position = 1

// ArtifactReader returns the verified content of an artifact of the build.
type ArtifactReader func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error)

// Replayer is a loaded program. It and its timelines are safe for concurrent use.
type Replayer struct {
	readArtifact ArtifactReader
	program      *interpreter.Program

	// mutex guards the following fields, the breakpoints of program, and all timelines.
	mutex sync.Mutex
	// readManifest uses the context of the call that holds mutex. manifestErr is its error.
	readManifest func() ([]byte, error)
	manifestErr  error
	manifest     *pb.ArtifactRef
	// windowed lists the timelines that have a window, the oldest window first.
	windowed []*Timeline
}

// New runs the top-level code of program.
func New(ctx context.Context, program *pb.Program, readArtifact ArtifactReader) (*Replayer, error) {
	r := &Replayer{readArtifact: readArtifact, manifest: program.GetWorkspace()}
	defer r.lockFor(ctx)()
	var err error
	r.program, err = interpreter.LoadProgram(ctx, program, workspace.NewIndex(func() ([]byte, error) { return r.readManifest() }))
	if err != nil {
		return nil, fmt.Errorf("load the program for replay: %w", err)
	}
	return r, nil
}

func (r *Replayer) lockFor(ctx context.Context) (unlock func()) {
	r.mutex.Lock()
	r.manifestErr = nil
	r.readManifest = func() (content []byte, err error) {
		content, r.manifestErr = r.readArtifact(ctx, r.manifest)
		return content, r.manifestErr
	}
	return r.mutex.Unlock
}

// Timeline is the past of one thread.
type Timeline struct {
	replayer  *Replayer
	recording *pb.ThreadRecording
	end       Position
	// calls has an element for each step of the history. It is nil until a rerun has reached the end.
	calls  []call
	window *window
}

// NewTimeline runs nothing. It fails for a thread that has not run.
func (r *Replayer) NewTimeline(recording *pb.ThreadRecording) (*Timeline, error) {
	point := recording.GetPoint()
	if point == nil {
		return nil, fmt.Errorf("thread %d has run no statement", recording.GetInfo().GetId())
	}
	t := &Timeline{replayer: r, recording: recording, end: Position(point.SiteCount) + 1}
	if point.Kind == pb.ExecutionPoint_KIND_INSTRUCTION && point.InstructionCount == 0 && point.SiteCount > 0 {
		t.end--
	}
	return t, nil
}

// GetRecording returns the argument of NewTimeline.
func (t *Timeline) GetRecording() *pb.ThreadRecording { return t.recording }

// GetEnd returns the position at which the thread has stopped or ended.
func (t *Timeline) GetEnd() Position { return t.end }

// GetFrames returns the stack at position, encoded as in pb.ThreadReport.
func (t *Timeline) GetFrames(ctx context.Context, position Position) ([]uint32, error) {
	defer t.replayer.lockFor(ctx)()
	if _, err := t.restorePosition(ctx, position); err != nil {
		return nil, err
	}
	return t.window.rerun.AppendFrames(nil), nil
}

// AnswerQuery is interpreter.Thread.AnswerQuery at position.
func (t *Timeline) AnswerQuery(ctx context.Context, position Position, query *pb.Query) (*pb.QueryResult, error) {
	defer t.replayer.lockFor(ctx)()
	if _, err := t.restorePosition(ctx, position); err != nil {
		return nil, err
	}
	if expected := t.recording.Point.Frames; position == t.end && len(expected) > 0 && !t.window.rerun.HasFrames(expected) {
		return nil, errors.New("replay does not reproduce this stack; step back to see its earlier statements")
	}
	return t.window.rerun.AnswerQuery(query), nil
}

// restorePosition makes the rerun of the window show position.
func (t *Timeline) restorePosition(ctx context.Context, position Position) (savedState, error) {
	if position < FirstPosition || position > t.end {
		return savedState{}, fmt.Errorf("position %d of thread %d is out of range, expected 1 to %d", position, t.getThreadID(), t.end)
	}
	if t.window == nil || position < t.window.first || position > t.window.getLast() {
		r := t.replayer
		t.window, r.windowed = nil, slices.DeleteFunc(r.windowed, func(other *Timeline) bool { return other == t })
		if len(r.windowed) == maxWindowCount {
			r.windowed[0].window, r.windowed = nil, r.windowed[1:]
		}
		var err error
		if t.window, err = t.recordWindow(ctx, position); err != nil {
			return savedState{}, err
		}
		r.windowed = append(r.windowed, t)
	}
	return t.window.restorePosition(position), nil
}

func (t *Timeline) getThreadID() uint32 { return t.recording.GetInfo().GetId() }
