package command

import (
	"cmp"
	"container/list"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"allstop/internal/exec/command/kernel"
)

const (
	// demandDelay is the time that a build's demand takes to reach the controllers in heartbeats, and to come back in SetPoolShares.
	demandDelay = 2 * time.Second
	// maxExtraSlotCount bounds the slots beyond the capacity. It lets two light users start a command at once on a full node.
	maxExtraSlotCount = 2
)

// slotScheduler divides CPU slots between accounts. It does no I/O, and its caller provides the lock.
//
// Light users are served first. Ties go to the user with the smallest share, then to that user's account with the smallest
// share, and then to the oldest request. Within an account, requests are served by ascending rank, and then by age. If the
// next request does not fit, no other is granted, so that requests for many slots do not starve. The slots of a frozen
// account count as free, except as in countUsableSlots, so after a thaw more slots than capacity may be in use for a while. So do those of an
// account with a blocking wait, but only for other accounts.
//
// The command of a light user also gets a higher CPU priority than those of heavy users, and may take a slot beyond capacity.
//
// Accounts of low priority get slots only while no other request waits, and yield them to such requests: see yieldQueue.
type slotScheduler struct {
	capacity     int
	getTime      func() time.Time
	lastSequence uint64
	// extraSlotCount is the number of further commands for which the node has the memory, up to maxExtraSlotCount.
	extraSlotCount int
	// accounts holds every account that uses or waits for a slot.
	accounts map[*slotAccount]struct{}
	users    map[shareKey]*slotShare
	// heavyUsers and lightDemandLimit are the arguments of Runner.SetPoolShares.
	heavyUsers       []string
	lightDemandLimit int
	cpuCount         int
	// isLightUserShortOfCPU is the result of Runner.IsLightUserShortOfCPU.
	isLightUserShortOfCPU *atomic.Bool
	yields                yieldQueue
}

// slotAccount holds the slots and the queued requests of one group.
type slotAccount struct {
	// user and isLow, which stands for low priority, must not change after the first request.
	user  string
	isLow bool
	// startTime is when the build has reached this node.
	startTime time.Time
	// A frozen build has no demand, so its user may be missing from heavyUsers when it thaws. wasHeavy is
	// whether the user was heavy at the freeze, and applies until demandDelay after thawTime.
	wasHeavy bool
	thawTime time.Time
	// nodeCount is the number of nodes of the build, or 0 if that is unknown.
	nodeCount              int
	share                  slotShare
	usedCount, queuedCount int
	// yieldedCount is the number of granted slots that are not in usedCount.
	yieldedCount int
	queue        list.List
	frozen       bool
	// freezingCount is the part of usedCount that a frozen account does not lend yet, because its commands still run.
	freezingCount int
	// blockingWaitCount is the sum of the arguments of Group.AddBlockingWaits.
	blockingWaitCount int
}

func (a *slotAccount) isLending() bool { return a.frozen || a.blockingWaitCount > 0 }

// getShareKey keeps a user's work of low priority from counting against the same user's other work.
func (a *slotAccount) getShareKey() shareKey { return shareKey{a.user, a.isLow} }

type shareKey struct {
	user  string
	isLow bool
}

// slotRequest is the request of one command for count slots.
type slotRequest struct {
	account        *slotAccount
	count          int
	rank, sequence uint64
	granted        chan struct{}
	// element is the position in account.queue; nil once granted.
	element *list.Element
	// The grant sets isLight if the user is light, and isEarly if at least half of the slots remain free.
	isLight, isEarly bool
	// isUrgent is set by Command.RequestEarlyPriority.
	isUrgent bool
	yield    *yieldState
}

// getPriority must follow the grant.
func (r *slotRequest) getPriority() kernel.Priority {
	switch {
	case r.isLight:
		return kernel.PriorityLightUser
	case r.isEarly && r.isUrgent:
		return kernel.PriorityEarly
	}
	return kernel.PriorityNormal
}

func newSlotScheduler(capacity int) slotScheduler {
	return slotScheduler{
		capacity: capacity, cpuCount: runtime.NumCPU(), getTime: time.Now,
		accounts: map[*slotAccount]struct{}{}, users: map[shareKey]*slotShare{}, isLightUserShortOfCPU: &atomic.Bool{},
	}
}

