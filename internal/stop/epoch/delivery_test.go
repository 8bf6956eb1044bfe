package epoch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

// newSenderReport shows thread 1 at a hit, with a message in flight to thread 2.
func (f *fixture) newSenderReport() *pb.Report {
	report := f.newReport(0, newHit(1, 1))
	report.Shards[0].Sent = []uint64{0, 1}
	report.Shards[0].Unacknowledged = []*pb.EnvelopeHeader{{ToShard: 1, LinkSequence: 1, FromThread: 1, ToThread: 2, MessageSequence: 1}}
	return report
}

// newReceiverReport shows thread 2 in a call of receive_message in function. Thread 1 is in function 0.
func (f *fixture) newReceiverReport(function uint32) *pb.Report {
	report := f.newReport(1)
	thread := report.Shards[0].Threads[0]
	thread.Activity, thread.Blocked, thread.Frames = pb.Activity_ACTIVITY_RECEIVE, true, []uint32{function, 1}
	return report
}

func stopWithMessageInFlight(t *testing.T, receiverFunction uint32) *fixture {
	f := newFixture(t, 3)
	f.requestStop(0)
	f.advanceTime(epoch.MinLimitedStopDuration - 1)
	f.confirmNodes(2)
	f.sendReport(0, f.newSenderReport())
	f.sendReport(1, f.newReceiverReport(receiverFunction))
	return f
}

func TestDeliveryRoundAddsTheHitOfAMessageInFlight(t *testing.T) {
	f := stopWithMessageInFlight(t, 0)
	require.Equal(t, []ids.Node{"node-0", "node-1"}, f.directedNodes)
	require.Len(t, f.getDirective(1).DeliveryRound.Awaited, 1)
	f.advanceTime(epoch.StopTimeout - epoch.MinLimitedStopDuration)
	f.sendReport(0, f.newSenderReport())
	stale := f.newReceiverReport(0)
	stale.Sequence--
	f.sendReport(1, stale)
	require.Equal(t, epoch.PhaseStopping, f.GetPhase())

	report := f.newReport(1, newHit(1, 2))
	report.Shards[0].Accepted = []uint64{1}
	f.sendReport(1, report)
	shown := f.requireStop(1, 1, "sss")
	require.Len(t, shown.Hits, 2)
	require.Empty(t, shown.CutViolations)
}

func TestDeliveryRoundWithoutANewHitIsTheLast(t *testing.T) {
	f := stopWithMessageInFlight(t, 0)
	f.sendReport(0, f.newSenderReport())
	f.sendReport(1, f.newReceiverReport(0))
	f.requireStop(1, 1, "sss")
}

func TestNodeThatFallsSilentInADeliveryRoundDoesNotDelayTheStop(t *testing.T) {
	f := stopWithMessageInFlight(t, 0)
	f.sendReport(0, f.newSenderReport())
	f.advanceTime(epoch.StopTimeout - epoch.MinLimitedStopDuration + 1)
	f.requireStop(1, 1, "s?s")
}

func TestMessageToAnotherFunctionCausesNoDeliveryRound(t *testing.T) {
	stopWithMessageInFlight(t, 1).requireStop(1, 1, "sss")
}

func TestRepeatedDirectiveDoesNotRepeatItsDeliveryRound(t *testing.T) {
	participant := epoch.NewParticipant(0)
	participant.ApplyDirective(1, &pb.Directive{Sequence: 1, Mode: pb.Mode_MODE_STOP}, false, 0)
	directive := &pb.Directive{Sequence: 2, Mode: pb.Mode_MODE_STOP, DeliveryRound: &pb.DeliveryRound{}}
	require.NotNil(t, participant.ApplyDirective(1, directive, false, 0).DeliveryRound)
	require.Nil(t, participant.ApplyDirective(1, directive, false, 0).DeliveryRound)
	require.EqualValues(t, 1, participant.GetRunCount())
}

// newStormReport is newSenderReport with hitCount threads at a hit, and one more that waits in their function.
func (f *fixture) newStormReport(hitCount uint32) *pb.Report {
	report := f.newSenderReport()
	for index := range hitCount {
		thread := &pb.ThreadReport{Info: &pb.ThreadInfo{Id: 10 + index}, State: stateStopped, Frames: []uint32{0, 1}}
		if index == hitCount-1 {
			thread.Activity, thread.Blocked = pb.Activity_ACTIVITY_RECEIVE, true
		} else {
			report.Hits = append(report.Hits, newHit(uint64(10+index), 10+index))
		}
		report.Shards[0].Threads = append(report.Shards[0].Threads, thread)
	}
	return report
}

