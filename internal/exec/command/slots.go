package command

import (
	"cmp"
	"container/list"
	"time"
)

const (
	// lightUserFactor is how much more of the pool each running user must have had than one who passes them.
	lightUserFactor = 4
	// maxExtraSlotCount lets a small build pass a large one that has itself passed others.
	maxExtraSlotCount = 2
)

// slotScheduler divides CPU slots between accounts. It does no I/O, and its caller provides the lock.
//
// The next grant goes to the user with the smallest share, among that user's accounts to the one with the smallest, and among
// equals to the oldest request. Within an account, requests are served by ascending rank, and then by age.
// If that request does not fit, no other is granted, so requests for many slots do not starve. The slots
// of a frozen account count as free; after a thaw, more slots than capacity may be in use for a while.
//
// A light user passes heavy ones: the command is preferred for the CPU, and may take a slot beyond the capacity.
type slotScheduler struct {
	capacity     int
	getTime      func() time.Time
	lastSequence uint64
	// extraSlotCount is the number of further commands for which the node has the memory, up to maxExtraSlotCount.
	extraSlotCount int
	// accounts holds every account that uses or waits for a slot.
	accounts map[*slotAccount]struct{}
	users    map[string]*slotShare
}

// slotAccount is the part of one group.
type slotAccount struct {
	// user must not change after the first request.
	user string
	// nodeCount is the number of nodes of the build, or 0 if that is unknown.
	nodeCount              int
	share                  slotShare
	usedCount, queuedCount int
	queue                  list.List
	frozen                 bool
}

// slotRequest is the claim of one command.
type slotRequest struct {
	account        *slotAccount
	count          int
	rank, sequence uint64
	granted        chan struct{}
	// element is the position in account.queue; nil once granted.
	element *list.Element
	// At the grant, isPreferred is set if the request has passed other users, and isEarly if it has left half of the slots free.
	isPreferred, isEarly bool
}

func newSlotScheduler(capacity int) slotScheduler {
	return slotScheduler{capacity: capacity, getTime: time.Now, accounts: map[*slotAccount]struct{}{}, users: map[string]*slotShare{}}
}

// requestSlots queues a request for count slots, clamped to [1, capacity].
func (s *slotScheduler) requestSlots(account *slotAccount, count int, rank uint64) *slotRequest {
	s.lastSequence++
	request := &slotRequest{
		account:  account,
		count:    min(max(count, 1), s.capacity),
		rank:     rank,
		sequence: s.lastSequence,
		granted:  make(chan struct{}),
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
	s.accounts[account], s.users[account.user] = struct{}{}, cmp.Or(s.users[account.user], &slotShare{})
	s.grantRequests()
	return request
}

// releaseSlots withdraws a queued request, or frees the slots of a granted one.
func (s *slotScheduler) releaseSlots(request *slotRequest) {
	account := request.account
	if request.element != nil {
		account.queue.Remove(request.element)
		account.queuedCount -= request.count
	} else {
		s.updateAccount(account, account.usedCount-request.count, account.frozen, s.getTime())
	}
	if account.usedCount+account.queuedCount == 0 {
		delete(s.accounts, account)
	}
	s.grantRequests()
}

func (s *slotScheduler) setFrozen(account *slotAccount, frozen bool) {
	s.updateAccount(account, account.usedCount, frozen, s.getTime())
	s.grantRequests()
}

// updateAccount sets the fields of account, and brings its share and that of its user up to now.
func (s *slotScheduler) updateAccount(account *slotAccount, usedCount int, frozen bool, now time.Time) {
	account.usedCount, account.frozen = usedCount, frozen
	change := account.countActiveSlots()*max(account.nodeCount, 1) - account.share.activeCount
	account.share.addActiveSlots(change, now)
	if user := s.users[account.user]; user != nil {
		user.addActiveSlots(change, now)
	}
}

func (s *slotScheduler) grantRequests() {
	now := s.getTime()
	for account := range s.accounts {
		s.updateAccount(account, account.usedCount, account.frozen, now)
	}
	for request := s.findNextRequest(); request != nil; request = s.findNextRequest() {
		account, capacity := request.account, s.capacity
		if request.isPreferred = s.isLightUser(account); request.isPreferred && request.count == 1 {
			capacity += s.extraSlotCount
		}
		if s.countActiveSlots()+request.count > capacity {
			return
		}
		account.queue.Remove(request.element)
		account.queuedCount -= request.count
		s.updateAccount(account, account.usedCount+request.count, false, now)
		request.element, request.isEarly = nil, 2*s.countActiveSlots() <= s.capacity
		close(request.granted)
	}
}

func (s *slotScheduler) findNextRequest() (next *slotRequest) {
	for account := range s.accounts {
		if account.frozen || account.queue.Len() == 0 {
			continue
		}
		request := account.queue.Front().Value.(*slotRequest)
		if next == nil || cmp.Or(
			compareClaims(s.users[account.user].getClaim(account), s.users[next.account.user].getClaim(next.account)),
			compareClaims(account.share.getClaim(account), next.account.share.getClaim(next.account)),
			cmp.Compare(request.sequence, next.sequence),
		) < 0 {
			next = request
		}
	}
	return next
}

// isLightUser reports whether commands run, and all of them belong to users who have had far more of the pool than the user of waiting.
func (s *slotScheduler) isLightUser(waiting *slotAccount) (isLight bool) {
	usage := s.users[waiting.user].getClaim(waiting).usage
	for account := range s.accounts {
		if account.countActiveSlots() > 0 {
			if isLight = account.user != waiting.user && s.users[account.user].getClaim(account).usage > lightUserFactor*usage; !isLight {
				break
			}
		}
	}
	return isLight
}

func (a *slotAccount) countActiveSlots() int {
	if a.frozen {
		return 0
	}
	return a.usedCount
}

func (s *slotScheduler) countActiveSlots() (count int) {
	for account := range s.accounts {
		count += account.countActiveSlots()
	}
	return count
}

func (s *slotScheduler) getFreeCount() int { return max(s.capacity-s.countActiveSlots(), 0) }

func (s *slotScheduler) getDemand() int {
	demand := 0
	for account := range s.accounts {
		if !account.frozen {
			demand += account.usedCount + account.queuedCount
		}
	}
	return demand
}
