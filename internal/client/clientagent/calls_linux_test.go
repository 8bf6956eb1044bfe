package clientagent

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter/value"
)

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	os.Exit(m.Run())
}

// newTestAgent returns an agent with a closed gate, and without streams or a socket.
func newTestAgent(t *testing.T, handleCall func(context.Context, *Call) (starlark.Value, error)) *Agent {
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return &Agent{config: Config{HandleCall: handleCall}, ctx: t.Context(), gate: newGate(runner.NewGroup("test")), calls: newCallTable()}
}

func newCallRequest(t *testing.T, sequence uint64) *pb.ClientRequest {
	payload, err := value.Codec{}.EncodeValue(starlark.MakeUint64(sequence))
	require.NoError(t, err)
	return &pb.ClientRequest{Kind: &pb.ClientRequest_Call{Call: &pb.ClientCall{Thread: 2, Sequence: sequence, Payload: payload.Data}}}
}

func TestEachCallRunsAtMostOnceInAnyOrderOfDelivery(t *testing.T) {
	const lastSequence = 5
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var handled []int // Calls of one thread never overlap, which the race detector checks.
		a := newTestAgent(t, func(ctx context.Context, call *Call) (starlark.Value, error) {
			sequence, err := starlark.AsInt32(call.Payload)
			if handled = append(handled, sequence); sequence%2 == 0 {
				<-ctx.Done()
			}
			return call.Payload, err
		})
		a.gate.applyDirective(t.Context(), 1, &pb.Directive{Sequence: 1, Mode: pb.Mode_MODE_RUN}, nil)
		var requests []*pb.ClientRequest
		for sequence := uint64(1); sequence <= lastSequence; sequence++ {
			requests = append(requests, newCallRequest(t, sequence), newCallRequest(t, sequence))
			if sequence%2 == 0 {
				requests = append(requests, &pb.ClientRequest{Kind: &pb.ClientRequest_Cancellation{Cancellation: &pb.ClientCall{Thread: 2, Sequence: sequence}}})
			}
		}
		var deliveries sync.WaitGroup
		for _, index := range random.Perm(len(requests)) {
			deliveries.Go(func() { a.answerRequest(t.Context(), requests[index]) })
		}
		deliveries.Wait()
		last := newCallRequest(t, lastSequence)
		require.Equal(t, last.GetCall().Payload, a.answerRequest(t.Context(), last).Payload)

		a.endThreads([]uint32{2})
		require.Nil(t, a.calls.threads[ids.Thread(2)].call, "the answer is discarded")
		require.Contains(t, a.answerRequest(t.Context(), last).Error, "abandoned")
		require.True(t, slices.IsSorted(handled), "seed %d: %v", seed, handled)
		require.Equal(t, slices.Compact(slices.Clone(handled)), handled, "seed %d", seed)
	}
}

func TestClosedGateHoldsCallsAndAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, release, answers := make(chan struct{}, 1), make(chan struct{}), make(chan *pb.ClientAnswer, 1)
		a := newTestAgent(t, func(context.Context, *Call) (starlark.Value, error) {
			started <- struct{}{}
			<-release
			return starlark.True, nil
		})
		var sequence uint64
		applyMode := func(mode pb.Mode) {
			sequence++
			a.gate.applyDirective(t.Context(), 1, &pb.Directive{Sequence: sequence, Mode: mode}, nil)
			synctest.Wait()
		}
		go func() { answers <- a.answerRequest(t.Context(), newCallRequest(t, 1)) }()
		applyMode(pb.Mode_MODE_STOP)
		require.Empty(t, started)
		applyMode(pb.Mode_MODE_RUN)
		require.Len(t, started, 1)
		applyMode(pb.Mode_MODE_STOP)
		close(release)
		applyMode(pb.Mode_MODE_PROBE)
		require.Empty(t, answers)
		applyMode(pb.Mode_MODE_RUN)
		require.Len(t, answers, 1)
	})
}