// countDeliveryRounds answers each directive after roundDuration, with getHitCount(round) hits and a message in flight to receiverFunction.
func countDeliveryRounds(t *testing.T, receiverFunction uint32, roundDuration time.Duration, getHitCount func(round uint32) uint32) (roundCount uint32) {
	f := newFixture(t, 2)
	f.requestStop(0)
	for ; ; roundCount++ {
		f.advanceTime(roundDuration)
		f.sendReport(0, f.newStormReport(getHitCount(roundCount)))
		if f.sendReport(1, f.newReceiverReport(receiverFunction)); f.IsStopped() {
			return roundCount
		}
	}
}

func TestDeliveryRoundsCoverEveryLevelWithinTheBudget(t *testing.T) {
	require.EqualValues(t, 30, countDeliveryRounds(t, 0, time.Millisecond, func(round uint32) uint32 { return min(round+1, 30) }))
	require.EqualValues(t, 30, countDeliveryRounds(t, 0, epoch.CoalescingTimeout/31, func(round uint32) uint32 { return min(round+1, 30) }))
}

// Each round adds a hit, as in a pipeline.
func TestEveryDeliveryRoundEndsWithinTheBudget(t *testing.T) {
	for duration := time.Millisecond; duration < epoch.StopTimeout; duration += time.Millisecond {
		roundCount := time.Duration(countDeliveryRounds(t, 0, duration, func(round uint32) uint32 { return round + 1 }))
		require.Less(t, (roundCount+1)*duration, epoch.StopTimeout, "rounds of %v", duration)
		if duration <= epoch.StopTimeout/5 {
			require.GreaterOrEqual(t, (roundCount+1)*duration, epoch.CoalescingTimeout, "rounds of %v", duration)
		}
		require.GreaterOrEqual(t, (roundCount+1)*duration, epoch.MinLimitedStopDuration, "rounds of %v", duration)
	}
}

func TestOnlyItsOwnSlowNodesPreventADeliveryRound(t *testing.T) {
	for _, isReceiverSlow := range []bool{false, true} {
		f := newFixture(t, 3)
		f.requestStop(0)
		f.sendReport(0, f.newSenderReport())
		reporters := []func(){func() { f.sendReport(1, f.newReceiverReport(0)) }, func() { f.confirmNodes(2) }}
		if isReceiverSlow {
			slices.Reverse(reporters)
		}
		reporters[0]()
		f.advanceTime(100 * time.Millisecond)
		reporters[1]()
		if require.Equal(t, isReceiverSlow, f.IsStopped()); isReceiverSlow {
			require.Equal(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME, f.requireStop(1, 1, "sss").Timing.CoalescingLimit)
		}
	}
}

func TestTimingHasTheLastRoundAndTheLongestDelay(t *testing.T) {
	const transit = epoch.MinLimitedStopDuration - 1
	for _, directiveDelay := range []time.Duration{0, 2 * transit} {
		f := stopWithMessageInFlight(t, 0)
		f.advanceTime(time.Millisecond)
		report := f.newStormReport(1)
		report.DirectiveDelayNs = int64(directiveDelay)
		f.sendReport(0, report)
		f.sendReport(1, f.newReceiverReport(0))
		timing := f.requireStop(1, 1, "ssss").Timing
		require.EqualValues(t, transit, timing.LastRoundNs)
		require.EqualValues(t, max(transit, directiveDelay), timing.LongestDelayNs)
	}
}

func TestFastDeliveryRoundsPassThroughOtherFunctions(t *testing.T) {
	getHitCount := func(uint32) uint32 { return 2 }
	require.EqualValues(t, 10, countDeliveryRounds(t, 1, time.Millisecond, getHitCount))
	require.Zero(t, countDeliveryRounds(t, 1, epoch.StopTimeout/2, getHitCount))
}

