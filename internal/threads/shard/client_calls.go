package shard

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func getClientOperation(request *pb.ClientCallRequest) pb.Operation {
	if request.IsCommand {
		return pb.Operation_OPERATION_RUN_ON_CLIENT
	}
	return pb.Operation_OPERATION_CALL_CLIENT
}

// BeginClientCall gives the next call of the client by thread its sequence. Once the record is committed, a recovered
// thread repeats the call with that sequence, and a restarted one uses a higher one.
func (s *Shard) BeginClientCall(thread ids.Thread, operation pb.Operation) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_ClientCall{ClientCall: operation}})
}

func (s *state) openClientCall(thread *pb.ThreadImage, operation pb.Operation) {
	thread.ClientCallCount++
	thread.OpenClientCall = operation
}
