package executor

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

func TestJobsRankByPriorityAndThenBySpawnOrder(t *testing.T) {
	e := &Executor{}
	computeRank := func(thread, priority uint32) uint64 {
		job := &Job{Producer: &pb.ThreadRef{Id: thread}, Request: &pb.CommandRequest{View: &pb.CommandView{Priority: priority}}}
		e.EnqueueJob(job, true)
		return job.rank
	}
	const regenerationRank = 0
	require.IsIncreasing(t, []uint64{regenerationRank, computeRank(9, math.MaxUint32), computeRank(8, 1), computeRank(1, 0), computeRank(2, 0)})
}
