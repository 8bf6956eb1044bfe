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

// reservationQueue grants reservations in order within memoryBudget.
type reservationQueue struct {
	memoryBudget, reservedSize int
	pendingReservations        []*reservation
}

// ReserveMemory adds size bytes to the task's reservation. The task must not use them until HasReservedMemory
// returns true, which it learns through its retry function. A granted reservation grows without a wait, so no deadlock is possible.
func (t *Task) ReserveMemory(size int) {
	queue := &t.scheduler.reservations
	if t.reservation == nil {
		t.reservation = &reservation{task: t}
		queue.pendingReservations = append(queue.pendingReservations, t.reservation)
	}
	if t.reservation.size += size; t.reservation.isGranted {
		queue.reservedSize += size
	}
	queue.grantReservations()
}

// HasReservedMemory reports whether the task's reservation has been granted.
func (t *Task) HasReservedMemory() bool { return t.reservation != nil && t.reservation.isGranted }

// ReleaseMemory ends or withdraws the task's reservation, if it has one.
func (t *Task) ReleaseMemory() {
	released := t.reservation
	if released == nil {
		return
	}
	if t.reservation = nil; released.isGranted {
		t.scheduler.reservations.reservedSize -= released.size
	}
	t.scheduler.reservations.grantReservations()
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

func (q *reservationQueue) grantReservations() {
	for len(q.pendingReservations) > 0 {
		next := q.pendingReservations[0]
		isWithdrawn := next.task.reservation != next
		if !isWithdrawn && q.reservedSize > 0 && q.reservedSize+next.size > q.memoryBudget {
			return
		}
		q.pendingReservations[0], q.pendingReservations = nil, q.pendingReservations[1:]
		if !isWithdrawn {
			next.isGranted = true
			q.reservedSize += next.size
			next.task.retry()
		}
	}
}
