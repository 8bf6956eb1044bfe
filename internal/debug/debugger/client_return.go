package debugger

import (
	"context"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// refreshForClient admits the report of a client agent that the present stop shows as unreachable, as after the sleep of its machine.
// It does nothing if that client is still silent, and does not wait: the revision arrives as an event.
func (s *Session) refreshForClient(ctx context.Context) {
	isUnreachableClient := func(node *pb.SnapshotNode) bool {
		return node.Name == ids.ClientNode && node.State == pb.ThreadState_THREAD_STATE_UNREACHABLE
	}
	if stop := s.GetStop(); stop != nil && slices.ContainsFunc(stop.snapshot.Nodes, isUnreachableClient) {
		go s.RefreshStop(ctx) //nolint:errcheck // It fails if the stop or the connection has ended, which the event stream reports.
	}
}
