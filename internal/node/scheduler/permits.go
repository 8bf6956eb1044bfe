package scheduler

import "allstop/internal/base/wakeup"

// This file is a task's way to a permit: the queue for a ticket of its build, and then that of the pool.
// A woken task joins the first queue while its goroutine still sleeps. A resume or a broadcast therefore
// starts one goroutine for each ticket, instead of a herd that competes with the next directive for the build's lock.

// QueueWakeup is WakeGoroutine for a task that will ask for a permit next. Its goroutine runs once it has a ticket.
func (t *Task) QueueWakeup(isFresh bool) {
	if !t.isWaiting || t.isHalted() {
		t.WakeGoroutine(isFresh)
		return
	}
	if t.LeaveSafePoint(isFresh); t.requestTicket() {
		t.wakeup.NotifyReceiver()
	}
}

func (t *Task) isHalted() bool { return !t.isBackground && wakeup.IsClosed(t.scheduler.halted) }

// requestTicket reports whether the task has a ticket, and otherwise queues it for one.
func (t *Task) requestTicket() bool {
	switch s := t.scheduler; {
	case t.hasTicket, t.isQueued:
	case s.freeTicketCount > 0:
		s.freeTicketCount, t.hasTicket = s.freeTicketCount-1, true
	default:
		s.ticketQueue, t.isQueued = append(s.ticketQueue, t), true
	}
	return t.hasTicket
}

// takeQueuedTask returns nil if no task waits for a ticket.
func (s *Scheduler) takeQueuedTask() *Task {
	for len(s.ticketQueue) > 0 {
		next := s.ticketQueue[0]
		if s.ticketQueue[0], s.ticketQueue = nil, s.ticketQueue[1:]; next.isQueued {
			next.isQueued = false
			return next
		}
	}
	return nil
}

// interruptTicketWaits leaves only background tasks in the queue, and lets the goroutines of the others run without a ticket.
func (s *Scheduler) interruptTicketWaits() {
	var backgroundTasks []*Task
	for t := s.takeQueuedTask(); t != nil; t = s.takeQueuedTask() {
		if t.isBackground {
			backgroundTasks = append(backgroundTasks, t)
		} else {
			t.wakeup.NotifyReceiver()
		}
	}
	for _, t := range backgroundTasks {
		t.requestTicket()
	}
}

// AcquirePermit waits, without the lock, until the task has a permit, or is parked or halted.
func (t *Task) AcquirePermit() {
	for !t.hasTicket {
		if t.status == Parked || t.isHalted() && t.scheduler.freeTicketCount == 0 {
			return
		}
		if !t.requestTicket() {
			t.awaitSignal()
		}
	}
	s := t.scheduler
	if t.hasPermit = true; t.grant.permit == nil {
		t.grant = s.pool.tryAcquirePermit()
	}
	if t.grant.permit == nil && t.status != Parked {
		stopping, halted := s.stopping, s.halted
		if t.isBackground {
			// A nil latch never closes.
			stopping, halted = nil, nil
		}
		s.lock.Unlock()
		grant := s.pool.waitForPermit(stopping, halted)
		s.lock.Lock()
		t.grant = grant
	}
	t.endStart()
}

// AcquirePermitAtSafePoint is AcquirePermit during which IsWaitingToRun is true. If the task is parked meanwhile,
// it returns after the next wakeup, without a permit.
func (t *Task) AcquirePermitAtSafePoint() {
	t.isWaiting = true
	t.AcquirePermit()
	t.AwaitWakeup()
}

// ReleasePermit passes the task's ticket on, if it has one. It returns false if the task had no permit.
func (t *Task) ReleasePermit() (hadPermit bool) {
	if !t.hasTicket {
		return false
	}
	s, grant := t.scheduler, t.grant
	hadPermit, t.hasPermit, t.hasTicket, t.grant = t.hasPermit, false, false, permitGrant{}
	if grant.permit != nil {
		s.busyTime.Add(s.pool.readClock() - grant.time)
	}
	next := s.takeQueuedTask()
	grant = s.pool.releasePermit(grant, next != nil && wakeup.IsClosed(s.stopping) && !wakeup.IsClosed(s.halted))
	if next == nil {
		s.freeTicketCount++
	} else {
		next.hasTicket, next.grant = true, grant
		next.wakeup.NotifyReceiver()
	}
	return hadPermit
}
