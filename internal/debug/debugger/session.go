package debugger

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/replay"
)

// Pool is the part of *client.Client that a Session uses.
type Pool interface {
	Caller
	SubmitBuild(ctx context.Context, build *client.PreparedBuild) (*pb.BuildStatus, error)
	WatchBuild(ctx context.Context, request *pb.WatchBuildRequest, handle func(*pb.BuildProgress)) (*pb.BuildStatus, error)
	GetConfig() *client.Config
	SetCleanup(cleanup client.Cleanup)
	GetBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error)
	KillBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error)
}

// Session is one debug session on a build. It owns its breakpoints and shares the build's epochs
// with other sessions. It is safe for concurrent use.
//
// The usual order is LaunchBuild or AttachToBuild, SetBreakpoints, StartBuild, and finally DetachFromBuild.
type Session struct {
	pool      Pool
	id        string
	program   *pb.Program
	status    *pb.BuildStatus
	workspace string
	events    *eventDelivery
	// watchStatus starts reportWaitingReasons, once.
	watchStatus func()
	// clientProcess is nil unless the session has launched a build with a client.
	clientProcess *clientProcess

	isStarted        atomic.Bool
	acceptsSummaries atomic.Bool
	stop             atomic.Pointer[Stop]

	// resumeMutex is held during a resume or step. lastResume is the last one that a coordinator acknowledged.
	resumeMutex sync.Mutex
	lastResume  *resumeRequest

	// breakpointMutex orders the requests that replace the breakpoints.
	breakpointMutex sync.Mutex
	// areBreakpointsConfirmed is set if the last request that breakpointMutex has covered succeeded. One that failed may have taken effect.
	areBreakpointsConfirmed bool
	breakpoints             atomic.Pointer[installedBreakpoints]
	// logpointIDs, which breakpointMutex guards, includes the removed logpoints, whose last messages may not have arrived.
	logpointIDs []uint32
}

// LaunchBuild submits a build whose main starts only at StartBuild. The session's goroutines call handle
// with one event at a time, possibly before LaunchBuild returns; no method of Session calls it or waits for it.
// ctx bounds the call, not the session. LaunchBuild blocks while the build is queued, and first passes announce a line that reports this.
// announce also receives the files that the upload leaves out.
func LaunchBuild(ctx context.Context, pool Pool, submission client.Submission, handle func(Event), announce func(text string)) (*Session, error) {
	session := &Session{pool: pool, id: rand.Text()}
	var err error
	if IsClientBuild(submission.File) {
		handle, err = session.submitClientBuild(ctx, submission, handle, announce)
	} else {
		err = session.submitProgram(ctx, submission, announce)
	}
	if err != nil {
		return nil, err
	}
	if session.status.State == pb.BuildState_BUILD_STATE_QUEUED {
		announce(fmt.Sprintf("Build %s is %s. It starts when another ends.", client.FormatBuildID(session.GetBuild()), session.status.WaitingReason))
	}
	if err := session.startStream(ctx, session.GetBuild(), handle).waitUntilAttached(ctx); err != nil {
		session.AbandonBuild(ctx)
		return nil, err
	}
	return session, nil
}

func (s *Session) submitProgram(ctx context.Context, submission client.Submission, announce func(text string)) error {
	build, err := client.PrepareBuild(ctx, submission)
	if err != nil {
		return err
	}
	if text := build.DescribeOmissions(); text != "" {
		announce(text)
	}
	build.Options.DebugSession = s.id
	s.program, s.workspace = build.Program, build.Workspace
	s.status, err = s.pool.SubmitBuild(ctx, build)
	return err
}

