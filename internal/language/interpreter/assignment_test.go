package interpreter

import (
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
