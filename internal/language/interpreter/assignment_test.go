package interpreter

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestOnlyAMessageIsDecodedWithoutASafePoint(t *testing.T) {
	large := newFixture(t, "def main(): return [[number] for number in range(100000)]").thread.RunEntry().Value
	for call, expected := range map[string]bool{"receive_message()": false, "join_thread(spawn_thread(main))": true} {
		f := newFixture(t, "def main():\n    value = "+call+"\n")
		hasSafePoint := false
		f.onCall = func(*pb.Request) *pb.Outcome { return &pb.Outcome{Thread: &pb.ThreadRef{Id: 2}, Value: large} }
		f.onYield = func() { hasSafePoint = hasSafePoint || len(f.requests) > 0 && !f.thread.IsAssigningResult() }
		f.program.SetStopRequested(true)
		require.Equal(t, "None", f.runToResult())
		require.Equal(t, expected, hasSafePoint, call)
	}
}

func TestPreparedMessageHasTheStepCountsOfAReplay(t *testing.T) {
	large := newFixture(t, `def main(): return {str(number): [number, "x" * (number % 7000 // 6999 * 100000)] for number in range(30000)}`).thread.RunEntry().Value
	runProgram := func(isPrepared bool) (result string, stepCounts []uint64) {
		f := newFixture(t, "def main():\n    text = 'y' * 12345\n    return [len(str(receive_message())) for _ in range(2)]\n")
		f.onCall = func(*pb.Request) *pb.Outcome {
			if isPrepared {
				stepCount := f.thread.GetStepCount()
				require.NoError(t, f.thread.PrepareMessage(t.Context(), large))
				require.Equal(t, stepCount, f.thread.GetStepCount())
				require.Greater(t, f.thread.meter.GetBufferSize(), len(large.Data))
			}
			stepCounts = append(stepCounts, f.thread.GetStepCount())
			return &pb.Outcome{Value: large}
		}
		f.onYield = func() {
			if f.thread.IsAssigningResult() {
				stepCounts = append(stepCounts, f.thread.GetStepCount())
			}
		}
		f.program.SetStopRequested(true)
		result = f.runToResult()
		require.Zero(t, f.thread.meter.GetBufferSize())
		return result, append(stepCounts, f.thread.GetStepCount())
	}
	expectedResult, expectedStepCounts := runProgram(false)
	result, stepCounts := runProgram(true)
	require.Equal(t, expectedResult, result)
	require.Equal(t, expectedStepCounts, stepCounts)
}

func TestPreparationOfAMessageEndsWithItsContext(t *testing.T) {
	large := newFixture(t, "def main(): return [[number] for number in range(100000)]").thread.RunEntry().Value
	f := newFixture(t, "def main(): return len(receive_message())")
	f.onCall = func(*pb.Request) *pb.Outcome {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.thread.PrepareMessage(ctx, large), context.Canceled)
		return &pb.Outcome{Value: large}
	}
	require.Equal(t, "100000", f.runToResult())
}
