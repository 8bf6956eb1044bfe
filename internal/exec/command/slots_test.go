package command

import (
	"slices"
	"testing"
	"time"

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

// newTimedScheduler returns a scheduler whose clock only advanceTime moves.
func newTimedScheduler(capacity int) (scheduler *slotScheduler, advanceTime func(time.Duration)) {
	now := time.Unix(1, 0)
	scheduler = new(newSlotScheduler(capacity))
	scheduler.getTime = func() time.Time { return now }
	return scheduler, func(duration time.Duration) { now = now.Add(duration) }
}

func TestUsersGetEqualTimeWhateverTheirBuildsAndCommands(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(1)
	accounts := []*slotAccount{{user: "many builds"}, {user: "many builds"}, {user: "many builds"}, {user: "short commands"}}
	durations := map[string]time.Duration{"many builds": time.Second, "short commands": 100 * time.Millisecond}
	var requests []*slotRequest
	for _, account := range accounts {
		requests = append(requests, scheduler.requestSlots(account, 1, 0))
	}
	totals := map[*slotAccount]float64{}
	for range 2000 {
		index := slices.IndexFunc(requests, isGranted)
		running, account := requests[index], accounts[index]
		advanceTime(durations[account.user])
		totals[account] += durations[account.user].Seconds()
		requests[index] = scheduler.requestSlots(account, 1, 0)
		scheduler.releaseSlots(running)
	}
	for _, account := range accounts[:3] {
		require.InEpsilon(t, totals[accounts[3]]/3, totals[account], 0.05)
	}
}

func TestLightUserPassesHeavyOnes(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(1)
	heavy, sibling, light, other := &slotAccount{user: "heavy"}, &slotAccount{user: "heavy"}, &slotAccount{user: "light"}, &slotAccount{user: "other"}
	require.False(t, scheduler.requestSlots(heavy, 1, 0).isPreferred)
	advanceTime(10 * time.Second)
	refused := scheduler.requestSlots(light, 1, 0)
	require.False(t, isGranted(refused), "the node lacks the memory")
	scheduler.releaseSlots(refused)

	scheduler.extraSlotCount = maxExtraSlotCount
	require.False(t, isGranted(scheduler.requestSlots(sibling, 1, 0)), "a new build of the same user does not pass")
	passing := scheduler.requestSlots(light, 1, 0)
	require.True(t, isGranted(passing) && passing.isPreferred)
	waiting := scheduler.requestSlots(other, 1, 0)
	require.False(t, isGranted(waiting), "a user does not pass one as light")
	advanceTime(time.Second)
	scheduler.releaseSlots(passing)
	require.True(t, isGranted(waiting))
}

func TestFrozenTimeIsNotUsage(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(1)
	account := &slotAccount{user: "debugging"}
	scheduler.requestSlots(account, 1, 0)
	advanceTime(time.Second)
	scheduler.setFrozen(account, true)
	advanceTime(usageHalfLife)
	scheduler.setFrozen(account, false)
	require.InDelta(t, 0.5, scheduler.users[account.user].recentUsage, 0.01)
}

func TestSmallBuildPassesLargeOnesThatHaveJustBegun(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(2)
	scheduler.extraSlotCount = maxExtraSlotCount
	for _, user := range []string{"a", "b", "c", "d", "e", "f"} {
		scheduler.requestSlots(&slotAccount{user: user, nodeCount: 600}, 1, 0)
	}
	advanceTime(5 * time.Second)
	scheduler.grantRequests()
	require.Equal(t, 3, scheduler.countActiveSlots(), "one large build has passed, and none can pass that")
	require.True(t, isGranted(scheduler.requestSlots(&slotAccount{user: "small", nodeCount: 50}, 1, 0)))
	require.False(t, isGranted(scheduler.requestSlots(&slotAccount{user: "tiny", nodeCount: 1}, 1, 0)), "there are two extra slots")
}
