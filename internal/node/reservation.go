package node

import (
	"allstop/internal/interpreter/guard"
	"allstop/internal/pb"
)

// minReservationSize is the size below which a value costs about as much as its thread, and needs no reservation.
const minReservationSize = 16 << 10

// getMemoryBudget bounds the reservations of one build. A value is copied several times on its way through the event log.
func getMemoryBudget() int { return guard.GetHeapLimit() / 16 }

// reserveMemory precedes the creation or loading of size bytes. If it must wait, it passes the gate afterwards.
// The reservation lasts until the thread blocks, runs a command, hits or ends. It returns false if the thread is interrupted.
func (t *thread) reserveMemory(activity pb.Activity, size int) bool {
	// During a step, and while a stop waits for a replay, no other thread would release its reservation.
	if size < minReservationSize || t.isReplayingPast() || t.build.gate.IsStepping(t.id) {
		return true
	}
	t.task.ReserveMemory(size)
	if t.task.HasReservedMemory() || t.waitUntil(activity, condition{isMet: t.task.HasReservedMemory, needsBuild: true}) {
		return true
	}
	t.task.ReleaseMemory()
	return false
}
