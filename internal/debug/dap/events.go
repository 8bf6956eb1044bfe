package dap

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// nameRefreshDelay keeps the refresh of thread names out of steps, in which VS Code would race it with the next stop.
const nameRefreshDelay = 500 * time.Millisecond

// presentation is what the client has been sent about the current stop.
type presentation struct {
	// focusThread is the thread of the last stopped event.
	focusThread uint32
	hitCount    int
	// needsCorrection is set while the client believes that all threads of a partial stop are paused.
	needsCorrection bool
	// pendingResume is answered when the epoch ends.
	pendingResume *request
	// isRestarting is set from the resume of a restartFrame request to the next resume.
	isRestarting bool
	threadFilter debugger.Filter
	// listedThreads is the last answer to threads, for a client that caches it.
	listedThreads []godap.Thread
	// nameRefresh is the pending timer of scheduleNameRefresh, or nil.
	nameRefresh *time.Timer
}

// handleEvent runs on the session's goroutine, which also sends the output: no switch delays the stopped event.
func (a *adapter) handleEvent(event debugger.Event) {
	a.mutex.Lock()
	hasFirstThreads := event.Stop != nil && !event.Stop.GetSnapshot().IsSummary && (a.stop == nil || a.stop.GetSnapshot().IsSummary)
	if !a.hasEnded {
		a.applyEvent(event)
	}
	a.answerDeferredRequests()
	a.signalStopChange()
	a.mutex.Unlock()
	a.writer.flushMessages()
	a.writer.waitForCapacity()
	if !hasFirstThreads {
		return
	}
	// The analysis follows the stopped event, which it would otherwise delay.
	if warnings := event.Stop.DescribeWarnings(); warnings != "" {
		a.updateState(func() { a.writeConsole(warnings) })
	}
}

func (a *adapter) applyEvent(event debugger.Event) {
	switch event.Kind {
	case debugger.EventStopped:
		a.stop, a.hitCount = event.Stop, event.Stop.CountHits()
		a.firstEpoch, a.noStopErr = event.Stop.GetSnapshot().Epoch, nil
		a.sources.forgetSources()
		if a.confirmStart(); a.isStarted {
			a.announceStop()
		}
	case debugger.EventListed:
		a.stop = event.Stop
	case debugger.EventRenumbered:
		if a.stop = event.Stop; a.isStarted {
			a.announceRenumbering()
		}
	case debugger.EventRevised:
		a.stop, a.hitCount = event.Stop, event.Stop.CountHits()
		if a.isStarted {
			a.announceRevision()
		}
	case debugger.EventRunning:
		a.scheduleNameRefresh()
		a.stop, a.needsCorrection, a.lastStackRequest = nil, false, lastStackRequest{}
		a.frames.expireHandles()
		a.variables.expireHandles()
		a.isRestarting = event.Err == nil && a.pendingResume != nil && !a.pendingResume.isAnswered && a.pendingResume.Command == "restartFrame"
		a.noStopErr = cmp.Or(event.Err, errEndedBeforeThreads)
		a.answerDeferredRequests()
		a.noStopErr = event.Err
		a.respondToResume(event.Err)
		if a.isStarted {
			a.writer.writeEvent("continued", continuedBody{ThreadID: a.focusThread, AllThreadsContinued: true})
		}
	case debugger.EventLogs:
		var text strings.Builder
		for _, line := range event.Lines {
			fmt.Fprintf(&text, "[%s] %s\n", safetext.EscapeLine(line.ThreadName), safetext.EscapeLines(string(line.Text)))
		}
		a.writeOutput("stdout", text.String())
	case debugger.EventLogpoint, debugger.EventNotice:
		a.writeConsole(event.Text)
	case debugger.EventBreakpointStatus:
		a.applyBreakpointStatus(event.BreakpointStatus)
	case debugger.EventEnded:
		a.announceEnd(event.Status)
	case debugger.EventDisconnected:
		a.endSession(event.Err.Error())
	}
}

