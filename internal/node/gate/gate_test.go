package gate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/scheduler"
	"allstop/internal/stop/epoch"
)

// fixture is the host, the freezer and the coordinator of an open gate.
type fixture struct {
	mu        sync.Mutex
	gate      *Gate
	scheduler *scheduler.Scheduler
	sequence  uint64
	// confirmation belongs to the last freeze.
	confirmation               chan struct{}
	hasHeldOutput              bool
	breakpointConfirmation     chan struct{}
	hasThreads                 bool
	hasUncommittedHits         bool
	mustAwaitHitCommits        bool
	reportCount                int
	lastLimit                  pb.CoalescingLimit
	lastStatus                 *pb.GateStatus
	directiveDelay, delayError time.Duration
	// The node hosts shard 0.
	hasUnreleasedEnvelopes bool
	isEnvelopePending      bool
	lacksHitCandidates     bool
	turnCancellationCount  int
	sentMarkers            []uint64
}

func (f *fixture) AcceptDirective(*pb.Directive, []*pb.Hit) {}
func (f *fixture) ApplyPhase(Phase)                         {}
func (f *fixture) IsRestoringForCut() bool                  { return false }
func (f *fixture) HasMovingThreads() bool                   { return false }
func (f *fixture) HasAwaitedReplays() bool                  { return false }
func (f *fixture) MustAwaitHitCommits() bool                { return f.mustAwaitHitCommits }
func (f *fixture) HasUncommittedHits() bool                 { return f.hasUncommittedHits }
func (f *fixture) HasConcurrentPasses() bool                { return false }
func (f *fixture) GetStepOrigin() *pb.StepOrigin            { return nil }
func (f *fixture) HasThreads() bool                         { return f.hasThreads }
func (f *fixture) CanReport() bool                          { return !f.hasHeldOutput }
func (f *fixture) DescribeState(*pb.Report)                 {}
func (f *fixture) ThawCommands()                            {}

func (f *fixture) GetBreakpointConfirmation() <-chan struct{} { return f.breakpointConfirmation }

func (f *fixture) GetDelayError() time.Duration { return f.delayError }

func (f *fixture) EstimateDelay(*pb.Directive) time.Duration { return f.directiveDelay }

func (f *fixture) FreezeCommands() <-chan struct{} {
	f.confirmation = make(chan struct{})
	return f.confirmation
}

// runGateTest runs test in virtual time. It holds the build's lock except in passTime.
func runGateTest(t *testing.T, test func(*testing.T, *fixture)) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		f.sendDirective(pb.Mode_MODE_RUN, nil)
		test(t, f)
	})
}

// runClosedGateTest is runGateTest for a gate that has had no directive.
func runClosedGateTest(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{delayError: time.Second}
		runLocked := func(function func()) {
			f.mu.Lock()
			defer f.mu.Unlock()
			function()
		}
		f.scheduler = scheduler.New(&f.mu, scheduler.NewPool(1), 0)
		f.gate = New(t.Context(), Config{
			Participant: epoch.NewParticipant(0), Host: f, Freezer: f, Clock: buildclock.New(runLocked), Scheduler: f.scheduler, RunLocked: runLocked,
			SendFrame: func(frame *pb.NodeFrame) {
				if status := frame.GetGateStatus(); status != nil {
					f.lastStatus = status
				}
				if frame.GetReport() != nil {
					f.reportCount++
					f.lastLimit = frame.GetReport().CoalescingLimit
				}
			},
		})
		runLocked(func() { test(t, f) })
	})
}

func (f *fixture) sendDirective(mode pb.Mode, step *pb.Step) {
	f.sequence++
	f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Step: step}, step != nil, time.Now())
}

func (f *fixture) passTime(duration time.Duration) {
	f.mu.Unlock()
	defer f.mu.Lock()
	time.Sleep(duration)
	synctest.Wait()
}

func TestReportWaitsForThreadsCommandsAndOutput(t *testing.T) {
	for lastIndex := range 3 {
		runGateTest(t, func(t *testing.T, f *fixture) {
			task := f.scheduler.NewTask(nil, nil)
			task.LeaveSafePoint(false)
			f.hasHeldOutput = true
			f.sendDirective(pb.Mode_MODE_STOP, nil)
			events := []func(){
				func() { task.EnterSafePoint(scheduler.Parked); f.gate.AdvanceStop() },
				func() { f.hasHeldOutput = false; f.gate.AdvanceStop() },
				func() { close(f.confirmation) },
			}
			for count := range events {
				require.Zero(t, f.reportCount)
				events[(lastIndex+1+count)%len(events)]()
				f.passTime(0)
			}
			require.Equal(t, 1, f.reportCount)
			f.passTime(time.Hour)
			require.Equal(t, 1, f.reportCount)
		})
	}
}

func TestReportWaitsForTheCommitOfHitsUntilItsDeadline(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.hasUncommittedHits = true
			f.sendDirective(pb.Mode_MODE_STOP, nil)
			close(f.confirmation)
			f.passTime(epoch.ReportTimeout - 1)
			require.Zero(t, f.reportCount)
			if f.hasUncommittedHits = !isCommitted; isCommitted {
				f.gate.AdvanceStop()
			} else {
				f.passTime(1)
			}
			require.Equal(t, 1, f.reportCount)
		})
	}
}

