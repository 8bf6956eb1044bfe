package command

import "container/list"

// slotScheduler divides CPU slots between accounts. It does no I/O, and its caller provides the lock.
//
// The next grant goes to the account that uses the fewest slots, and among equals to the oldest request.
// Within an account, requests are served by ascending rank, and then by age.
// If that request does not fit, no other is granted, so requests for many slots do not starve. The slots
// of a frozen account count as free; after a thaw, more slots than capacity may be in use for a while.
type slotScheduler struct {
	capacity     int
	lastSequence uint64
	// accounts holds every account that uses or waits for a slot.
	accounts map[*slotAccount]struct{}
}

// slotAccount is the share of one group.
type slotAccount struct {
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
}

func newSlotScheduler(capacity int) slotScheduler {
	return slotScheduler{capacity: capacity, accounts: map[*slotAccount]struct{}{}}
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
	s.accounts[account] = struct{}{}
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
		account.usedCount -= request.count
	}
	if account.usedCount+account.queuedCount == 0 {
		delete(s.accounts, account)
	}
	s.grantRequests()
}

func (s *slotScheduler) setFrozen(account *slotAccount, frozen bool) {
	account.frozen = frozen
	s.grantRequests()
}

func (s *slotScheduler) grantRequests() {
	for {
		request := s.findNextRequest()
		if request == nil || request.count > s.getFreeCount() {
			return
		}
		account := request.account
		account.queue.Remove(request.element)
		account.queuedCount -= request.count
		account.usedCount += request.count
		request.element = nil
		close(request.granted)
	}
}

func (s *slotScheduler) findNextRequest() *slotRequest {
	var next *slotRequest
	for account := range s.accounts {
		if account.frozen || account.queue.Len() == 0 {
			continue
		}
		request := account.queue.Front().Value.(*slotRequest)
		if next == nil || account.usedCount < next.account.usedCount ||
			account.usedCount == next.account.usedCount && request.sequence < next.sequence {
			next = request
		}
	}
	return next
}

func (s *slotScheduler) getFreeCount() int {
	freeCount := s.capacity
	for account := range s.accounts {
		if !account.frozen {
			freeCount -= account.usedCount
		}
	}
	return max(freeCount, 0)
}

func (s *slotScheduler) getDemand() int {
	demand := 0
	for account := range s.accounts {
		if !account.frozen {
			demand += account.usedCount + account.queuedCount
		}
	}
	return demand
}
