package poolstate

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// EncodeMarkerCommand returns a command that adds a new marker to the history.
func (*State) EncodeMarkerCommand() ([]byte, error) {
	return proto.Marshal(&pb.PoolCommand{Kind: &pb.PoolCommand_AddMarker{AddMarker: rand.Uint64()}})
}

// DecodeMarkerCommand returns the id of the marker that the encoded command adds, if it adds one.
func (*State) DecodeMarkerCommand(data []byte) (id uint64, isMarker bool) {
	command := &pb.PoolCommand{}
	if proto.Unmarshal(data, command) != nil {
		return 0, false
	}
	_, isMarker = command.Kind.(*pb.PoolCommand_AddMarker)
	return command.GetAddMarker(), isMarker
}

// GetHistory describes the applied commands.
func (s *State) GetHistory() *pb.PoolHistory {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.getHistory()
}

func (s *State) getHistory() *pb.PoolHistory {
	return &pb.PoolHistory{Markers: s.markers, Index: s.commandIndex, LastBuild: s.lastBuild}
}
