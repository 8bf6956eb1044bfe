package dap

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

const mainThreadID = 1

// frameKey names a frame. An index past the thread's Starlark frames names a frame that the adapter added.
type frameKey struct {
	thread, index uint32
	// nativeHeight counts the frames from a native one down to the caller of run_command, which index then names.
	nativeHeight uint32
	native       debugger.NativePosition
}

// stackTraceBody replaces that of go-dap, which omits a totalFrames of 0.
type stackTraceBody struct {
	StackFrames []godap.StackFrame `json:"stackFrames"`
	TotalFrames int                `json:"totalFrames"`
}

func (a *adapter) getThread(id uint32) (*debugger.Thread, error) {
	stop, err := a.getStop()
	if err != nil {
		return nil, err
	}
	return stop.GetThread(id)
}

func (a *adapter) getFrame(id int) (frameKey, error) {
	if _, err := a.getStop(); err != nil {
		return frameKey{}, err
	}
	frame, found := a.frames.getKey(id)
	if !found {
		return frameKey{}, fmt.Errorf("frame %d is unknown or belongs to an earlier stop", id)
	}
	return frame, nil
}

func (a *adapter) handleThreads(request *request) (any, error) {
	session, err := a.getSession()
	if err != nil {
		return a.recordThreads([]godap.Thread{}), nil
	}
	if a.stop != nil {
		// The client applies allThreadsStopped to this list, which undoes a correction that a late
		// stackTrace request of the previous stop has caused. A repeated stop would fetch the list forever.
		if a.editor.pausesOnlyAllThreads && !a.editor.needsRepeatedStop {
			a.needsCorrection = !a.stop.GetSnapshot().Complete
		}
		return a.recordThreads(a.describeThreads()), nil
	}
	return enqueueTask(a.inspections, request, func(ctx context.Context) (any, error) {
		liveThreads, err := session.ListLiveThreads(ctx)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		switch {
		case a.hasEnded:
			a.sendResponse(request, a.recordThreads([]godap.Thread{}), nil)
		case a.isClosing:
			return nil, errDisconnected
		case a.stop != nil:
			body, err := a.runHandler(request, (*adapter).handleThreads)
			a.sendResponse(request, body, err)
			return nil, err
		case err == nil:
			a.sendResponse(request, a.recordThreads(describeLiveThreads(liveThreads)), nil)
		}
		return nil, err
	})
}

func (a *adapter) recordThreads(threads []godap.Thread) godap.ThreadsResponseBody {
	if a.editor.cachesThreads {
		a.listedThreads = threads
	}
	return godap.ThreadsResponseBody{Threads: threads}
}

// describeLiveThreads lists main before it has started, because clients offer pause only for a thread.
func describeLiveThreads(liveThreads []*pb.ThreadInfo) []godap.Thread {
	if len(liveThreads) == 0 {
		return []godap.Thread{{Id: mainThreadID, Name: "main"}}
	}
	threads := make([]godap.Thread, len(liveThreads))
	for index, thread := range liveThreads {
		threads[index] = godap.Thread{Id: int(thread.Id), Name: safetext.EscapeLine(thread.Name)}
	}
	slices.SortFunc(threads, func(a, b godap.Thread) int { return cmp.Compare(a.Id, b.Id) })
	return threads
}

// listVisibleThreads applies the thread filter, which never hides the focused thread.
func (a *adapter) listVisibleThreads() []*debugger.Thread {
	threads := a.stop.ListThreads(debugger.Filter{})
	if a.threadFilter.IsEmpty() {
		return threads
	}
	return slices.DeleteFunc(slices.Clone(threads), func(thread *debugger.Thread) bool {
		return thread.ID != a.focusThread && !a.threadFilter.MatchesThread(thread)
	})
}

// shouldMarkHits reports whether the names of the threads that hit end in [hit].
func (a *adapter) shouldMarkHits() bool {
	return a.hitCount > 1 && a.editor.isInteractive
}

func (a *adapter) describeThreads() []godap.Thread {
	visible := a.listVisibleThreads()
	threads := make([]godap.Thread, len(visible))
	for index, thread := range visible {
		name := safetext.EscapeLine(thread.Name)
		switch {
		case !thread.IsStopped():
			name = "[" + debugger.FormatState(thread.State) + "] " + name
		case a.stop.IsInPast(thread.ID):
			name += " [past]"
		case thread.Hit && a.shouldMarkHits():
			name += " [hit]"
		}
		threads[index] = godap.Thread{Id: int(thread.ID), Name: name}
	}
	return threads
}

// invalidateThreadCache removes ended threads from a client that caches the list, and makes it
// fetch the list again. Thread events are not streamed: they are slow, and move Helix's focus.
func (a *adapter) invalidateThreadCache() {
	if !a.editor.cachesThreads {
		return
	}
	threads := a.describeThreads()
	if slices.Equal(threads, a.listedThreads) {
		return
	}
	for _, listed := range a.listedThreads {
		_, isPresent := slices.BinarySearchFunc(threads, listed.Id, func(thread godap.Thread, id int) int { return cmp.Compare(thread.Id, id) })
		if !isPresent || listed.Id == int(a.focusThread) {
			a.writer.writeEvent("thread", godap.ThreadEventBody{Reason: "exited", ThreadId: listed.Id})
		}
	}
	a.listedThreads = nil
	a.writer.writeEvent("thread", godap.ThreadEventBody{Reason: "started", ThreadId: int(a.focusThread)})
}

