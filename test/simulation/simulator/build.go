package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// build is one run of the workload: its ground truth, and what its debug session has seen.
type build struct {
	pool     *pool
	id       ids.Build
	workload workload

	threads    map[string]*threadTruth
	callCounts map[string]int
	// computationEndTime is when all calls of compute_for_ms so far have returned.
	computationEndTime time.Time
	// agent is nil unless the workload has local threads.
	agent *agentObservations
	hits  hitObservations

	session                   *debugger.Session
	isStarted, hasBreakpoints bool
	// isObserved is set while one session has been attached since the launch.
	isObserved bool
	// changed is notified after each event of the session.
	changed wakeup.Signal
	// stop and frozenLog are nil unless the session has been told of a stop, and has not asked to end it.
	stop      *reportedStop
	frozenLog *frozenLog
	// deferredCuts holds the revisions with a thread whose replay has yet to end.
	deferredCuts []*reportedStop
	// hasReconnected is set if the session has reconnected since it last asked to end a stop.
	hasReconnected bool
	// stoppedDuration is the time since launchTime that the build has spent in complete stops that have ended.
	launchTime      time.Time
	stoppedDuration time.Duration
	// requiredThreadNames holds the threads that every revision must list, while a scenario knows that none can be missing.
	requiredThreadNames []string
	// stopCount counts the epochs that the session has seen.
	stopCount int
	// resumeTime is when the session sent its last successful resume, and hasStepped is set if it has asked for a step since.
	resumeTime time.Time
	hasStepped bool
	// streamedLines are the log lines that the session or a follower has received, and savedLines those of the last request for the log.
	streamedLines, savedLines []string
	// shownHistories lists the results of digest_history that the debugger has evaluated for each peer.
	shownHistories map[string][]string
	// finalStatus is nil until the build has ended.
	finalStatus *pb.BuildStatus
	isChecked   bool
}

func newBuild(p *pool) *build {
	b := &build{
		pool: p, workload: drawWorkload(), changed: wakeup.NewSignal(), launchTime: time.Now(), resumeTime: time.Now(),
		threads: map[string]*threadTruth{}, callCounts: map[string]int{}, shownHistories: map[string][]string{}, hits: newHitObservations(),
	}
	buildsByNonce[strconv.Itoa(b.workload.nonce)] = b
	return b
}

func (b *build) getSubmission() client.Submission {
	return client.Submission{File: workloadPath, Params: b.workload.getParams()}
}

// runUndebuggedBuild submits a build, follows its log and checks its outcome.
func runUndebuggedBuild(p *pool) {
	var b *build
	retryUntilSuccess("the submission of a build", func(ctx context.Context) error {
		b = newBuild(p)
		status, err := b.submitWithAgent(ctx, requireValue(client.PrepareBuild(ctx, b.getSubmission())))
		b.id = status.GetBuild()
		return err
	})
	logEvent("BUILD %d without a debugger: %+v", b.id, b.workload)
	retryUntilSuccess(fmt.Sprint("the end of build ", b.id), func(ctx context.Context) (err error) {
		b.streamedLines = nil
		b.finalStatus, err = p.client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: b.id, Logs: true, Follow: true}, func(progress *pb.BuildProgress) {
			b.streamedLines = appendTexts(b.streamedLines, progress.Lines)
		})
		return err
	})
	b.checkOutcome()
}

func appendTexts(texts []string, lines []*pb.LogLine) []string {
	for _, line := range lines {
		texts = append(texts, string(line.Text))
	}
	return texts
}

// observedClient lets faults and requests coincide with the placement of a new build.
type observedClient struct {
	*client.Client
	build            *build
	handleSubmission func(*pb.BuildStatus)
	once             sync.Once
}

func (c *observedClient) SubmitBuild(ctx context.Context, prepared *client.PreparedBuild) (*pb.BuildStatus, error) {
	status, err := c.build.submitWithAgent(ctx, prepared)
	if err != nil {
		return nil, err
	}
	if rand.N(2) == 0 {
		go func() { _, _ = debugger.PauseBuild(context.WithoutCancel(ctx), c.Client, status.Build) }() // The session checks the stop.
	}
	c.once.Do(func() { c.handleSubmission(status) })
	return status, nil
}

// launchBuild returns a build whose main has not started. It calls handleSubmission once, before the session attaches.
func launchBuild(p *pool, handleSubmission func(*pb.BuildStatus)) *build {
	var b *build
	observed := &observedClient{Client: p.client, handleSubmission: handleSubmission}
	retryUntilSuccess("the launch of a build", func(ctx context.Context) (err error) {
		b = newBuild(p)
		b.isObserved, observed.build = true, b
		b.session, err = debugger.LaunchBuild(ctx, observed, b.getSubmission(), b.handleEvent, func(string) {})
		return err
	})
	b.id = b.session.GetBuild()
	logEvent("BUILD %d: %+v", b.id, b.workload)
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
		b.streamedLines = appendTexts(b.streamedLines, event.Lines)
	case debugger.EventLogpoint:
		logEvent("EVENT logpoint: %s", event.Text)
		b.hits.logpointKeys = append(b.hits.logpointKeys, event.Text)
	case debugger.EventEnded:
		logEvent("EVENT ended")
		b.finalStatus = event.Status
	case debugger.EventDisconnected:
		reportViolation("P0 session", "%v", event.Err)
	default:
		logEvent("EVENT notice: %s", event.Text)
		b.hits.recordNotice(event.Text)
		b.hasReconnected = b.hasReconnected || strings.HasPrefix(event.Text, "Reconnected")
	}
}

func (b *build) acceptRevision(kind string, stop *debugger.Stop) {
	snapshot := stop.GetSnapshot()
	logEvent("EVENT %s: %s", kind, describeRevision(stop))
	counts[fmt.Sprintf("event: %s, complete=%t", kind, snapshot.Complete)]++
	if b.recordHits(stop); b.stop != nil {
		b.hits.openKeys = append(b.hits.openKeys, b.hits.listKeys(stop)...)
		b.checkRevision(stop)
	}
}

// releaseStop precedes each request that lets a thread run.
func (b *build) releaseStop() {
	if b.stop != nil {
		b.recordStoppedTime()
	}
	if b.stop != nil && !b.stop.completionTime.IsZero() {
		b.stoppedDuration += time.Since(b.stop.completionTime)
	}
	b.stop, b.frozenLog, b.hasReconnected = nil, nil, false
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
		counts[fmt.Sprintf("request failed: %s, %v", name, status.Code(err))]++
	}
	if status.Code(err) == codes.Internal {
		reportViolation("P0 internal error", "the request %q failed: %v", name, err)
	}
	return err
}
