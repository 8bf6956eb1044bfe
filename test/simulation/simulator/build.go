package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

// build is one run of the workload: its ground truth, and what its debug session has seen.
type build struct {
	pool     *pool
	workload workload

	threads    map[string]*threadTruth
	callCounts map[string]int

	session                   *debugger.Session
	isStarted, hasBreakpoints bool
	// changed is notified after each event of the session.
	changed wakeup.Signal
	// stop is nil unless the session has been told of a stop, and has not asked to end it.
	stop *reportedStop
	// stopCount counts the epochs that the session has seen.
	stopCount int
	// resumeTime is when the session last asked for a resume, and hasStepped is set if it has asked for a step since.
	resumeTime time.Time
	hasStepped bool
	// sessionLines are the log lines of the session's events, and savedLines those of the last request for the log.
	sessionLines, savedLines []string
	// shownHistories lists the results of digest_history that the debugger has evaluated for each peer.
	shownHistories map[string][]string
	// finalStatus is nil until the build has ended.
	finalStatus *pb.BuildStatus
}

// launchBuild returns a build whose main has not started.
func launchBuild(p *pool) *build {
	var b *build
	retryUntilSuccess("the launch of a build", func(ctx context.Context) (err error) {
		b = &build{
			pool: p, workload: drawWorkload(), changed: wakeup.NewSignal(), resumeTime: time.Now(),
			threads: map[string]*threadTruth{}, callCounts: map[string]int{}, shownHistories: map[string][]string{},
		}
		buildsByNonce[strconv.Itoa(b.workload.nonce)] = b
		b.session, err = debugger.LaunchBuild(ctx, p.client, client.Submission{File: workloadPath, Params: b.workload.getParams()}, b.handleEvent, func(string) {})
		return err
	})
	logEvent("BUILD %d: %+v", b.session.GetBuild(), b.workload)
	return b
}

func (b *build) handleEvent(event debugger.Event) {
	defer b.changed.NotifyReceiver()
	switch event.Kind {
	case debugger.EventStopped:
		b.stopCount++
		b.stop = &reportedStop{}
		b.acceptRevision("stopped", event.Stop)
	case debugger.EventRevised:
		b.acceptRevision("revised", event.Stop)
	case debugger.EventRenumbered:
		b.acceptRevision("renumbered", event.Stop)
	case debugger.EventRunning:
		// b.stop stays in force: only the session's own request may let a thread run.
		logEvent("EVENT running: %v", event.Err)
	case debugger.EventLogs:
		for _, line := range event.Lines {
			b.sessionLines = append(b.sessionLines, string(line.Text))
		}
	case debugger.EventEnded:
		logEvent("EVENT ended")
		b.finalStatus = event.Status
	case debugger.EventDisconnected:
		reportViolation("P0 session", "%v", event.Err)
	default:
		logEvent("EVENT notice: %s", event.Text)
	}
}

func (b *build) acceptRevision(kind string, stop *debugger.Stop) {
	snapshot := stop.GetSnapshot()
	logEvent("EVENT %s: %s", kind, describeRevision(stop))
	counts[fmt.Sprintf("event: %s, complete=%t", kind, snapshot.Complete)]++
	if b.stop != nil {
		b.checkRevision(stop)
	}
}

func describeRevision(stop *debugger.Stop) string {
	var text strings.Builder
	snapshot := stop.GetSnapshot()
	fmt.Fprintf(&text, "epoch %d revision %d complete=%t hits=%d", snapshot.Epoch, snapshot.Revision, snapshot.Complete, len(snapshot.Hits))
	for _, thread := range stop.ListThreads(debugger.Filter{}) {
		fmt.Fprintf(&text, " [%d %s %s %s %s]", thread.ID, thread.Name, thread.Node, debugger.FormatState(thread.State), debugger.FormatActivity(thread.Activity))
	}
	return text.String()
}

func (b *build) hasEnded() bool { return b.finalStatus != nil }

// isStopped reports whether the session is in a stop that it has not asked to end.
func (b *build) isStopped() bool { return b.stop != nil && b.session.GetStop() != nil }

// waitUntil reports whether isMet held, or the build ended, within timeout.
func (b *build) waitUntil(timeout time.Duration, isMet func() bool) bool {
	for expired := time.After(timeout); !isMet() && !b.hasEnded(); {
		select {
		case <-b.changed:
		case <-expired:
			return false
		}
	}
	return true
}

// sendRequest logs and counts a request of the user. A fault may make it fail, but not hang.
func sendRequest(name string, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	defer cancel()
	logEvent("REQUEST %s", name)
	err := send(ctx)
	if ctx.Err() != nil {
		reportViolation("P0 hang", "the request %q did not return within %v: %v", name, hangTimeout, err)
	}
	if counts["request: "+name]++; err != nil {
		logEvent("REQUEST %s failed: %v", name, err)
		counts["request failed: "+name]++
	}
	return err
}
