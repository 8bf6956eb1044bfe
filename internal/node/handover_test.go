package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/executor"
)

func TestHandoverGivesUpACommandOnlyAfterOneLongStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &build{node: &node{record: &pb.NodeRecord{Slots: 2}, departure: &departure{}}}
		b.commandClock = buildclock.New(b.runLocked)
		host := &shardHost{
			handover: &handover{record: &pb.Handover{AwaitsCommands: true}, successor: &pb.NodeRecord{Slots: 1}, commandClockTime: time.Now()},
			// A command that is too large for the successor counts as a running one.
			threads: map[ids.Thread]*thread{ids.MainThread: {job: &executor.Job{Request: &pb.CommandRequest{Cpus: 2}}}},
		}
		for range 3 {
			b.commandClock.StartAt(b.commandClock.ReadNs())
			time.Sleep(time.Minute)
			b.commandClock.StopClock()
			require.True(t, b.awaitsCommands(host))
			time.Sleep(2*time.Second - time.Millisecond)
			require.True(t, b.awaitsCommands(host))
		}
		time.Sleep(time.Millisecond)
		require.False(t, b.awaitsCommands(host))

		host.threads[ids.MainThread].job.IsCrashShown = true
		require.True(t, b.awaitsCommands(host))
		b.node.departure.hasGivenUpCommands.Store(true)
		require.False(t, b.awaitsCommands(host))
	})
}
