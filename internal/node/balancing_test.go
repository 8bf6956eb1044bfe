package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/net/membership"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
)

// A status during a stop counts every thread whose command has not started, so an order can follow for a node with free slots.
func TestThreadMovesOnlyFromANodeWithoutAFreeSlot(t *testing.T) {
	runner, err := command.NewRunner(command.Config{Directory: t.TempDir(), Slots: 1})
	require.NoError(t, err)
	defer runner.Close()
	b := newBuild(&node{
		ctx: t.Context(), record: &pb.NodeRecord{Peer: &pb.Peer{}}, runner: runner, shared: &executor.Shared{Views: &fileview.Service{}},
		interpreterPool: scheduler.NewPool(1), memory: newSharedMemory(),
	}, 1)
	b.Lock()
	defer b.Unlock()
	b.balancer.scheduleStatus = func() {}
	b.gate = gate.New(b.ctx, gate.Config{
		Participant: b.participant, Host: b, Freezer: b.commands, Clock: b.clock, Scheduler: b.scheduler,
		SendFrame: func(*pb.NodeFrame) {}, RunLocked: b.runLocked,
	})
	b.link.adoptSession(&membership.Session{}, 1)
	b.applyDirective(1, &pb.Directive{Mode: pb.Mode_MODE_RUN, Sequence: 1}, time.Now())
	host := &shardHost{set: b.shards, id: 1}
	host.shard = shard.New(host.id, host.appendRecord)
	subject := &thread{
		build: b, host: host, id: 2, image: &pb.ThreadImage{Info: &pb.ThreadInfo{Id: 2, Shard: 1}},
		job: &executor.Job{}, task: b.scheduler.NewTask(func() {}, nil),
	}
	b.balancer.addThread(subject)
	order := &pb.MoveOrder{FromShard: 1, ToShard: 2, Step: pb.MoveStep_MOVE_STEP_MOVE}

	b.balancer.applyOrder(order)
	require.Nil(t, subject.move)
	require.Len(t, b.balancer.answers, 1)
	require.Equal(t, pb.MoveStep_MOVE_STEP_RELEASE, b.balancer.answers[0].Step)

	slotHolder, err := b.commands.NewCommand()
	require.NoError(t, err)
	defer slotHolder.Close()
	require.NoError(t, slotHolder.AcquireSlots(t.Context(), 1, 0))
	b.balancer.applyOrder(order)
	require.Same(t, order, subject.move)
}
