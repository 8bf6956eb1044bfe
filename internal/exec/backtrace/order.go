package backtrace

import (
	"cmp"
	"slices"

	"allstop/internal/base/pb"
)

// ListInnermostFirst orders processes, of which parents come first, like the frames of a stack: the deepest first, and of
// those the last.
func ListInnermostFirst(processes []*pb.NativeProcess) []*pb.NativeProcess {
	depths := map[uint32]int{}
	for _, process := range processes {
		depths[process.Pid] = depths[process.ParentPid] + 1
	}
	ordered := slices.Clone(processes)
	slices.Reverse(ordered)
	slices.SortStableFunc(ordered, func(a, b *pb.NativeProcess) int { return cmp.Compare(depths[b.Pid], depths[a.Pid]) })
	return ordered
}
