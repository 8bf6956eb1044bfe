package command

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
)

func isGranted(request *slotRequest) bool {
	return request.element == nil
}

func TestSlotsGoToAccountWithLeastUse(t *testing.T) {
	scheduler := newSlotScheduler(4)
	var early, late slotAccount
	var earlyRequests []*slotRequest
	for range 10 {
		earlyRequests = append(earlyRequests, scheduler.requestSlots(&early, 1, 0, &yieldState{}))
	}
	for range 10 {
		scheduler.requestSlots(&late, 1, 0, &yieldState{})
	}
	require.Equal(t, 20, early.getDemand()+late.getDemand())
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
	first := scheduler.requestSlots(&narrow, 1, 0, &yieldState{})
	wideRequest := scheduler.requestSlots(&wide, 100, 0, &yieldState{})
	second := scheduler.requestSlots(&narrow, 1, 0, &yieldState{})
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
	lent := scheduler.requestSlots(&lender, 1, 0, &yieldState{})
	queued := scheduler.requestSlots(&lender, 1, 0, &yieldState{})
	borrowed := scheduler.requestSlots(&borrower, 1, 0, &yieldState{})
	scheduler.setFrozen(&lender, true)
	require.True(t, isGranted(borrowed))
	require.Equal(t, 1, lender.getDemand()+borrower.getDemand())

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
	holder := scheduler.requestSlots(&account, 1, 9, &yieldState{})
	fourth, second := scheduler.requestSlots(&account, 1, 3, &yieldState{}), scheduler.requestSlots(&account, 1, 2, &yieldState{})
	first, third := scheduler.requestSlots(&account, 1, 1, &yieldState{}), scheduler.requestSlots(&account, 1, 2, &yieldState{})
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
		requests = append(requests, scheduler.requestSlots(account, 1, 0, &yieldState{}))
	}
	totals := map[*slotAccount]float64{}
	for range 2000 {
		index := slices.IndexFunc(requests, isGranted)
		running, account := requests[index], accounts[index]
		advanceTime(durations[account.user])
		totals[account] += durations[account.user].Seconds()
		requests[index] = scheduler.requestSlots(account, 1, 0, &yieldState{})
		scheduler.releaseSlots(running)
	}
	for _, account := range accounts[:3] {
		require.InEpsilon(t, totals[accounts[3]]/3, totals[account], 0.05)
	}
}

func TestLightUserPassesHeavyOnes(t *testing.T) {
	scheduler := newSlotScheduler(1)
	scheduler.setPoolShares([]string{"heavy", "other heavy"}, 10)
	heavy, sibling, light := &slotAccount{user: "heavy"}, &slotAccount{user: "heavy"}, &slotAccount{user: "light"}
	running := scheduler.requestSlots(heavy, 1, 0, &yieldState{})
	require.Equal(t, kernel.PriorityNormal, running.getPriority())
	earlier := scheduler.requestSlots(&slotAccount{user: "other heavy"}, 1, 0, &yieldState{})
	passing := scheduler.requestSlots(light, 1, 0, &yieldState{})
	require.False(t, isGranted(passing), "the node lacks the memory")

	scheduler.extraSlotCount = maxExtraSlotCount
	require.False(t, isGranted(scheduler.requestSlots(sibling, 1, 0, &yieldState{})), "a new build of a heavy user does not pass")
	require.True(t, isGranted(passing))
	require.Equal(t, kernel.PriorityLightUser, passing.getPriority())
	scheduler.releaseSlots(running)
	waiting := scheduler.requestSlots(&slotAccount{user: "other light"}, 1, 0, &yieldState{})
	require.False(t, isGranted(waiting), "a light user does not pass another")
	scheduler.releaseSlots(passing)
	require.True(t, isGranted(waiting))
	require.False(t, isGranted(earlier))
}

func TestNobodyIsLightWithoutHeavyUsers(t *testing.T) {
	scheduler := newSlotScheduler(2)
	early, late := scheduler.requestSlots(&slotAccount{}, 1, 0, &yieldState{}), scheduler.requestSlots(&slotAccount{}, 1, 0, &yieldState{})
	require.Equal(t, kernel.PriorityNormal, early.getPriority())
	early.isUrgent, late.isUrgent = true, true
	require.Equal(t, kernel.PriorityEarly, early.getPriority())
	require.Equal(t, kernel.PriorityNormal, late.getPriority())
}

