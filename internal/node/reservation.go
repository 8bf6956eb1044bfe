package node

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/threads/shard"
)

// minReservationSize is the size below which a value costs about as much as its thread, and needs no reservation.
const minReservationSize = 16 << 10

// getMemoryBudget bounds the reservations of one build. A value is copied several times on its way through the event log.
func getMemoryBudget() int { return guard.GetHeapLimit() / 16 }

// minBufferSize keeps a spill worth its synced write.
const minBufferSize = 512 << 10

// sharedMemory bounds what the runtime holds for all builds together, whatever their number.
type sharedMemory struct {
	bufferSize atomic.Int64
	// loads is a semaphore for the bytes that threads are reading from the local store, which no heap scan finds.
	loads *semaphore.Weighted
}

func newSharedMemory() *sharedMemory {
	return &sharedMemory{loads: semaphore.NewWeighted(int64(getMemoryBudget()))}
}

// setBuildCount divides a sixteenth of the heap among the buffers of the builds. The event log holds up to four more copies of each.
func (m *sharedMemory) setBuildCount(count int) {
	m.bufferSize.Store(int64(min(max(guard.GetHeapLimit()/16/max(count, 1), minBufferSize), shard.MaxBufferSize)))
}

// getBufferSize returns the argument of shard.SetBufferSize.
func (m *sharedMemory) getBufferSize() int { return int(m.bufferSize.Load()) }

// runLoad calls load, which allocates size bytes, once the other loads leave enough memory for it.
func (m *sharedMemory) runLoad(ctx context.Context, size int, load func() error) error {
	weight := int64(min(size, getMemoryBudget()))
	if err := m.loads.Acquire(ctx, weight); err != nil {
		return err
	}
	defer m.loads.Release(weight)
	return load()
}

// reserveMemory precedes the creation or loading of size bytes. If it must wait, it passes the gate afterwards.
// The reservation lasts until the thread blocks, runs a command, hits or ends.
func (t *thread) reserveMemory(activity pb.Activity, size int) error {
	switch {
	case size < minReservationSize:
		return nil
	case t.storedState == stateCatchingUp:
		return t.waitForReplayMemory(size)
	case t.build.gate.IsStepping(t.id):
		// No other thread would release its reservation.
		return nil
	}
	if t.task.ReserveMemory(size); t.task.HasReservedMemory() {
		return nil
	}
	err := t.waitUntil(activity, condition{isMet: t.task.HasReservedMemory, needsBuild: true})
	if err != nil {
		t.task.ReleaseMemory()
	}
	return err
}
