package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestValueEqualityIgnoresVariantsOfArtifacts(t *testing.T) {
	first, variant, other := &pb.ArtifactRef{Digest: []byte{1}}, &pb.ArtifactRef{Digest: []byte{1}, CommandHash: 2}, &pb.ArtifactRef{Digest: []byte{2}}
	withVariant := &pb.Value{Artifacts: []*pb.ArtifactRef{first, variant}, VariantIndexes: []uint32{0, 1}}
	require.True(t, areValuesEqual(&pb.Value{Artifacts: []*pb.ArtifactRef{first}}, withVariant))
	require.False(t, areValuesEqual(&pb.Value{Artifacts: []*pb.ArtifactRef{other}}, withVariant))
}

// attemptFixture makes the calls of main as a node does.
type attemptFixture struct {
	t       *testing.T
	shard   *Shard
	thread  *pb.ThreadImage
	matcher Matcher
	// freshCount is the result of the last fresh call, so no two have the same result.
	freshCount uint64
}

func newAttemptFixture(t *testing.T) *attemptFixture {
	shard := New(0, func(*pb.Record) {})
	shard.StartMain()
	thread := shard.state.threads[ids.MainThread]
	return &attemptFixture{t: t, shard: shard, thread: thread, matcher: NewMatcher(thread, nil)}
}

func (f *attemptFixture) restartThread() {
	attempt, err := PlanAttempt(f.thread, nil)
	require.NoError(f.t, err)
	f.shard.BeginAttempt(ids.MainThread, attempt)
	f.matcher = NewMatcher(f.thread, nil)
}

// performCall returns Outcome.number.
func (f *attemptFixture) performCall(call Call) (uint64, Verdict) {
	match, err := f.matcher.MatchCall(call)
	require.NoError(f.t, err)
	require.NotEqual(f.t, Diverged, match.Verdict)
	if match.Verdict == Repeat {
		return f.shard.RecordRedo(ids.MainThread, match.Redo).Outcome.Number, Repeat
	}
	f.freshCount++
	outcome := &pb.Outcome{Number: f.freshCount, MathCallHash: call.Request.MathCallHash}
	f.shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: GetOperation(call.Request), Request: call.Request, Site: call.Site, Outcome: outcome})
	return f.freshCount, Fresh
}

var sendCall = Call{Request: &pb.Request{Kind: &pb.Request_Send{Send: &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}}}}

func newMathCall(callHash uint64) Call {
	return Call{Request: &pb.Request{Kind: &pb.Request_RecordNumber{}, MathCallHash: callHash}}
}

func TestNumberIsRepeatedAfterManyOmittedCalls(t *testing.T) {
	f := newAttemptFixture(t)
	for index := range uint64(10000) {
		f.performCall(newMathCall(index + 1))
	}
	f.performCall(sendCall)
	f.restartThread()
	for _, expected := range []uint64{10000, 3, 5000} {
		number, _ := f.performCall(newMathCall(expected))
		require.Equal(t, expected, number)
	}
}

// Each attempt makes random calls between its sends, fails at a random point, and is recovered at random points.
func TestCallGetsOnlyTheResultOfItsSiteAndOccurrence(t *testing.T) {
	getTime, poll := &pb.Request{Kind: &pb.Request_GetTime{}}, &pb.Request{Kind: &pb.Request_Receive{Receive: &pb.ReceiveRequest{}}}
	calls := []Call{
		{Request: getTime, Site: 100}, {Request: getTime, Site: 200}, {Request: poll, Site: 200}, {Request: poll, Site: 300},
		{Request: &pb.Request{Kind: &pb.Request_GetNode{}}, Site: 400}, newMathCall(500), newMathCall(600),
	}
	type identity struct{ sendCount, callIndex, occurrence int }
	for seed := range uint64(200) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newAttemptFixture(t)
		// results is from the last attempt that has made all the observedCount sends that another thread has seen.
		results, observedCount := map[identity]uint64{}, 0
		for range 6 {
			newResults, lastSendCount := map[identity]uint64{}, random.IntN(5)
			for sendCount := range lastSendCount + 1 {
				occurrences := make([]int, len(calls))
				for range random.IntN(15) {
					if random.IntN(8) == 0 {
						f.matcher = NewMatcher(f.thread, nil)
					}
					index := random.IntN(len(calls))
					occurrences[index]++
					id := identity{sendCount, index, occurrences[index]}
					number, verdict := f.performCall(calls[index])
					expected, isRepetition := results[id]
					require.Equal(t, isRepetition, verdict == Repeat, "seed %d, call %+v", seed, id)
					if isRepetition {
						require.Equal(t, expected, number, "seed %d, call %+v", seed, id)
					}
					if sendCount < lastSendCount {
						newResults[id] = number
					}
				}
				if sendCount < lastSendCount {
					_, verdict := f.performCall(sendCall)
					require.Equal(t, sendCount < observedCount, verdict == Repeat, "seed %d, send %d", seed, sendCount)
					observedCount = max(observedCount, sendCount+1)
				}
			}
			if lastSendCount == observedCount {
				results = newResults
			}
			f.restartThread()
		}
	}
}
