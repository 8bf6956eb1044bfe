package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

// numberFixture has a restarted thread whose first attempt made 1000 math calls, each with its index as hash and result, and a send.
type numberFixture struct {
	t      *testing.T
	shard  *Shard
	thread *pb.ThreadImage
	reader *RedoReader
}

func newNumberFixture(t *testing.T) *numberFixture {
	shard, thread := newShardWithHistory()
	for index := range uint64(1000) {
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_MATH, Outcome: &pb.Outcome{Number: index, MathCallHash: index}})
	}
	send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
	f := &numberFixture{t: t, shard: shard, thread: thread}
	f.restartThread()
	return f
}

func (f *numberFixture) restartThread() {
	restart := &pb.RewindRecord{NewAttempt: true}
	require.NoError(f.t, PlanRewind(f.thread, restart, nil))
	f.shard.RewindThread(ids.MainThread, restart)
	f.reader = NewRedoReader(f.thread.Redo, nil)
}

func (f *numberFixture) repeatCall(hash uint64) uint64 {
	call := &pb.CallRecord{Operation: pb.Operation_OPERATION_MATH, Outcome: &pb.Outcome{MathCallHash: hash}}
	require.NoError(f.t, RepeatNumber(f.thread, call, f.reader))
	f.shard.RecordCall(ids.MainThread, call)
	return call.Outcome.Number
}

func TestNumberIsRepeatedAfterManyOmittedCalls(t *testing.T) {
	repeatCall := newNumberFixture(t).repeatCall
	require.Equal(t, []uint64{200, 0, 400}, []uint64{repeatCall(200), repeatCall(5000), repeatCall(400)})
	knownbug.ExpectFailure(t, "core-60", uint64(999), repeatCall(999))
}

func TestNumbersAreRepeatedAfterFurtherRestarts(t *testing.T) {
	f := newNumberFixture(t)
	for _, callCount := range []uint64{300, 700, 1000} {
		for index := range callCount {
			require.Equal(t, index, f.repeatCall(index))
		}
		f.restartThread()
	}
}

func TestCallsWithoutARedoStepDoNotDecodeTheStepsAgain(t *testing.T) {
	f := newNumberFixture(t)
	// Decoding a step takes two allocations.
	require.Less(t, testing.AllocsPerRun(100, func() { f.repeatCall(5000) }), float64(maxSkippedStepCount))
	require.Less(t, testing.AllocsPerRun(100, func() {
		record, err := FindRedoStep(f.thread, pb.Operation_OPERATION_GET_TIME_MS, false, f.reader)
		require.NoError(t, err)
		require.Nil(t, record)
	}), float64(maxSkippedStepCount))
}
