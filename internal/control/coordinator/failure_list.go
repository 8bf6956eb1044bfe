package coordinator

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

const (
	// earlyFailureSize is the size of a build's first failures, which all stay whole.
	earlyFailureSize = 4 << 20
	// uncollectedFailureSize is the size of the later ones that stay whole until a join collects them.
	uncollectedFailureSize = 16 << 20
)

// failureList holds the failures of a build's threads. Past its sizes it abbreviates them, so that a build cannot fill its controller.
type failureList struct {
	// results is in order of arrival.
	results           []*pb.ThreadResult
	failed, collected map[ids.Thread]bool
	// uncollectedIndexes has the index in results of each failure that counts towards uncollectedSize.
	uncollectedIndexes         map[ids.Thread]int
	earlySize, uncollectedSize int
}

func newFailureList() failureList {
	return failureList{failed: map[ids.Thread]bool{}, collected: map[ids.Thread]bool{}, uncollectedIndexes: map[ids.Thread]int{}}
}

func (l *failureList) addFailure(result *pb.ThreadResult) {
	thread := ids.Thread(result.Thread)
	switch {
	case l.failed[thread]:
		return
	case l.earlySize < earlyFailureSize:
		l.earlySize += len(result.Error)
	case !l.collected[thread] && l.uncollectedSize < uncollectedFailureSize:
		l.uncollectedIndexes[thread] = len(l.results)
		l.uncollectedSize += len(result.Error)
	default:
		result = shard.AbbreviateFailure(result)
	}
	l.failed[thread] = true
	l.results = append(l.results, result)
}

// markCollected may precede addFailure.
func (l *failureList) markCollected(thread ids.Thread) {
	l.collected[thread] = true
	if index, found := l.uncollectedIndexes[thread]; found {
		delete(l.uncollectedIndexes, thread)
		l.uncollectedSize -= len(l.results[index].Error)
		l.results[index] = shard.AbbreviateFailure(l.results[index])
	}
}

func (l *failureList) listUncollectedFailures() []*pb.ThreadResult {
	return slices.DeleteFunc(slices.Clone(l.results), func(result *pb.ThreadResult) bool { return l.collected[ids.Thread(result.Thread)] })
}
