package dap

import (
	"cmp"
	"context"
	"fmt"
	"time"

	godap "github.com/google/go-dap"

	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

// The snapshot answers a stackTrace request in microseconds, and a node needs tens of milliseconds for native frames. DAP does
// not say whether a person waits for the stack, or the client lists all of them. journal/native-stacks.md has the alternatives.
const (
	// A listing has native frames, which one request fetches, up to these numbers of threads and of running commands.
	// It then waits for the slowest of those commands' nodes.
	maxNativeListingSize, maxNativeListingCommandCount = 1000, 64
	// listingInterval is shorter than the time in which a person selects another thread.
	listingInterval = 100 * time.Millisecond
	// nativeFramesTimeout is below the 20 s after which Helix gives up on a request.
	nativeFramesTimeout = 15 * time.Second
)

// lastStackRequest is the latest stackTrace request or response.
type lastStackRequest struct {
	thread uint32
	time   time.Time
}

func (a *adapter) handleStackTrace(request *request, arguments stackTraceArguments) (any, error) {
	last := a.lastStackRequest
	a.lastStackRequest = lastStackRequest{arguments.ThreadID, time.Now()}
	thread, err := a.getThread(arguments.ThreadID)
	if err != nil {
		return a.sendStackTrace(request, arguments, nil)
	}
	isListing := !a.editor.requestsStacksOnDemand && last.thread != thread.ID && a.lastStackRequest.time.Sub(last.time) < listingInterval
	// A later page must agree with the first one, which may have been part of a listing.
	isSkipped := (isListing || arguments.StartFrame > 0) &&
		(len(a.stop.GetSnapshot().Threads) > maxNativeListingSize || a.stop.CountRunningCommands() > maxNativeListingCommandCount)
	if frames, isKnown := a.stop.FindNativeFrames(thread); isKnown || isSkipped {
		return a.sendStackTrace(request, arguments, frames)
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		frames, err := fetchNativeFrames(ctx, stop, thread.ID, isListing)
		if debugger.IsRevisionReplaced(err) {
			return nil, err
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !a.isStopOpen(stop) {
			frames = nil
		} else if err != nil {
			a.writeConsole(fmt.Sprintf("The stack of thread %d has no native frames: %v", thread.ID, err))
		}
		a.lastStackRequest = lastStackRequest{thread.ID, time.Now()}
		body, err := a.sendStackTrace(request, arguments, frames)
		a.sendResponse(request, body, err)
		return nil, nil
	})
}

func fetchNativeFrames(ctx context.Context, stop *debugger.Stop, id uint32, fetchesAll bool) ([]debugger.NativeFrame, error) {
	ctx, cancel := context.WithTimeout(ctx, nativeFramesTimeout)
	defer cancel()
	thread, err := stop.GetThread(id)
	if err != nil {
		return nil, err
	}
	if fetchesAll {
		return stop.ListNativeFrames(ctx, thread, stop.ListThreads(debugger.Filter{})...)
	}
	return stop.ListNativeFrames(ctx, thread)
}

// describeNativeFrame gives every frame a moduleId, by which a client can tell it from a Starlark frame.
func (a *adapter) describeNativeFrame(frame debugger.NativeFrame) godap.StackFrame {
	described := godap.StackFrame{Name: safetext.EscapeLine(frame.String()), ModuleId: cmp.Or(frame.Module, "native"), PresentationHint: "subtle"}
	if frame.IsLabel {
		described.PresentationHint = "label"
	}
	if frame.Source != nil {
		described.Name, described.PresentationHint = safetext.EscapeLine(frame.Function), ""
		described.Source = a.sources.getNativeSource(frame.SourcePath, frame.Source)
		described.Line, described.Column = max(a.editor.encodeLine(frame.Line), 0), a.editor.firstColumn
	}
	return described
}