// AttachToBuild opens a session on a build, or on the cut of its failure if it has ended. If the build is stopped,
// or has failed, the first event reports this. handle and ctx are as for LaunchBuild.
func AttachToBuild(ctx context.Context, pool Pool, build ids.Build, handle func(Event)) (*Session, error) {
	getProgram := sync.OnceValues(func() (*pb.Program, error) { return fetchProgram(ctx, pool, build) })
	go getProgram() //nolint:errcheck // The later call has the result.
	// The stream opens in the same round trip. The coordinator refuses it for a build that has ended.
	session := &Session{pool: pool, id: rand.Text()}
	pool.SetCleanup(client.Cleanup{Detach: &pb.DetachRequest{Build: build, Session: session.id}})
	stream := session.startStream(ctx, build, handle)
	status, err := pool.GetBuild(ctx, build)
	if err == nil && status.End == nil {
		session.program, err = getProgram()
	}
	session.status = cmp.Or(status, &pb.BuildStatus{Build: build})
	if err != nil && (ctx.Err() != nil || stream.hasAnswer.Load()) {
		session.AbandonBuild(ctx)
		return nil, err
	}
	if err != nil || status.End != nil {
		session.Close()
		if pool.SetCleanup(client.Cleanup{}); err != nil {
			return nil, err
		}
		stop, err := openFailureCut(ctx, pool, status)
		if err != nil {
			return nil, err
		}
		return newDumpSession(stop, handle), nil
	}
	if err := stream.waitUntilAttached(ctx); err != nil {
		if ctx.Err() != nil {
			session.AbandonBuild(ctx)
		}
		return nil, err
	}
	return session, nil
}

// AbandonBuild closes a session that has not started, also if ctx has ended. It kills a launched build,
// and detaches from any other. If that fails, the session expires.
func (s *Session) AbandonBuild(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
	defer cancel()
	if s.Close(); s.IsLaunched() {
		_, _ = s.KillBuild(ctx)
	} else {
		_ = s.DetachFromBuild(ctx, false)
	}
}

// GetBuild returns the id of the build.
func (s *Session) GetBuild() ids.Build { return s.status.Build }

// GetInitialStatus returns the build's status at the launch or attach.
func (s *Session) GetInitialStatus() *pb.BuildStatus { return s.status }

// GetProgram returns the submitted program, with its sources.
func (s *Session) GetProgram() *pb.Program { return s.program }

// IsLaunched reports whether this session submitted the build.
func (s *Session) IsLaunched() bool { return s.workspace != "" }

// AcceptSummaries makes EventStopped come earlier where possible, with a snapshot that has IsSummary set.
// Such a Stop describes its cause and hits, but lists no threads.
func (s *Session) AcceptSummaries() { s.acceptsSummaries.Store(true) }

// GetStop returns the stop of the latest event, or nil while the build runs.
func (s *Session) GetStop() *Stop { return s.stop.Load() }

// StartBuild lets a launched build run. It does nothing to an attached one. From then on, notices report
// why the build is waiting.
func (s *Session) StartBuild(ctx context.Context) error {
	defer s.watchStatus()
	if !s.IsLaunched() {
		return nil
	}
	s.isStarted.Store(true)
	_, err := callMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.Start, &pb.SessionRequest{Build: s.GetBuild(), Session: s.id})
	return err
}

// PauseBuild stops the build. The stop arrives as an event, unless the build was stopped already.
func (s *Session) PauseBuild(ctx context.Context) error {
	if s.IsPostMortem() {
		return nil
	}
	_, err := callSnapshotMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.Pause, &pb.SessionRequest{Build: s.GetBuild(), Session: s.id})
	return err
}

// ResumeBuild ends the epoch of stop for all sessions. It is refused if that epoch has ended already,
// unless a failover has only renumbered it.
func (s *Session) ResumeBuild(ctx context.Context, stop *Stop) error {
	return s.StepThread(ctx, stop, 0, pb.StepKind_STEP_KIND_UNSPECIFIED)
}

// StepThread ends the epoch of stop for one thread. The next stop arrives as an event.
// A thread in its past steps by replay instead, and at most to the present.
func (s *Session) StepThread(ctx context.Context, stop *Stop, thread uint32, kind pb.StepKind) error {
	if stop.IsInPast(thread) {
		return s.moveThread(ctx, stop, thread, replay.Motion{Kind: kind})
	}
	return s.requestResume(ctx, &resumeRequest{stop: stop.GetPresent(), thread: thread, kind: kind})
}

func (s *Session) requestResume(ctx context.Context, resume *resumeRequest) error {
	s.resumeMutex.Lock()
	defer s.resumeMutex.Unlock()
	err := s.sendResume(ctx, resume)
	if err == nil {
		resume.endedEpoch, s.lastResume = resume.stop.getRevisionID().epoch, resume
	}
	return err
}

