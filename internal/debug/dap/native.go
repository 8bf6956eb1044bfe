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

// A node needs tens of milliseconds for native frames, so a client that lists all stacks gets them from one request to all nodes.
// The timing of its requests decides only that, and never the content of a response.
const (
	// listingInterval is shorter than the time in which a person selects another thread.
	listingInterval = 100 * time.Millisecond
	// prefetchStackCount stacks in one listing exceed what an editor shows at once, so the client lists all.
	prefetchStackCount = 100
	// nativeFramesTimeout is below the 20 s after which Helix gives up on a request.
	nativeFramesTimeout = 15 * time.Second
)

// lastStackRequest is the latest stackTrace request or response.
type lastStackRequest struct {
	thread uint32
	time   time.Time
	// listedCount is the number of earlier requests in the same listing.
	listedCount int
}

func (a *adapter) handleStackTrace(request *request, arguments stackTraceArguments) (any, error) {
	last := a.lastStackRequest
	a.lastStackRequest = lastStackRequest{thread: arguments.ThreadID, time: time.Now()}
	thread, err := a.getThread(arguments.ThreadID)
	if err != nil {
		return a.sendStackTrace(request, arguments, nil)
	}
	isListing := !a.editor.requestsStacksOnDemand && last.thread != thread.ID && a.lastStackRequest.time.Sub(last.time) < listingInterval
	if isListing {
		if a.lastStackRequest.listedCount = last.listedCount + 1; a.lastStackRequest.listedCount == prefetchStackCount {
			a.prefetchNativeFrames()
		}
	}
	if frames, isKnown := a.stop.FindNativeFrames(thread); isKnown {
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
		a.lastStackRequest.thread, a.lastStackRequest.time = thread.ID, time.Now()
		body, err := a.sendStackTrace(request, arguments, frames)
		a.sendResponse(request, body, err)
		return nil, nil
	})
}

// prefetchNativeFrames lets the nodes unwind their commands while the client lists the other threads.
// It ignores errors, because the request for such a stack repeats the fetch and reports them.
func (a *adapter) prefetchNativeFrames() {
	for _, thread := range a.listVisibleThreads() {
		if _, isKnown := a.stop.FindNativeFrames(thread); !isKnown {
			_, _ = a.enqueueInspection(&request{isAnswered: true}, func(ctx context.Context, stop *debugger.Stop) (any, error) {
				return fetchNativeFrames(ctx, stop, thread.ID, true)
			})
			return
		}
	}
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
