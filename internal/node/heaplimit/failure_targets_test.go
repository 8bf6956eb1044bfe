package heaplimit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailureTargetsComeFromTheLargestBuild(t *testing.T) {
	const mib, limit, capacity = 1 << 20, 300, 400
	type failure struct {
		isThread bool
		size     int
	}
	type threadCharge struct {
		size, allocatedSize int
		hasFailed           bool
	}
	actual := map[*BuildCharge][]failure{}
	newCharge := func(stateSize int, threads ...threadCharge) *BuildCharge {
		charge := &BuildCharge{Size: stateSize * mib}
		charge.Fail = func(size, _ int) { actual[charge] = append(actual[charge], failure{false, size / mib}) }
		for _, held := range threads {
			thread := ThreadCharge{Size: held.size * mib, AllocatedSize: held.allocatedSize * mib}
			if !held.hasFailed {
				thread.Fail = func(size, _ int) { actual[charge] = append(actual[charge], failure{true, size / mib}) }
			}
			charge.AddThread(thread)
		}
		return charge
	}
	for name, test := range map[string]struct {
		usedSize   int
		largeBuild *BuildCharge
		expected   []failure
	}{
		"one large thread":                   {320, newCharge(1, threadCharge{size: 5}, threadCharge{size: 280}), []failure{{true, 280}}},
		"as many threads as needed":          {320, newCharge(170, slices.Repeat([]threadCharge{{size: 40}}, 6)...), []failure{{true, 40}, {true, 40}}},
		"mailboxes or many small threads":    {320, newCharge(280, threadCharge{size: 8}), []failure{{false, 288}}},
		"a thread stopped at its failure":    {320, newCharge(0, threadCharge{size: 280, hasFailed: true}), nil},
		"the same when the agent is full":    {420, newCharge(0, threadCharge{size: 280, hasFailed: true}), []failure{{false, 280}}},
		"memory of the agent itself":         {320, newCharge(1), nil},
		"values that no heap scan can reach": {420, newCharge(0, threadCharge{allocatedSize: 200}), []failure{{true, 200}}},
	} {
		neighbor := newCharge(0, threadCharge{size: 10})
		for _, chosen := range selectFailureTargets([]*BuildCharge{neighbor, test.largeBuild}, test.usedSize*mib, limit*mib, capacity*mib) {
			chosen.fail(chosen.size, limit*mib)
		}
		require.Empty(t, actual[neighbor], name)
		require.Equal(t, test.expected, actual[test.largeBuild], name)
	}
}

func TestPartlyMeasuredBuildSparesALargerNeighbor(t *testing.T) {
	const mib = 1 << 20
	neighbor, largeBuild := &BuildCharge{}, &BuildCharge{}
	neighbor.AddThread(ThreadCharge{Size: 28 * mib, AllocatedSize: 10 * mib})
	largeBuild.AddThread(ThreadCharge{Size: 26 * mib, AllocatedSize: 120 * mib})
	require.Empty(t, selectFailureTargets([]*BuildCharge{neighbor, largeBuild}, 157*mib, 144*mib, 192*mib))
}

func TestManySmallFloodsSpareALargerNeighbor(t *testing.T) {
	const mib = 1 << 20
	failedCount := 0
	charges := []*BuildCharge{{Size: 60 * mib, Fail: func(int, int) { t.Error("the neighbor was selected") }}}
	for range 30 {
		charges = append(charges, &BuildCharge{Size: 8 * mib, PendingSize: 7 * mib, Fail: func(int, int) { failedCount++ }})
	}
	for _, chosen := range selectFailureTargets(charges, 328*mib, 320*mib, 400*mib) {
		chosen.fail(chosen.size, 320*mib)
	}
	require.Equal(t, 6, failedCount)
}
