package coordinator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// endRecordingPool sends each end that it is asked to record to ends.
type endRecordingPool struct {
	*encodingPool
	ends chan *pb.BuildEnd
}

func (p endRecordingPool) UpdateBuild(_ context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error) {
	if update.End != nil {
		p.ends <- update.End
	}
	return &pb.BuildRecord{}, nil
}

func TestSuccessorRecordsADecidedEndAfterTheClientHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := endRecordingPool{newEncodingPool(0), make(chan *pb.BuildEnd, 1)}
		decidedEnd := &pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: "failure of an earlier term"}
		record := &pb.BuildRecord{Id: 1, Term: 1, Program: &pb.Program{}, Options: &pb.BuildOptions{ClientKeyDigest: []byte{1}}, DecidedEnd: decidedEnd}
		c := New(Config{Record: record, Pool: pool, HandleConfirmedEnd: func() {}})
		go c.RunBuild(t.Context())
		synctest.Wait()

		// The client connects only after the first order to end.
		queue, hasEndOrder := transport.NewSendQueue[*pb.ControllerFrame](), false
		c.client.installStream(clientStream{queue, func() {}}, true)
		c.loop.RunEvent(func() { c.resendClientState(true) })
		go func() {
			_ = queue.SendBatches(t.Context(), func(frames []*pb.ControllerFrame) error { // It ends with the test.
				hasEndOrder = hasEndOrder || slices.ContainsFunc(frames, (*pb.ControllerFrame).GetEnd)
				return nil
			})
		}()
		synctest.Wait()
		require.True(t, hasEndOrder)
		require.Empty(t, pool.ends)

		c.handleClientFrame(&pb.NodeFrame{Build: 1, Term: 1, Kind: &pb.NodeFrame_Ended{Ended: true}})
		synctest.Wait()
		require.Len(t, pool.ends, 1)
		require.Equal(t, decidedEnd.Error, (<-pool.ends).Error)
	})
}