// requestSlots queues a request for count slots, clamped to [1, capacity].
func (s *slotScheduler) requestSlots(account *slotAccount, count int, rank uint64, yield *yieldState) *slotRequest {
	s.lastSequence++
	request := &slotRequest{
		account:  account,
		count:    min(max(count, 1), s.capacity),
		rank:     rank,
		sequence: s.lastSequence,
		granted:  make(chan struct{}),
		yield:    yield,
	}
	previous := account.queue.Back()
	for previous != nil && previous.Value.(*slotRequest).rank > rank {
		previous = previous.Prev()
	}
	if previous == nil {
		request.element = account.queue.PushFront(request)
	} else {
		request.element = account.queue.InsertAfter(request, previous)
	}
	account.queuedCount += request.count
	s.accounts[account], s.users[account.getShareKey()] = struct{}{}, cmp.Or(s.users[account.getShareKey()], &slotShare{})
	s.grantRequests()
	return request
}

// releaseSlots withdraws a queued request, or frees the slots of a granted one.
func (s *slotScheduler) releaseSlots(request *slotRequest) {
	account := request.account
	switch {
	case request.element != nil:
		account.queue.Remove(request.element)
		account.queuedCount -= request.count
	case request.yield.isYielded:
		account.yieldedCount -= request.count
		request.yield.isYielded, request.yield.duration, request.yield.startTime = false, request.yield.getDuration(s.getTime()), time.Time{}
	default:
		s.updateAccount(account, account.usedCount-request.count, account.frozen, s.getTime())
	}
	s.yields.granted = slices.DeleteFunc(s.yields.granted, func(other *slotRequest) bool { return other == request })
	if account.usedCount+account.queuedCount+account.yieldedCount == 0 {
		delete(s.accounts, account)
	}
	s.grantRequests()
}

func (s *slotScheduler) setFrozen(account *slotAccount, frozen bool) {
	now := s.getTime()
	if frozen {
		account.wasHeavy = s.isHeavy(account)
	} else {
		account.thawTime = now
	}
	s.updateAccount(account, account.usedCount, frozen, now)
	s.grantRequests()
}

func (s *slotScheduler) setPoolShares(heavyUsers []string, lightDemandLimit int) {
	s.heavyUsers, s.lightDemandLimit = heavyUsers, lightDemandLimit
	s.grantRequests()
}

// updateAccount sets the fields of account, and brings its share and that of its user up to now.
func (s *slotScheduler) updateAccount(account *slotAccount, usedCount int, frozen bool, now time.Time) {
	account.usedCount, account.frozen = usedCount, frozen
	change := account.countActiveSlots()*max(account.nodeCount, 1) - account.share.activeCount
	account.share.addActiveSlots(change, now)
	if user := s.users[account.getShareKey()]; user != nil {
		user.addActiveSlots(change, now)
	}
}

func (s *slotScheduler) grantRequests() {
	now := s.getTime()
	for account := range s.accounts {
		s.updateAccount(account, account.usedCount, account.frozen, now)
	}
	// A turn holds back the other requests until its command fits.
	isTurnWaiting := false
	if s.yields.turn.advanceTurn(now); s.yields.turn.isActive && s.countLowSlots() == 0 {
		isGranted, isWaiting := s.grantLowRequest(now)
		isTurnWaiting = isWaiting && !isGranted
	}
	isLowWaiting := true
	if !isTurnWaiting {
		isNormalWaiting := s.grantNormalRequests(now)
		s.yieldExcessSlots(now)
		if isNormalWaiting {
			isLowWaiting = s.hasLowDemand()
		}
		for isGranted := !isNormalWaiting; isGranted; {
			isGranted, isLowWaiting = s.grantLowRequest(now)
		}
	}
	s.yields.turn.recordState(s.countLowSlots() > 0, isLowWaiting)
	s.yields.updateYieldTimes(now)
	s.yields.evictCommands()
	s.isLightUserShortOfCPU.Store(s.countActiveSlots() >= s.cpuCount && s.countLightSlots() > 0)
}

// grantNormalRequests counts the slots that commands would yield as free. It reports whether a request remains that does not fit.
func (s *slotScheduler) grantNormalRequests(now time.Time) (isWaiting bool) {
	yieldableCount := s.countYieldableSlots()
	for request := s.findNextRequest(false); request != nil; request = s.findNextRequest(false) {
		account, capacity, activeCount := request.account, s.countUsableSlots(), s.countActiveSlots()-yieldableCount
		if request.isLight = s.isLight(account); request.isLight && request.count == 1 && s.mayExceedCapacity(account, now) {
			// Thaws can take heavy users beyond the capacity, and that must not use up the extra slots.
			if heavyCount := activeCount - s.countLightSlots(); heavyCount > 0 {
				capacity = max(capacity, heavyCount) + s.extraSlotCount
			}
		}
		if activeCount+request.count > capacity {
			return true
		}
		s.grantRequest(request, now)
	}
	return false
}

