package debugserver

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// GetNodeDump returns the recordings that one stopped node holds.
func (s *Server) GetNodeDump(ctx context.Context, user string, request *pb.GetNodeDumpRequest) (*pb.StoredPart, error) {
	if err := s.beginInspection(ctx, user); err != nil {
		return nil, err
	}
	defer s.endInspection(user)
	var inspection *nodeRequest
	err := s.runInStop(ctx, request.Epoch, func(revision *snapshot.Revision) (err error) {
		index := slices.IndexFunc(revision.Snapshot.Nodes, func(node *pb.SnapshotNode) bool {
			return node.Name == request.Node && node.State == pb.ThreadState_THREAD_STATE_STOPPED
		})
		if index < 0 {
			return status.Errorf(codes.FailedPrecondition, "node %.100q is not stopped in epoch %d", request.Node, revision.Snapshot.Epoch)
		}
		if shard, found := revision.FindReportingShard(ids.Thread(request.Thread)); found && request.Node == ids.ClientNode {
			// The recording of a thread that is shown on the client is on its node.
			index = int(revision.Shards[shard].Node)
		}
		inspection, err = s.inspectNode(uint32(index), &pb.NodeRequest{Kind: &pb.NodeRequest_Dump{Dump: &pb.DumpRequest{Thread: request.Thread}}}, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	response, err := s.waitForAnswer(ctx, inspection)
	return response.GetDump(), err
}
