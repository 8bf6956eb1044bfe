package command

import (
	"cmp"
	"container/list"
	"time"
)

const (
	// lightUserFactor is how much more of the node each running user must have had than one who passes them.
	lightUserFactor = 4
	// minimumUsage, in slot-seconds, keeps builds that start together from passing each other.
	minimumUsage = 0.1
)

// slotScheduler divides CPU slots between accounts. It does no I/O, and its caller provides the lock.
//
// The next grant goes to the user with the smallest share, among that user's accounts to the one with the smallest, and among
// equals to the oldest request. Within an account, requests are served by ascending rank, and then by age.
// If that request does not fit, no other is granted, so requests for many slots do not starve. The slots
// of a frozen account count as free; after a thaw, more slots than capacity may be in use for a while.
//
// A light user passes heavy ones: the command is preferred for the CPU, and may take one slot beyond the capacity.
type slotScheduler struct {
	capacity     int
	getTime      func() time.Time
	lastSequence uint64
	// hasExtraSlot is set while the node has the memory for one more command.
	hasExtraSlot bool
	// accounts holds every account that uses or waits for a slot.
	accounts map[*slotAccount]struct{}
	users    map[string]*slotShare
}

// slotAccount is the part of one group.
type slotAccount struct {
	// user must not change after the first request.
	user                   string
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
	if frozen {
		usedCount = 0
	}
	change := usedCount - account.share.activeCount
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
		if request.isPreferred = s.isLightUser(s.users[account.user]); request.isPreferred && s.hasExtraSlot && request.count == 1 {
			capacity++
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
			compareShares(s.users[account.user], s.users[next.account.user]),
			compareShares(&account.share, &next.account.share),
			cmp.Compare(request.sequence, next.sequence),
		) < 0 {
			next = request
		}
	}
	return next
}

// isLightUser reports whether commands run, and all of them belong to users who have had far more of the node than user.
func (s *slotScheduler) isLightUser(user *slotShare) (isLight bool) {
	for account := range s.accounts {
		if account.share.activeCount > 0 {
			if isLight = s.users[account.user].recentUsage > lightUserFactor*max(user.recentUsage, minimumUsage); !isLight {
				break
			}
		}
	}
	return isLight
}

func (s *slotScheduler) countActiveSlots() (count int) {
	for account := range s.accounts {
		count += account.share.activeCount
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
