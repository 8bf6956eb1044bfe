package command

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// yieldingNode is a scheduler with a manual clock.
type yieldingNode struct {
	slotScheduler
	now         time.Time
	low, normal slotAccount
	killed      []*yieldState
}

func newYieldingNode(capacity int) *yieldingNode {
	n := &yieldingNode{slotScheduler: newSlotScheduler(capacity), now: time.Unix(1, 0), low: slotAccount{user: "ci", isLow: true}, normal: slotAccount{user: "ada"}}
	n.getTime = func() time.Time { return n.now }
	return n
}

func (n *yieldingNode) addRequest(account *slotAccount, count int) *slotRequest {
	state := &yieldState{handleChange: func() {}}
	state.kill = func() { n.killed = append(n.killed, state) }
	return n.requestSlots(account, count, 0, state)
}

func (n *yieldingNode) advanceClock(duration time.Duration) {
	n.now = n.now.Add(duration)
	n.grantRequests()
}

func TestLowCommandYieldsAtOnceAndGoesOnBeforeNewOnes(t *testing.T) {
	n := newYieldingNode(2)
	oldest, newest, queued := n.addRequest(&n.low, 1), n.addRequest(&n.low, 1), n.addRequest(&n.low, 1)
	require.Equal(t, []int{2, 0}, []int{n.countAvailableSlots(false), n.countAvailableSlots(true)})
	urgent := n.addRequest(&n.normal, 1)
	require.Equal(t, []bool{true, false, true}, []bool{isGranted(urgent), oldest.yield.isYielded, newest.yield.isYielded})

	n.advanceClock(time.Minute)
	n.setFrozen(&n.low, true)
	n.advanceClock(time.Hour)
	n.setFrozen(&n.low, false)
	n.releaseSlots(urgent)
	n.advanceClock(time.Hour)
	require.Equal(t, []bool{false, false, false}, []bool{isGranted(queued), oldest.yield.hasYielded, newest.yield.isYielded})
	require.Equal(t, time.Minute, newest.yield.getDuration(n.now), "the time of a stop is not on the build clock")
}

func TestRepeatedCommandKeepsItsSlot(t *testing.T) {
	n := newYieldingNode(1)
	repeated := n.requestSlots(&n.low, 1, 0, &yieldState{keepsSlots: true})
	urgent := n.addRequest(&n.normal, 1)
	require.False(t, isGranted(urgent))
	require.Zero(t, n.countAvailableSlots(false))
	n.releaseSlots(repeated)
	require.True(t, isGranted(urgent))
}

func TestLowCommandsGetAFifthOfASlotOnASaturatedNode(t *testing.T) {
	const tick = 100 * time.Millisecond
	for _, width := range []int{1, 4} {
		n := newYieldingNode(4)
		var urgent []*slotRequest
		for range 8 {
			urgent = append(urgent, n.addRequest(&n.normal, 1))
		}
		starved, runningTickCount := n.addRequest(&n.low, width), 0
		for range 10_000 {
			if n.advanceClock(tick); isGranted(urgent[0]) {
				n.releaseSlots(urgent[0])
				urgent = append(urgent[1:], n.addRequest(&n.normal, 1))
			}
			if isGranted(starved) && !starved.yield.isYielded {
				runningTickCount++
			}
		}
		require.InDelta(t, 2000, runningTickCount, 100, "width %d", width)
	}
}

func TestMemoryShortageKillsYieldedCommandsOutsideStops(t *testing.T) {
	n := newYieldingNode(2)
	n.addRequest(&n.low, 1)
	yielded := n.addRequest(&n.low, 1)
	n.addRequest(&n.normal, 1)
	n.setFrozen(&n.low, true)
	n.yields.isMemoryShort = true
	n.advanceClock(time.Second)
	require.Empty(t, n.killed)
	n.setFrozen(&n.low, false)
	require.Equal(t, []*yieldState{yielded.yield}, n.killed)
}

func TestYieldsKeepTheirBoundsUnderRandomRequests(t *testing.T) {
	const capacity = 6
	random, n := rand.New(rand.NewPCG(1, 2)), newYieldingNode(capacity)
	accounts := []*slotAccount{&n.low, &n.normal, {user: "nightly", isLow: true}, {user: "ci"}}
	var requests []*slotRequest
	yieldCount := 0
	for range 20_000 {
		if index := random.IntN(12); index < len(requests) {
			n.releaseSlots(requests[index])
			requests = slices.Delete(requests, index, index+1)
		} else {
			requests = append(requests, n.addRequest(accounts[random.IntN(len(accounts))], 1+random.IntN(3)))
		}
		n.advanceClock(time.Duration(random.IntN(5000)) * time.Millisecond)
		lowCount := 0
		for _, request := range n.yields.granted {
			if lowCount += request.count; request.yield.isYielded {
				yieldCount++
			}
		}
		require.LessOrEqual(t, n.countActiveSlots(), capacity)
		require.LessOrEqual(t, lowCount, capacity)
		if next := n.findNextRequest(false); next != nil && !n.yields.turn.isActive {
			require.Greater(t, next.count, capacity-n.countActiveSlots()+n.countLowSlots())
		}
	}
	require.Positive(t, yieldCount)
	for _, request := range requests {
		n.releaseSlots(request)
	}
	require.Empty(t, n.accounts)
	require.Empty(t, n.yields.granted)
}
