package kernel

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ObserveHandover may be nil. It is called at each step of a handover of a main shard. log is that of the successor.
var ObserveHandover func(step string, log *pb.LogConfiguration)

// ReportHandoverStep is called by patches of the coordinator and the node. log is nil outside a handover.
func ReportHandoverStep(step string, shard uint32, log *pb.LogConfiguration) {
	if ObserveHandover != nil && log != nil && ids.Shard(shard) == ids.MainShard && !GetProcess().IsKilled {
		ObserveHandover(step, log)
	}
}
