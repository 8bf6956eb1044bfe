package coordinator

import (
	"fmt"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Any user can write a client agent, and the readers of links that all builds share wait for the event loop.
// So a frame of a client that would occupy the loop or fill a table ends its build instead.

// maxClientThreadCount bounds the hits and the unconfirmed threads in a report of a client agent.
const maxClientThreadCount = 1 << 16

// validateClientFrame runs outside the event loop.
func validateClientFrame(frame *pb.NodeFrame) error {
	switch report, request := frame.GetReport(), frame.GetHitCountRequest(); {
	case max(len(report.GetHits()), len(report.GetUnconfirmedThreads())) > maxClientThreadCount:
		return fmt.Errorf("the report has %d hits and %d unconfirmed threads; the limit is %d", len(report.Hits), len(report.UnconfirmedThreads), maxClientThreadCount)
	case request != nil && ids.Shard(request.Shard) != ids.ClientShard:
		return fmt.Errorf("the pass is in shard %d, expected %d", request.Shard, ids.ClientShard)
	}
	return nil
}
