package dap

import (
	"errors"
	"fmt"
)

// The adapter sends the stopped event from a stop's summary, which the threads follow. Requests that
// arrive in between are deferred, so a client never sees a stop without its threads.

var errEndedBeforeThreads = errors.New("the stop ended before its threads arrived")

// isAwaitingThreads reports whether requests are deferred.
func (a *adapter) isAwaitingThreads() bool {
	return len(a.deferredRequests) > 0 || a.stop != nil && a.stop.GetSnapshot().IsSummary
}

type deferredRequest struct {
	request *request
	handle  handler
}

// runHandler calls handle now, or defers it until the stop has its threads.
func (a *adapter) runHandler(request *request, handle handler) (any, error) {
	if !a.isAwaitingThreads() || request.Command == "disconnect" {
		return handle(a, request)
	}
	if len(a.deferredRequests) >= pendingTaskLimit {
		return nil, fmt.Errorf("too many requests wait for the threads of the stop; the limit is %d", pendingTaskLimit)
	}
	a.deferredRequests = append(a.deferredRequests, deferredRequest{request, handle})
	return nil, errDeferred
}

// answerDeferredRequests defers them again if the threads are still missing.
func (a *adapter) answerDeferredRequests() {
	requests := a.deferredRequests
	a.deferredRequests = nil
	for _, deferred := range requests {
		body, err := a.runHandler(deferred.request, deferred.handle)
		a.sendResponse(deferred.request, body, err)
	}
}

func (a *adapter) refuseDeferredRequests() {
	for _, deferred := range a.deferredRequests {
		a.sendResponse(deferred.request, nil, errDisconnected)
	}
	a.deferredRequests = nil
}
