package poolhistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// extendHistory returns history after a marker with id, unless that is 0, and buildCount commands that each allocate a build id.
func extendHistory(history *pb.PoolHistory, id uint64, buildCount int) *pb.PoolHistory {
	next := &pb.PoolHistory{Markers: history.Markers, Index: history.Index, LastBuild: history.LastBuild}
	if id != 0 {
		next.Markers = AppendMarker(history, &pb.HistoryMarker{Id: id})
		next.Index += 2 // A leader's empty entry precedes the marker.
	}
	for range buildCount {
		next.Index++
		next.LastBuild++
	}
	return next
}

func TestCheckCompatible(t *testing.T) {
	backup := extendHistory(&pb.PoolHistory{}, 1, 3)
	lost, restored := extendHistory(backup, 0, 1), extendHistory(backup, 2, 5)
	long := restored
	for id := range uint64(2 * maxMarkerCount) {
		long = extendHistory(long, 100+id, 1)
	}
	require.Len(t, long.Markers, maxMarkerCount)
	for name, test := range map[string]struct {
		other    *pb.PoolHistory
		expected error
	}{
		"empty":               {nil, nil},
		"prefix":              {backup, nil},
		"extension":           {extendHistory(restored, 3, 1), nil},
		"truncated extension": {long, nil},
		"lost command":        {lost, &DivergenceError{LastCommonBuild: 3}},
		"lost marker":         {extendHistory(backup, 3, 0), &DivergenceError{LastCommonBuild: 3}},
		"later lost marker":   {extendHistory(lost, 3, 9), &DivergenceError{LastCommonBuild: 3}},
	} {
		require.Equal(t, test.expected, CheckCompatible(restored, test.other), name)
		require.Equal(t, test.expected, CheckCompatible(test.other, restored), name)
	}
	require.ErrorIs(t, CheckCompatible(long, extendHistory(&pb.PoolHistory{}, 9, 3)), ErrOtherPool)
}
