package command

import (
	"slices"
	"time"
)

const (
	// starvationDelay is how long other work may keep all work of low priority on a node from running.
	starvationDelay = 20 * time.Second
	// turnDuration is how long one command of low priority then runs, whatever waits.
	turnDuration = 5 * time.Second
	// minFreeMemoryShare is the part of the node's memory that must be free for commands to stay frozen after they have yielded.
	minFreeMemoryShare = 0.1
)

// yieldState belongs to one command of low priority, and outlives its slots.
type yieldState struct {
	// handleChange is called after a change of isYielded, and kill when the node needs the command's memory. Neither may call the scheduler.
	handleChange, kill func()
	// keepsSlots is set if the command must not yield.
	keepsSlots            bool
	isYielded, hasYielded bool
	// duration is the time for which the command had yielded before startTime, outside the freezes of its group.
	duration time.Duration
	// startTime is zero unless that time runs.
	startTime time.Time
}

func (y *yieldState) getDuration(now time.Time) time.Duration {
	if y.startTime.IsZero() {
		return y.duration
	}
	return y.duration + now.Sub(y.startTime)
}

// yieldQueue is the part of a slotScheduler that takes slots from commands of low priority, and gives them back.
//
// A yielded command is frozen, and its slots count as free. No request of low priority is granted while such a command could go on
// instead, so the yielded commands of the running builds never hold the memory of more slots than the node has.
type yieldQueue struct {
	// granted holds the granted requests of low priority, oldest first. The newest yields first, and the oldest goes on first.
	granted       []*slotRequest
	isMemoryShort bool
	turn          lowTurn
}

// lowTurn keeps work of low priority from starving. During a turn, one of its commands goes before all others.
// A turn begins when debt reaches starvationDelay, and ends when it is 0.
type lowTurn struct {
	isActive bool
	// debt changes by rate in each unit of time after updateTime.
	debt, rate time.Duration
	updateTime time.Time
}

func (t *lowTurn) advanceTurn(now time.Time) {
	t.debt, t.updateTime = min(max(t.debt+t.rate*now.Sub(t.updateTime), 0), starvationDelay), now
	t.isActive = t.debt == starvationDelay || t.isActive && t.debt > 0
}

// recordState follows advanceTurn. It takes whether a command of low priority runs from now on, and whether any waits.
func (t *lowTurn) recordState(isRunning, isWaiting bool) {
	switch {
	case isRunning:
		t.rate = -starvationDelay / turnDuration
	case isWaiting:
		t.rate = 1
	default:
		*t = lowTurn{}
	}
}

// isRunning reports whether r, which is granted, counts against the capacity.
func (r *slotRequest) isRunning() bool { return !r.yield.isYielded && !r.account.isLending() }

// listYieldableRequests returns the requests of low priority that would yield to others now, newest first.
func (s *slotScheduler) listYieldableRequests() (requests []*slotRequest) {
	hasKeptSlots := false
	for _, request := range slices.Backward(s.yields.granted) {
		switch {
		case !request.isRunning():
		case request.yield.keepsSlots:
			hasKeptSlots = true
		default:
			requests = append(requests, request)
		}
	}
	if s.yields.turn.isActive && !hasKeptSlots && len(requests) > 0 {
		return requests[:len(requests)-1]
	}
	return requests
}

func (s *slotScheduler) countYieldableSlots() (count int) {
	for _, request := range s.listYieldableRequests() {
		count += request.count
	}
	return count
}

func (s *slotScheduler) countLowSlots() (count int) {
	for _, request := range s.yields.granted {
		if request.isRunning() {
			count += request.count
		}
	}
	return count
}

// yieldExcessSlots makes commands of low priority yield while those of normal priority take the node beyond its capacity.
func (s *slotScheduler) yieldExcessSlots(now time.Time) {
	for _, request := range s.listYieldableRequests() {
		if activeCount := s.countActiveSlots(); activeCount > s.capacity && activeCount > s.countLowSlots() {
			s.setYielded(request, true, now)
		}
	}
}

func (s *slotScheduler) setYielded(request *slotRequest, isYielded bool, now time.Time) {
	account, count := request.account, request.count
	if !isYielded {
		count = -count
	}
	request.yield.isYielded, request.yield.hasYielded = isYielded, true
	account.yieldedCount += count
	s.updateAccount(account, account.usedCount-count, account.frozen, now)
	request.yield.handleChange()
}

// grantLowRequest lets one more command of low priority run, if the next one fits. isWaiting is false if there is none.
func (s *slotScheduler) grantLowRequest(now time.Time) (isGranted, isWaiting bool) {
	index := slices.IndexFunc(s.yields.granted, func(request *slotRequest) bool { return request.yield.isYielded && s.mayServe(request) })
	var request *slotRequest
	if index >= 0 {
		request = s.yields.granted[index]
	} else if request = s.findNextRequest(true); request == nil {
		return false, false
	}
	if s.countActiveSlots()+request.count > s.countUsableSlots() {
		return false, true
	}
	if index >= 0 {
		s.setYielded(request, false, now)
	} else {
		s.grantRequest(request, now)
		s.yields.granted = append(s.yields.granted, request)
	}
	return true, true
}

// updateYieldTimes must follow each change of a yield or a freeze.
func (q *yieldQueue) updateYieldTimes(now time.Time) {
	for _, request := range q.granted {
		state := request.yield
		if state.duration, state.startTime = state.getDuration(now), (time.Time{}); state.isYielded && !request.account.frozen {
			state.startTime = now
		}
	}
}

// evictCommands kills the yielded commands if memory is short, apart from those that a debugger may be examining.
func (q *yieldQueue) evictCommands() {
	for _, request := range q.granted {
		if q.isMemoryShort && request.yield.isYielded && !request.account.frozen {
			request.yield.kill()
		}
	}
}

// KeepSlots prevents the command from yielding. It must precede AcquireSlots.
func (c *Command) KeepSlots() {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	c.yield.keepsSlots = true
}

// HasYielded reports whether the command has ever given up its slots. The node may then also have killed it for its memory.
func (c *Command) HasYielded() bool {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.yield.hasYielded
}

// GetYieldDuration returns the total time for which the command has given up its slots, without the freezes of its group.
func (c *Command) GetYieldDuration() time.Duration {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.yield.getDuration(c.group.runner.slots.getTime())
}
