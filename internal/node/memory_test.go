package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVictimsComeFromTheBuildThatHoldsMost(t *testing.T) {
	const mib, limit, capacity = 1 << 20, 300, 400
	newCharge := func(stateSize int, threads ...threadCharge) *buildCharge {
		charge := &buildCharge{size: stateSize * mib}
		for _, held := range threads {
			charge.size += held.size * mib
			charge.threads = append(charge.threads, threadCharge{&thread{}, held.size * mib, held.allocatedSize * mib, held.hasFailed})
		}
		return charge
	}
	type failure struct {
		isThread bool
		size     int
	}
	for name, test := range map[string]struct {
		usedSize int
		hog      *buildCharge
		expected []failure
	}{
		"one large thread":                {320, newCharge(1, threadCharge{size: 5}, threadCharge{size: 280}), []failure{{true, 280}}},
		"as many threads as needed":       {320, newCharge(170, slices.Repeat([]threadCharge{{size: 40}}, 6)...), []failure{{true, 40}, {true, 40}}},
		"mailboxes or many small threads": {320, newCharge(280, threadCharge{size: 8}), []failure{{false, 288}}},
		"a thread stopped at its failure": {320, newCharge(0, threadCharge{size: 280, hasFailed: true}), nil},
		"the same when the agent is full": {420, newCharge(0, threadCharge{size: 280, hasFailed: true}), []failure{{false, 280}}},
		"memory of the agent itself":      {320, newCharge(1), nil},
		"values that no census can reach": {420, newCharge(0, threadCharge{allocatedSize: 200}), []failure{{true, 200}}},
	} {
		var actual []failure
		for _, chosen := range selectVictims([]*buildCharge{newCharge(0, threadCharge{size: 10}), test.hog}, test.usedSize*mib, limit*mib, capacity*mib) {
			require.Same(t, test.hog, chosen.buildCharge, name)
			actual = append(actual, failure{chosen.thread != nil, chosen.size / mib})
		}
		require.Equal(t, test.expected, actual, name)
	}
}
