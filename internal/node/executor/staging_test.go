package executor

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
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
	moved := &Job{HasMoved: true, Request: &pb.CommandRequest{View: &pb.CommandView{Priority: 1}}}
	e.EnqueueJob(moved, true)
	require.IsIncreasing(t, []uint64{regenerationRank, moved.rank, computeRank(3, 1<<30)})
}

type slotChangeCounter struct {
	Host
	changeCount int
}

func (c *slotChangeCounter) HandleSlotChange() { c.changeCount++ }

func TestJobWithSlowInputsCountsUntilItIsStaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &slotChangeCounter{}
		e := &Executor{Config: Config{Host: host}, staging: stagingQueue{capacity: 1}}
		e.views = (&fileview.Service{Sandbox: command.Sandbox{IsIsolated: true}}).NewStore(fileview.Config{
			ReadManifest: func(context.Context, *pb.ArtifactRef) ([]byte, error) {
				time.Sleep(2 * stagingTimeout)
				require.Equal(t, 1, e.CountStagingJobs())
				return nil, context.Canceled
			},
		})
		job := &Job{Producer: &pb.ThreadRef{Id: 2}, Request: &pb.CommandRequest{View: &pb.CommandView{Tree: &pb.ArtifactRef{}}}}
		e.EnqueueJob(job, true)
		_, err := e.stageJob(t.Context(), job)
		require.ErrorIs(t, err, context.Canceled)
		require.Zero(t, e.CountStagingJobs())
		require.Equal(t, 1, host.changeCount)
	})
}
