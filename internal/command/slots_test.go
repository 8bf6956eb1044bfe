package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func isGranted(request *slotRequest) bool {
	return request.element == nil
}

func TestSlotsGoToAccountWithLeastUse(t *testing.T) {
	scheduler := newSlotScheduler(4)
	var early, late slotAccount
	var earlyRequests []*slotRequest
	for range 10 {
		earlyRequests = append(earlyRequests, scheduler.requestSlots(&early, 1, 0))
	}
	for range 10 {
		scheduler.requestSlots(&late, 1, 0)
	}
	require.Equal(t, 20, scheduler.getDemand())
	for _, request := range earlyRequests[:4] {
		scheduler.releaseSlots(request)
	}
	require.Equal(t, []int{2, 2}, []int{early.usedCount, late.usedCount})
	require.True(t, isGranted(earlyRequests[5]))
	require.False(t, isGranted(earlyRequests[6]))
}

func TestWideRequestDoesNotStarve(t *testing.T) {
	scheduler := newSlotScheduler(2)
	var narrow, wide slotAccount
	first := scheduler.requestSlots(&narrow, 1, 0)
	wideRequest := scheduler.requestSlots(&wide, 100, 0)
	second := scheduler.requestSlots(&narrow, 1, 0)
	require.False(t, isGranted(second))
	scheduler.releaseSlots(first)
	require.True(t, isGranted(wideRequest))
	scheduler.releaseSlots(wideRequest)
	require.True(t, isGranted(second))
	scheduler.releaseSlots(second)
	require.Empty(t, scheduler.accounts)
}

func TestFrozenAccountLendsSlots(t *testing.T) {
	scheduler := newSlotScheduler(1)
	var lender, borrower slotAccount
	lent := scheduler.requestSlots(&lender, 1, 0)
	queued := scheduler.requestSlots(&lender, 1, 0)
	borrowed := scheduler.requestSlots(&borrower, 1, 0)
	scheduler.setFrozen(&lender, true)
	require.True(t, isGranted(borrowed))
	require.Equal(t, 1, scheduler.getDemand())

	scheduler.setFrozen(&lender, false)
	require.Zero(t, scheduler.getFreeCount())
	scheduler.releaseSlots(lent)
	require.False(t, isGranted(queued), "the borrower still runs")
	scheduler.setFrozen(&lender, true)
	scheduler.releaseSlots(borrowed)
	require.False(t, isGranted(queued), "a frozen account receives nothing")
	scheduler.setFrozen(&lender, false)
	require.True(t, isGranted(queued))
}

func TestRequestsOfOneAccountAreServedByRank(t *testing.T) {
	scheduler := newSlotScheduler(1)
	var account slotAccount
	holder := scheduler.requestSlots(&account, 1, 9)
	fourth, second := scheduler.requestSlots(&account, 1, 3), scheduler.requestSlots(&account, 1, 2)
	first, third := scheduler.requestSlots(&account, 1, 1), scheduler.requestSlots(&account, 1, 2)
	for _, next := range []*slotRequest{first, second, third, fourth} {
		require.NotNil(t, next.element, "granted before its predecessor ended")
		scheduler.releaseSlots(holder)
		require.Nil(t, next.element, "not granted")
		holder = next
	}
}
