package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestSuccessorIgnoresTheClocksOfLateNodes(t *testing.T) {
	newStatus := func(mode pb.Mode, epoch ids.Epoch, reading time.Duration) *pb.GateStatus {
		return &pb.GateStatus{Mode: mode, Epoch: epoch, RunCount: 1, ClockNs: int64(reading)}
	}
	const stop, run = pb.Mode_MODE_STOP, pb.Mode_MODE_RUN
	const saved, expected, late = time.Second, 2 * time.Second, 5 * time.Second
	for name, c := range map[string]struct {
		savedReading time.Duration
		statuses     []*pb.GateStatus
	}{
		"all nodes stopped late":     {expected, []*pb.GateStatus{newStatus(stop, 1, late), newStatus(stop, 1, late)}},
		"a node missed the stop":     {expected, []*pb.GateStatus{newStatus(stop, 1, expected), newStatus(run, 0, late)}},
		"the last stop is not saved": {saved, []*pb.GateStatus{newStatus(stop, 2, expected), newStatus(stop, 2, late)}},
		"a node missed the resume":   {saved, []*pb.GateStatus{newStatus(run, 1, expected), newStatus(stop, 1, saved)}},
		"a node waits at a hit":      {saved, []*pb.GateStatus{newStatus(run, 1, expected), {Mode: run, Epoch: 1, RunCount: 1, ClockNs: int64(saved), HasHits: true}}},

		"a node resumed late":                     {saved, []*pb.GateStatus{newStatus(run, 1, expected), newStatus(run, 1, saved)}},
		"a node resumed late and missed a stop":   {saved, []*pb.GateStatus{newStatus(stop, 2, expected), newStatus(run, 1, saved)}},
		"a node resumed late and another has hit": {saved, []*pb.GateStatus{newStatus(run, 1, saved), {Mode: run, Epoch: 1, RunCount: 1, ClockNs: int64(expected), HasHits: true}}},
		"a node missed the stop and the resume":   {saved, []*pb.GateStatus{newStatus(run, 1, expected), newStatus(run, 0, late)}},
		"a node missed an unsaved stop":           {saved, []*pb.GateStatus{newStatus(stop, 2, expected), newStatus(run, 1, late)}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			record := &pb.StopRecord{Epoch: 1, Revision: 1, ClockNs: int64(c.savedReading)}
			f.failOver(&pb.EpochState{Started: true, ClockNs: record.ClockNs, Stop: record}, c.statuses...)
			require.Equal(t, expected, time.Duration(f.getDirective(0).ClockNs))
		})
	}
}
