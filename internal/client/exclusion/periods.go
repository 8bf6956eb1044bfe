package exclusion

import (
	"cmp"
	"slices"

	"allstop/internal/base/filestamp"
)

// periodList is sorted, and its periods are disjoint. Each includes both ends.
type periodList []numberPair

// findIndex returns the index of the first period that does not end before timeNs.
func (l periodList) findIndex(timeNs int64) int {
	index, _ := slices.BinarySearchFunc(l, timeNs, func(period numberPair, timeNs int64) int { return cmp.Compare(period[1], timeNs) })
	return index
}

func (l periodList) addPeriod(period numberPair) periodList {
	index := l.findIndex(period[0])
	for ; index < len(l) && l[index][0] <= period[1]; l = slices.Delete(l, index, index+1) {
		period = numberPair{min(period[0], l[index][0]), max(period[1], l[index][1])}
	}
	return slices.Insert(l, index, period)
}

func (l periodList) containsPeriod(period numberPair) bool {
	index := l.findIndex(period[1])
	return index < len(l) && l[index][0] <= period[0]
}

// containsChange reports whether the file with stamp may have changed in one of the periods.
func (l periodList) containsChange(stamp filestamp.Stamp) bool {
	index := l.findIndex(stamp.ChangedNs)
	return index < len(l) && l[index][0] <= getLatestChangeNs(stamp)
}

// getLatestChangeNs returns the latest time that the file system rounds down to the change time of stamp.
func getLatestChangeNs(stamp filestamp.Stamp) int64 {
	if stamp.IsUnique() {
		return stamp.ChangedNs
	}
	return stamp.ChangedNs + int64(filestamp.CoarseResolution)
}