func TestFrozenTimeIsNotUsage(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(1)
	account := &slotAccount{user: "debugging"}
	scheduler.requestSlots(account, 1, 0, &yieldState{})
	advanceTime(time.Second)
	scheduler.setFrozen(account, true)
	advanceTime(usageHalfLife)
	scheduler.setFrozen(account, false)
	require.InDelta(t, 0.5, scheduler.users[account.getShareKey()].recentUsage, 0.01)
}

func TestSmallBuildPassesLargeOnesThatHaveJustBegun(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(2)
	scheduler.extraSlotCount = maxExtraSlotCount
	requestSlot := func(user string, nodeCount int) *slotRequest {
		return scheduler.requestSlots(&slotAccount{user: user, nodeCount: nodeCount, startTime: scheduler.getTime()}, 1, 0, &yieldState{})
	}
	users := []string{"a", "b", "c", "d", "e", "f"}
	for _, user := range users {
		requestSlot(user, 600)
	}
	scheduler.setPoolShares(users[:2], 300)
	require.Equal(t, 2, scheduler.countActiveSlots(), "a large build whose demand is unknown takes no extra slot")
	advanceTime(demandDelay / 2)
	scheduler.setPoolShares(users, 200)
	require.True(t, isGranted(requestSlot("small", 50)))

	wide := requestSlot("wide but light", 600)
	require.False(t, isGranted(wide))
	advanceTime(demandDelay)
	scheduler.setPoolShares(users, 200)
	require.True(t, isGranted(wide))
	require.False(t, isGranted(requestSlot("tiny", 1)), "there are two extra slots")
}

func TestLightUserIsShortOfCPUOnlyWhileCommandsOccupyAllCPUs(t *testing.T) {
	scheduler := newSlotScheduler(4)
	scheduler.cpuCount = 2
	scheduler.setPoolShares([]string{"heavy"}, 10)
	light := &slotAccount{user: "light"}
	scheduler.requestSlots(light, 1, 0, &yieldState{})
	require.False(t, scheduler.isLightUserShortOfCPU.Load())
	scheduler.requestSlots(&slotAccount{user: "heavy"}, 2, 0, &yieldState{})
	require.True(t, scheduler.isLightUserShortOfCPU.Load())
	scheduler.setFrozen(light, true)
	require.False(t, scheduler.isLightUserShortOfCPU.Load())
}

func TestStopNeitherMakesAHeavyUserLightNorTakesTheExtraSlots(t *testing.T) {
	scheduler, advanceTime := newTimedScheduler(2)
	scheduler.extraSlotCount = maxExtraSlotCount
	stopped, other := &slotAccount{user: "stopped"}, &slotAccount{user: "other"}
	scheduler.setPoolShares([]string{"other", "stopped"}, 10)
	scheduler.requestSlots(stopped, 2, 0, &yieldState{})
	queued := scheduler.requestSlots(stopped, 1, 0, &yieldState{})
	scheduler.setFrozen(stopped, true)
	require.True(t, isGranted(scheduler.requestSlots(other, 2, 0, &yieldState{})))
	advanceTime(time.Minute)
	scheduler.setPoolShares([]string{"other"}, 10)
	scheduler.setFrozen(stopped, false)
	require.False(t, isGranted(queued))
	require.True(t, isGranted(scheduler.requestSlots(&slotAccount{user: "light"}, 1, 0, &yieldState{})))

	advanceTime(demandDelay)
	require.True(t, scheduler.isLight(stopped), "the controllers know its demand by now")
}

// Each slot stands for a share of the node's memory, which a frozen command keeps.
func TestStoppedBuildsLendNoSlotsWithoutFreeMemory(t *testing.T) {
	for _, isLow := range []bool{false, true} {
		runner := &Runner{slots: newSlotScheduler(2)}
		scheduler, stopped, running := &runner.slots, &slotAccount{}, &slotAccount{isLow: isLow}
		require.True(t, isGranted(scheduler.requestSlots(stopped, 1, 0, &yieldState{})))
		scheduler.setFrozen(stopped, true)
		runner.SetFreeMemoryShare(minFreeMemoryShare / 2)
		require.Equal(t, 1, runner.GetFreeSlots())
		require.True(t, isGranted(scheduler.requestSlots(running, 1, 0, &yieldState{})))
		waiting := scheduler.requestSlots(running, 1, 0, &yieldState{})
		require.False(t, isGranted(waiting))

		runner.SetFreeMemoryShare(minFreeMemoryShare)
		require.True(t, isGranted(waiting))
	}
}