// resumeRequest ends the epoch of stop, with a step unless thread is 0.
type resumeRequest struct {
	stop   *Stop
	thread uint32
	kind   pb.StepKind
	native *pb.NativeHit
	// endedEpoch is the number under which the coordinator knew stop. requestResume sets it.
	endedEpoch ids.Epoch
}

func (s *Session) sendResume(ctx context.Context, resume *resumeRequest) error {
	return resume.stop.callInEpoch(ctx, func(id revisionID) error {
		request := &pb.ResumeRequest{Build: s.GetBuild(), Session: s.id, Epoch: id.epoch, StepThread: resume.thread, StepKind: resume.kind, NativeStep: resume.native}
		_, err := callMethod(ctx, s.pool, request.Build, pb.DebugServiceClient.Resume, request)
		return err
	})
}

// getLastResume waits for a resume in progress, which follows a failover by itself.
func (s *Session) getLastResume() *resumeRequest {
	s.resumeMutex.Lock()
	defer s.resumeMutex.Unlock()
	return s.lastResume
}

// WaitForCoordinator returns once a coordinator of the build answers and has completed its takeover, or with an error.
func (s *Session) WaitForCoordinator(ctx context.Context) error {
	_, err := fetchSnapshot(ctx, s.pool, s.GetBuild())
	return err
}

// RefreshStop admits the threads that confirmed late. It returns the resulting revision, which also arrives as an event.
func (s *Session) RefreshStop(ctx context.Context) (*Stop, error) {
	snapshot, err := callSnapshotMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.Refresh, &pb.BuildRequest{Build: s.GetBuild()})
	if err != nil {
		return nil, err
	}
	return NewStop(s.pool, s.program, snapshot), nil
}

// RestartThread restarts a thread from its checkpoint. In a stopped build it takes effect at the resume.
func (s *Session) RestartThread(ctx context.Context, thread uint32) error {
	return RestartThread(ctx, s.pool, s.GetBuild(), thread)
}

// ListLiveThreads returns the threads last known to be alive, also while the build runs.
func (s *Session) ListLiveThreads(ctx context.Context) ([]*pb.ThreadInfo, error) {
	list, err := callMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.ListThreads, &pb.BuildRequest{Build: s.GetBuild()})
	return list.GetThreads(), err
}

// RequestKill is KillBuild for any user's build, in a session that outlasts an error. An attached build is not killed after such an error.
func (s *Session) RequestKill(ctx context.Context) (*pb.BuildStatus, error) {
	if !s.IsLaunched() {
		return s.pool.KillBuild(ctx, s.GetBuild())
	}
	return s.KillBuild(ctx)
}

// KillBuild cancels the user's own build and returns its final status, which also arrives as an event.
// If that fails or this process dies first, the pool's cleanup kills the build.
func (s *Session) KillBuild(ctx context.Context) (*pb.BuildStatus, error) {
	status, err := client.KillOwnBuild(ctx, s.pool, s.GetBuild())
	if err == nil && s.clientProcess != nil {
		<-s.clientProcess.finished
	}
	return status, err
}

// DetachFromBuild removes the session and its breakpoints, and closes it. If it was the last one, a stopped
// build resumes, unless stayStopped is set or the pause command holds it.
func (s *Session) DetachFromBuild(ctx context.Context, stayStopped bool) error {
	if s.Close(); s.IsPostMortem() {
		return nil
	}
	request := &pb.DetachRequest{Build: s.GetBuild(), Session: s.id, StayStopped: stayStopped}
	s.pool.SetCleanup(client.Cleanup{Detach: request})
	if s.clientProcess != nil {
		s.clientProcess.sendMessage(clientReply{IsRelease: true})
	}
	err := DetachSession(client.WithBriefOutageTimeout(ctx), s.pool, request)
	s.pool.SetCleanup(client.Cleanup{Detach: request, IsOverdue: err != nil})
	return err
}

// Close ends the events without telling the coordinator, which suffices once the build has ended.
// A call of the handler may still be in progress.
func (s *Session) Close() { s.events.cancel() }
