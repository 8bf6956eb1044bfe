package scheduler

// Time slices make all runnable tasks advance together, so a thousand tasks that each need a large value
// briefly would hold them all at once. A task therefore reserves memory before it creates or loads such a
// value, and waits in order while the reservations of others fill the budget. Tasks without large values never wait.
// journal/flat-memory.md has the figures.

// reservationSliceCount is the number of time slices after which a reservation expires, so that a task
// that never blocks does not starve the others.
const reservationSliceCount = 100

// reservation is the part of the budget that one task holds or waits for.
type reservation struct {
	task             *Task
	size, sliceCount int
	isGranted        bool
}

// ReserveMemory adds size bytes to the task's reservation. The task must not use them until HasReservedMemory
// returns true, which it learns through its retry function. A granted reservation grows without a wait, so no deadlock is possible.
func (t *Task) ReserveMemory(size int) {
	s := t.scheduler
	if t.reservation == nil {
		t.reservation = &reservation{task: t}
		s.pendingReservations = append(s.pendingReservations, t.reservation)
	}
	if t.reservation.size += size; t.reservation.isGranted {
		s.reservedSize += size
	}
	s.grantReservations()
}

// HasReservedMemory reports whether the task's reservation has been granted.
func (t *Task) HasReservedMemory() bool { return t.reservation != nil && t.reservation.isGranted }

// ReleaseMemory ends or withdraws the task's reservation, if it has one.
func (t *Task) ReleaseMemory() {
	if t.HasReservedMemory() {
		t.scheduler.reservedSize -= t.reservation.size
	}
	t.reservation = nil
	t.scheduler.grantReservations()
}

// AgeReservation is called after each time slice.
func (t *Task) AgeReservation() {
	if t.reservation == nil {
		return
	}
	if t.reservation.sliceCount++; t.reservation.sliceCount >= reservationSliceCount {
		t.ReleaseMemory()
	}
}

func (s *Scheduler) grantReservations() {
	for len(s.pendingReservations) > 0 {
		next := s.pendingReservations[0]
		isWithdrawn := next.task.reservation != next
		if !isWithdrawn && s.reservedSize > 0 && s.reservedSize+next.size > s.memoryBudget {
			return
		}
		s.pendingReservations[0], s.pendingReservations = nil, s.pendingReservations[1:]
		if !isWithdrawn {
			next.isGranted = true
			s.reservedSize += next.size
			next.task.retry()
		}
	}
}