func (s *slotScheduler) grantRequest(request *slotRequest, now time.Time) {
	account := request.account
	account.queue.Remove(request.element)
	account.queuedCount -= request.count
	s.updateAccount(account, account.usedCount+request.count, false, now)
	request.element, request.isEarly = nil, 2*s.countActiveSlots() <= s.capacity
	close(request.granted)
}

// mayServe is false if request, which is queued or has yielded, must wait without holding back others.
func (s *slotScheduler) mayServe(request *slotRequest) bool {
	account := request.account
	if !account.isLending() {
		return true
	}
	return !account.frozen && account.usedCount+request.count <= s.countAvailableSlots(account.isLow)
}

func (s *slotScheduler) hasLowDemand() bool {
	for account := range s.accounts {
		if account.isLow && account.getDemand() > 0 {
			return true
		}
	}
	return false
}

// findNextRequest returns the next queued request of one priority, or nil.
func (s *slotScheduler) findNextRequest(isLow bool) (next *slotRequest) {
	for account := range s.accounts {
		if account.isLow != isLow || account.queue.Len() == 0 {
			continue
		}
		request := account.queue.Front().Value.(*slotRequest)
		if !s.mayServe(request) {
			continue
		}
		if next == nil {
			next = request
		} else if isLight := s.isLight(account); isLight != s.isLight(next.account) {
			if isLight {
				next = request
			}
		} else if cmp.Or(
			compareClaims(s.users[account.getShareKey()].getClaim(account), s.users[next.account.getShareKey()].getClaim(next.account)),
			compareClaims(account.share.getClaim(account), next.account.share.getClaim(next.account)),
			cmp.Compare(request.sequence, next.sequence),
		) < 0 {
			next = request
		}
	}
	return next
}

func (s *slotScheduler) isHeavy(account *slotAccount) bool {
	return slices.Contains(s.heavyUsers, account.user) || account.wasHeavy && s.getTime().Sub(account.thawTime) < demandDelay
}

// isLight reports whether the pool has heavy users, and account has normal priority and another user.
func (s *slotScheduler) isLight(account *slotAccount) bool {
	return len(s.heavyUsers) > 0 && !account.isLow && !s.isHeavy(account)
}

// mayExceedCapacity reports whether the account light may take an extra slot. During the first demandDelay
// of a build its demand is unknown, and is estimated as one slot on each of its nodes.
func (s *slotScheduler) mayExceedCapacity(light *slotAccount, now time.Time) bool {
	return now.Sub(light.startTime) >= demandDelay || light.nodeCount <= s.lightDemandLimit
}

func (s *slotScheduler) countLightSlots() (count int) {
	for account := range s.accounts {
		if s.isLight(account) {
			count += account.countActiveSlots()
		}
	}
	return count
}

func (a *slotAccount) getDemand() int {
	if a.isLending() {
		return 0
	}
	return a.usedCount + a.queuedCount + a.yieldedCount
}

func (a *slotAccount) countActiveSlots() int {
	if a.isLending() {
		return a.freezingCount
	}
	return a.usedCount
}

func (s *slotScheduler) countActiveSlots() (count int) {
	for account := range s.accounts {
		count += account.countActiveSlots()
	}
	return count
}

// countUsableSlots returns the capacity, less the slots of frozen accounts while memory is short and has no room for one more command.
// Their commands keep their memory, so each stop would otherwise add a node's worth of commands, until the kernel kills some.
func (s *slotScheduler) countUsableSlots() int {
	count := s.capacity
	if s.yields.isMemoryShort && s.extraSlotCount == 0 {
		for account := range s.accounts {
			if account.frozen {
				count -= account.usedCount - account.freezingCount
			}
		}
	}
	return count
}

func (s *slotScheduler) getFreeCount() int { return max(s.countUsableSlots()-s.countActiveSlots(), 0) }

// countAvailableSlots returns the number of slots that a request of that priority would get at once.
func (s *slotScheduler) countAvailableSlots(isLow bool) int {
	if isLow {
		return s.getFreeCount()
	}
	return max(s.countUsableSlots()-s.countActiveSlots()+s.countYieldableSlots(), 0)
}