type stackTraceArguments struct {
	ThreadID   uint32 `json:"threadId"`
	StartFrame uint32 `json:"startFrame"`
	Levels     uint32 `json:"levels"`
}

// sendStackTrace answers request, with nativeFrames above the thread's own, unless it returns an error.
func (a *adapter) sendStackTrace(request *request, arguments stackTraceArguments, nativeFrames []debugger.NativeFrame) (any, error) {
	var frames []godap.StackFrame
	if thread, err := a.getThread(arguments.ThreadID); err == nil {
		if !thread.MayHaveCommand() {
			nativeFrames = nil
		}
		frames = a.describeFrames(thread, nativeFrames)
	} else if arguments.ThreadID == a.focusThread && a.focusThread != 0 && (a.stop != nil || a.editor.isInteractive) {
		// A stopped event must name a thread, although a pause can follow the end of the last.
		// Helix panics if this request fails, as it would after another session's resume.
		frames = []godap.StackFrame{{Name: err.Error(), PresentationHint: "label"}}
	} else {
		return nil, err
	}
	body := stackTraceBody{StackFrames: frames[min(int(arguments.StartFrame), len(frames)):], TotalFrames: len(frames)}
	if arguments.Levels > 0 && int(arguments.Levels) < len(body.StackFrames) {
		body.StackFrames = body.StackFrames[:arguments.Levels]
	}
	for index := range body.StackFrames {
		depth := int(arguments.StartFrame) + index - len(nativeFrames)
		key := frameKey{thread: arguments.ThreadID, index: uint32(max(depth, 0))}
		if depth < 0 {
			key.nativeHeight, key.native = uint32(-depth), nativeFrames[len(nativeFrames)+depth].Position
		}
		body.StackFrames[index].Id = a.frames.getID(key)
	}
	a.sendResponse(request, body, nil)
	if a.needsCorrection {
		a.correctPartialStop()
	}
	return nil, nil
}

// describeFrames returns frames without ids.
func (a *adapter) describeFrames(thread *debugger.Thread, nativeFrames []debugger.NativeFrame) []godap.StackFrame {
	frames := make([]godap.StackFrame, 0, len(nativeFrames)+len(thread.Frames)+1)
	for _, frame := range nativeFrames {
		frames = append(frames, a.describeNativeFrame(frame))
	}
	for _, frame := range thread.Frames {
		frames = append(frames, a.describeFrame(frame))
	}
	if len(frames) == 0 && (!thread.IsStopped() || a.editor.isInteractive || thread.ID == a.focusThread) {
		frames = append(frames, godap.StackFrame{Name: thread.DescribeState(), PresentationHint: "label"})
	}
	if thread.IsStopped() && thread.Parent != 0 && a.editor.isInteractive {
		if !thread.HasSpawnSite() {
			return append(frames, godap.StackFrame{Name: "on " + string(thread.Node), PresentationHint: "label"})
		}
		spawnSite := a.describeFrame(thread.SpawnSite)
		// The node comes first, because editors cut off a name that is wider than their side bar.
		spawnSite.Name = fmt.Sprintf("on %s, spawned by thread %d", thread.Node, thread.Parent)
		spawnSite.PresentationHint = "subtle"
		frames = append(frames, spawnSite)
	}
	return frames
}

func (a *adapter) describeFrame(frame debugger.Frame) godap.StackFrame {
	return godap.StackFrame{
		Name: frame.Function, Source: a.sources.getSource(frame.File), Line: max(a.editor.encodeLine(frame.Line), 0), Column: a.editor.firstColumn,
	}
}

func (a *adapter) handleExceptionInfo(_ *request, arguments threadArguments) (any, error) {
	stop, err := a.getStop()
	if err != nil {
		return nil, err
	}
	hit := stop.GetHit(arguments.ThreadID)
	if arguments.ThreadID == a.focusThread {
		hit = stop.GetPrimaryHit()
	}
	if hit.GetReason() != pb.HitReason_HIT_REASON_FAILURE {
		return nil, fmt.Errorf("thread %d is not stopped at a failure", arguments.ThreadID)
	}
	thread, err := stop.GetThread(hit.Thread)
	if err != nil {
		return nil, err
	}
	var stack strings.Builder
	fmt.Fprintf(&stack, "thread %s on %s, attempt %d\n", stop.FormatThread(thread.ID), thread.Node, thread.Attempt)
	for _, frame := range thread.Frames {
		fmt.Fprintf(&stack, "    %s\n", frame)
	}
	message := safetext.EscapeLines(hit.Text)
	return godap.ExceptionInfoResponseBody{
		ExceptionId: failureFilter, Description: message, BreakMode: "always",
		Details: &godap.ExceptionDetails{Message: message, StackTrace: stack.String()},
	}, nil
}

func (a *adapter) handleSnapshot(request *request) (any, error) {
	if _, err := a.getStop(); err != nil {
		return nil, err
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		document, err := stop.MarshalSnapshot(ctx)
		return json.RawMessage(document), err
	})
}