func TestDeliveryRoundCompletesTheWakeupsOfCandidates(t *testing.T) {
	const candidateFunction, otherFunction = 5, 6
	result := &pb.EnvelopeHeader{ToShard: 1, LinkSequence: 1, EndedThread: 9}
	newSpawn := func(function uint32) *pb.EnvelopeHeader {
		return &pb.EnvelopeHeader{ToShard: 1, LinkSequence: 1, Spawn: &pb.ThreadInfo{Id: 9, Shard: 1}, EntryFunction: &function}
	}
	for name, test := range map[string]struct {
		// header replaces the message in flight, unless it is nil. function is that of the thread on its receiving shard.
		header     *pb.EnvelopeHeader
		function   uint32
		waitsFor   []uint32
		needsRound bool
	}{
		"message":                   {nil, candidateFunction, nil, true},
		"message to another thread": {nil, otherFunction, nil, false},
		"result":                    {result, candidateFunction, []uint32{9}, true},
		"result of another thread":  {result, candidateFunction, []uint32{8}, false},
		"result for another thread": {result, otherFunction, []uint32{9}, false},
		"spawn":                     {newSpawn(candidateFunction), otherFunction, nil, true},
		"spawn of another function": {newSpawn(otherFunction), otherFunction, nil, false},
	} {
		f := newFixture(t, 2)
		f.requestStop(0)
		sender, receiver := f.newSenderReport(), f.newReceiverReport(test.function)
		if sender.Shards[0].HittingEntries = []uint32{0, candidateFunction}; test.header != nil {
			sender.Shards[0].Unacknowledged[0] = test.header
		}
		if thread := receiver.Shards[0].Threads[0]; test.waitsFor != nil {
			thread.Activity, thread.WaitsFor = pb.Activity_ACTIVITY_JOIN, test.waitsFor
		}
		f.sendReport(0, sender)
		f.sendReport(1, receiver)
		require.Equal(t, test.needsRound, f.getDirective(1).DeliveryRound != nil, name)
	}
}

// stopBesideCancelledTurn has two hits, and thread 2 in a join of awaitedThread. Thread 3 has lost its turn. The last report arrives after delay.
func stopBesideCancelledTurn(t *testing.T, awaitedThread uint32, delay time.Duration) *fixture {
	f := newFixture(t, 4)
	f.requestStop(0)
	first, joiner, cancelled := f.newReport(0, newHit(1, 1)), f.newReceiverReport(0), f.newReport(2)
	first.Shards[0].HittingEntries, cancelled.Shards[0].Threads[0].IsTurnCancelled = []uint32{0}, true
	joiner.Shards[0].Threads[0].Activity, joiner.Shards[0].Threads[0].WaitsFor = pb.Activity_ACTIVITY_JOIN, []uint32{awaitedThread}
	cancelled.Shards[0].Threads[0].Frames = []uint32{6, 1}
	f.sendReport(0, first)
	f.sendReport(1, joiner)
	f.sendReport(2, cancelled)
	f.advanceTime(delay)
	f.sendReport(3, f.newReport(3, newHit(1, 4)))
	return f
}

func TestCancelledTurnIsRepeatedOnlyIfACandidateWaitsForItsThread(t *testing.T) {
	require.Equal(t, []ids.Node{"node-2"}, stopBesideCancelledTurn(t, 3, 0).directedNodes)
	require.Zero(t, stopBesideCancelledTurn(t, 9, 0).requireStop(1, 1, "ssss").Timing.CoalescingLimit)
	late := stopBesideCancelledTurn(t, 3, epoch.StopTimeout-epoch.ReportTimeout).requireStop(1, 1, "ssss")
	require.Equal(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME, late.Timing.CoalescingLimit)
}

func TestFailureOfAWokenThreadThatCannotReachABreakpointSharesTheStop(t *testing.T) {
	f := newFixture(t, 2)
	f.ReplaceBreakpoints(&pb.BreakpointSet{Attached: true, StopOnFailure: true, Breakpoints: []*pb.Breakpoint{{Id: 1}}}, f.now)
	f.requestStop(0)
	f.sendReport(0, f.newSenderReport())
	f.sendReport(1, f.newReceiverReport(1))
	require.True(t, f.IsInEpoch())
	knownbug.ExpectFailure(t, "K31", true, f.getDirective(1).DeliveryRound != nil)
}
