package debugger

import (
	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

// unpackingStream turns packed stops back into snapshots.
type unpackingStream struct {
	pb.DebugService_AttachClient
}

func (s unpackingStream) Recv() (*pb.DebugEvent, error) {
	event, err := s.DebugService_AttachClient.Recv()
	if err != nil {
		return nil, err
	}
	return snapshot.UnpackEvent(event)
}