// announceStop sends the one stopped event of an epoch. Simultaneous hits get no events of their
// own, because nvim-dap answers a second one with continue.
func (a *adapter) announceStop() {
	snapshot := a.stop.GetSnapshot()
	if a.focusThread = snapshot.FocusThread; a.focusThread == 0 {
		a.focusThread = mainThreadID
		if len(snapshot.Threads) > 0 {
			a.focusThread = snapshot.Threads[0].Info.GetId()
		}
	}
	if hit := a.stop.GetPrimaryHit(); hit.GetText() != "" {
		a.writeConsole(fmt.Sprintf("Thread %d: %s", hit.Thread, hit.Text))
	}
	if !snapshot.Complete {
		a.writeConsole("Partial stop: " + a.stop.DescribeUnstoppedThreads() + ". All other threads are stopped.")
	}
	a.presentThreads()
}

// presentThreads makes the client fetch the threads and show the stopped ones as paused.
func (a *adapter) presentThreads() {
	a.invalidateThreadCache()
	isComplete := a.stop.GetSnapshot().Complete
	a.needsCorrection = !isComplete && a.editor.pausesOnlyAllThreads
	a.writeStopped(isComplete || a.needsCorrection)
}

// correctPartialStop marks the threads that are not stopped as running. It follows the first
// stackTrace response, because clients apply allThreadsStopped only once they have the thread list.
func (a *adapter) correctPartialStop() {
	a.needsCorrection = false
	for _, thread := range a.listVisibleThreads() {
		if !thread.IsStopped() {
			a.writer.writeEvent("continued", continuedBody{ThreadID: thread.ID})
		}
	}
	if a.editor.needsRepeatedStop {
		a.writeStopped(false)
	}
}

func (a *adapter) announceRevision() {
	snapshot := a.stop.GetSnapshot()
	a.writer.writeEvent("allstop/revision", revisionBody{Epoch: snapshot.Epoch, Revision: snapshot.Revision})
	state := "all threads are stopped"
	if !snapshot.Complete {
		state = a.stop.DescribeUnstoppedThreads()
	}
	a.writeConsole(fmt.Sprintf("Revision %d of epoch %d: %s.", snapshot.Revision, snapshot.Epoch, state))
	a.refreshThreads()
}

// announceRenumbering sends no stopped event, since everything that the client has fetched is still valid.
func (a *adapter) announceRenumbering() {
	snapshot := a.stop.GetSnapshot()
	a.writer.writeEvent("allstop/revision", revisionBody{Epoch: snapshot.Epoch, Revision: snapshot.Revision})
	a.writeConsole(fmt.Sprintf("The new coordinator numbers this stop as epoch %d. Nothing has run.", snapshot.Epoch))
}

// refreshThreads updates the client's thread list during a stop. An editor that needs corrections
// gets the whole stop again: after one, VS Code answers an invalidated event by showing every thread
// as running. A client that gets neither sees the change at its next threads request.
func (a *adapter) refreshThreads() {
	if !a.editor.pausesOnlyAllThreads {
		if a.editor.supportsInvalidated {
			a.writer.writeEvent("invalidated", godap.InvalidatedEventBody{Areas: []godap.InvalidatedAreas{"threads", "stacks", "variables"}})
		}
		return
	}
	a.writer.writeEvent("continued", continuedBody{ThreadID: a.focusThread, AllThreadsContinued: true})
	if focus, err := a.stop.GetThread(a.focusThread); err != nil || !focus.IsStopped() {
		a.focusThread = cmp.Or(a.stop.GetSnapshot().FocusThread, a.focusThread)
	}
	a.presentThreads()
}