func TestReportWaitsForTheCommitOfHitsUntilTheirBackupsHaveFailed(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.hasUncommittedHits, f.mustAwaitHitCommits = true, true
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		close(f.confirmation)
		f.passTime(time.Minute)
		require.Zero(t, f.reportCount)
		f.mustAwaitHitCommits = false
		f.passTime(epoch.ReportTimeout)
		require.Equal(t, 1, f.reportCount)
	})
}

func TestBreakpointsAreConfirmedOnlyOnceTheCommandsHaveThem(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.lastStatus, f.breakpointConfirmation = nil, make(chan struct{})
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: 2, Mode: pb.Mode_MODE_RUN, Breakpoints: &pb.BreakpointSet{}}, false, time.Now())
		f.passTime(time.Hour)
		require.Nil(t, f.lastStatus)
		close(f.breakpointConfirmation)
		f.passTime(0)
		require.EqualValues(t, 2, f.lastStatus.GetSequence())
	})
}

func TestLateFreezeGivesOnePartialAndOneCompleteReport(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		f.passTime(epoch.ReportTimeout - 1)
		require.Zero(t, f.reportCount)
		f.passTime(time.Hour)
		f.gate.AdvanceStop()
		require.Equal(t, 1, f.reportCount)
		require.False(t, f.gate.IsFrozen())

		close(f.confirmation)
		f.passTime(0)
		require.Equal(t, 2, f.reportCount)
		require.True(t, f.gate.IsFrozen())
	})
}

func TestConfirmationOfAnEarlierFreezeIsIgnored(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		f.passTime(0)
		close(f.confirmation)
		f.sendDirective(pb.Mode_MODE_RUN, nil)
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		f.passTime(0)
		require.False(t, f.gate.IsFrozen())
		require.Zero(t, f.reportCount)
	})
}

func TestStepAdmitsOneThreadUntilItsHit(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendDirective(pb.Mode_MODE_STEP, &pb.Step{Id: 1, Thread: 7})
		require.True(t, f.gate.AdmitsThread(7, false))
		require.False(t, f.gate.AdmitsThread(8, true))
		require.False(t, f.gate.AdmitsEnvelopes())

		f.gate.AddHit(&pb.Hit{Thread: 7, StepId: 1}, nil)
		require.False(t, f.gate.AdmitsThread(7, true))
	})
}

func TestNewGateFreezesTheCommands(t *testing.T) {
	f := &fixture{}
	gate := New(t.Context(), Config{Freezer: f})
	require.NotNil(t, f.confirmation)
	require.False(t, gate.IsFrozen(), "the freeze has not been confirmed")
}

func TestNodeThatMissedAStopReturnsToTheBuildClockUnlessAThreadCouldSeeThat(t *testing.T) {
	const missedDuration = 30 * time.Minute
	for _, mode := range []pb.Mode{pb.Mode_MODE_RUN, pb.Mode_MODE_STOP} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			clock := f.gate.config.Clock
			f.hasThreads = true
			f.passTime(missedDuration)
			f.sendDirective(pb.Mode_MODE_RUN, nil)
			require.EqualValues(t, missedDuration, clock.ReadNs(), "a repeated directive to run may have a stale reading")

			f.hasThreads = false
			alarm := clock.SetAlarm(int64(time.Second), func() {})
			f.sendDirective(mode, nil)
			f.hasThreads = true
			f.sendDirective(pb.Mode_MODE_RUN, nil)
			f.passTime(time.Second - 1)
			require.False(t, alarm.HasFired())
			f.passTime(1)
			require.True(t, alarm.HasFired())
			require.EqualValues(t, time.Second, clock.ReadNs())
		})
	}
}

func TestResumeIsAcknowledgedOnlyIfTheCoordinatorNeedsThat(t *testing.T) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		f.delayError = epoch.MaxClockLag / 2
		f.sendDirective(pb.Mode_MODE_RUN, nil)
		require.Nil(t, f.lastStatus)
		deferred := &pb.Directive{Sequence: f.sequence, Mode: pb.Mode_MODE_RUN, Breakpoints: &pb.BreakpointSet{}, DefersAcknowledgement: true}
		f.gate.ApplyDirective(1, deferred, false, time.Now())
		require.Nil(t, f.lastStatus)
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: pb.Mode_MODE_RUN, Breakpoints: &pb.BreakpointSet{}}, false, time.Now())
		require.Equal(t, f.sequence, f.lastStatus.GetSequence())
		f.delayError++
		f.sendDirective(pb.Mode_MODE_RUN, nil)
		require.Equal(t, f.sequence, f.lastStatus.GetSequence())
	})
}

func TestReportIsTheOnlyAnswerToAStopWithBreakpoints(t *testing.T) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		close(f.confirmation)
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: 1, Mode: pb.Mode_MODE_STOP, Breakpoints: &pb.BreakpointSet{}}, false, time.Now())
		f.passTime(0)
		require.Equal(t, 1, f.reportCount)
		require.Nil(t, f.lastStatus)
	})
}