// scheduleNameRefresh makes the client fetch the threads of a build that keeps running, if the stop
// that is ending put marks such as [lost] in their names.
func (a *adapter) scheduleNameRefresh() {
	if a.stop == nil {
		return
	}
	a.nameRefresh = nil
	if !a.editor.keepsThreadNames || a.stop.GetSnapshot().Complete && !a.shouldMarkHits() {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(nameRefreshDelay, func() {
		a.updateState(func() {
			if a.nameRefresh == timer && a.stop == nil && !a.hasEnded && !a.isClosing {
				a.writer.writeEvent("thread", godap.ThreadEventBody{Reason: "started", ThreadId: int(a.focusThread)})
			}
		})
	})
	a.nameRefresh = timer
}

func (a *adapter) writeStopped(allThreadsStopped bool) {
	snapshot, hit := a.stop.GetSnapshot(), a.stop.GetPrimaryHit()
	timing, transit := snapshot.Timing, snapshot.Timing.GetSlowestTransit()
	body := stoppedBody{
		Reason: formatStopReason(hit), Description: a.stop.DescribeStop(), ThreadID: a.focusThread, AllThreadsStopped: allThreadsStopped,
		Epoch: snapshot.Epoch, Revision: snapshot.Revision, Complete: snapshot.Complete, HitCount: a.hitCount,
		Timing: timingBody{
			timing.GetFirstHitUnixNs(), timing.GetOpenUnixNs(), timing.GetBroadcastNs(), timing.GetMedianReportNs(), timing.GetLastReportNs(),
			timing.GetPublishNs(), string(timing.GetSlowestNode()), timing.GetSlowestParkNs(), timing.GetSlowestFreezeNs(), timing.GetSlowestTotalNs(),
			coalescingLimitNames[int32(timing.GetCoalescingLimit())], timing.GetP90ReportNs(),
			transit.GetDirectiveQueueNs(), transit.GetNetworkNs(), transit.GetEventQueueNs(), transit.GetLogWaitNs(), timing.GetDeliveryRoundCount(),
			timing.GetLastRoundNs(), timing.GetLongestDelayNs(),
		},
	}
	if a.editor.hasNarrowLabels {
		body.Description = a.stop.FormatLabel()
	}
	body.Text, _, _ = strings.Cut(hit.GetText(), "\n")
	for _, breakpoint := range a.session.ListThreadBreakpoints(a.stop, hit.GetThread()) {
		body.HitBreakpointIDs = append(body.HitBreakpointIDs, breakpoint.Id)
		if breakpoint.Function != "" && body.Reason == "breakpoint" {
			body.Reason = "function breakpoint"
		}
	}
	if a.isRestarting && hit.GetStepId() != 0 && hit.Reason != pb.HitReason_HIT_REASON_FAILURE {
		body.Reason = "restart"
	}
	a.writer.writeEvent("stopped", body)
}

func formatStopReason(hit *pb.Hit) string {
	switch hit.GetReason() {
	case pb.HitReason_HIT_REASON_BREAKPOINT, pb.HitReason_HIT_REASON_BUILTIN:
		return "breakpoint"
	case pb.HitReason_HIT_REASON_ENTRY:
		return "entry"
	case pb.HitReason_HIT_REASON_FAILURE:
		return "exception"
	case pb.HitReason_HIT_REASON_STEP, pb.HitReason_HIT_REASON_STEP_ENDED:
		return "step"
	}
	return "pause"
}

func (a *adapter) announceEnd(status *pb.BuildStatus) {
	if a.hasEnded {
		return
	}
	summary := client.NewBuildSummary(status)
	if summary.Error != nil {
		a.writeOutput("stderr", safetext.EscapeLines(strings.TrimSpace(*summary.Error))+"\n")
	}
	a.writeConsole(fmt.Sprintf("Build %s %s.", summary.Build, summary.State))
	a.writer.writeEvent("allstop/build", summary)
	a.writer.writeEvent("exited", godap.ExitedEventBody{ExitCode: client.GetExitCode(status)})
	a.announceTermination(errEnded)
}
