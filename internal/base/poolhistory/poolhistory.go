// Package poolhistory decides whether two members' states come from one pool and one sequence of commands.
//
// Every controller process commits a marker with a random id before its first other command. The first marker
// identifies the pool. Controllers that were restored from a backup continue with markers that the lost
// history does not have, so two states have diverged if one has passed a marker of the other without having it.
//
// A restore that an operator has declared begins a generation, and nodes give up what an earlier one has lost.
// Any other divergence is refused. A restart of all controllers looks like a rollback of all disks, so its
// marker skips the build ids up to the Unix time in milliseconds, and a lost build never shares its id with a later one.
package poolhistory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// maxMarkerCount bounds a history. A divergence before the oldest marker that both histories retain is not detected.
const maxMarkerCount = 1024

// ErrOtherPool means that two states belong to different pools.
var ErrOtherPool = errors.New("they belong to different pools")

// DivergenceError means that two states belong to one pool, and that each has commands which the other lacks.
type DivergenceError struct {
	// LastCommonBuild is the highest build id that means the same build in both.
	LastCommonBuild ids.Build
}

func (e *DivergenceError) Error() string {
	return fmt.Sprintf("their histories differ after build b-%d, as they do after a restore from a backup", e.LastCommonBuild)
}

// AppendMarker returns the markers of history followed by marker, whose position it sets. It does not modify history.
func AppendMarker(history *pb.PoolHistory, marker *pb.HistoryMarker) []*pb.HistoryMarker {
	marker.LastBuild = history.LastBuild
	// Members that began from snapshots of format 1 agree on history.Index only after the first marker.
	if len(history.Markers) > 0 {
		marker.FirstIndex = history.Index + 1
		marker.Number = history.Markers[len(history.Markers)-1].Number + 1
	}
	markers := append(slices.Clone(history.Markers), marker)
	if len(markers) > maxMarkerCount {
		index := 1
		if markers[index].IsRestore && markers[index].LastSkippedId == getGeneration(markers) {
			index++
		}
		return slices.Delete(markers, index, index+1)
	}
	return markers
}

// CheckCompatible returns nil if one history is a prefix of the other, or either has no markers.
// Otherwise it returns ErrOtherPool or a *DivergenceError.
func CheckCompatible(first, second *pb.PoolHistory) error {
	if len(first.GetMarkers()) == 0 || len(second.GetMarkers()) == 0 {
		return nil
	}
	if first.Markers[0].Id != second.Markers[0].Id {
		return fmt.Errorf("%w, %016x and %016x", ErrOtherPool, first.Markers[0].Id, second.Markers[0].Id)
	}
	if missing := slices.Concat(listMissingMarkers(first, second), listMissingMarkers(second, first)); len(missing) > 0 {
		earliest := slices.MinFunc(missing, func(a, b *pb.HistoryMarker) int { return cmp.Compare(a.LastBuild, b.LastBuild) })
		return &DivergenceError{LastCommonBuild: earliest.LastBuild}
	}
	return nil
}

// listMissingMarkers returns the markers of other that history would have, if it were a prefix or an extension of other.
func listMissingMarkers(history, other *pb.PoolHistory) (missing []*pb.HistoryMarker) {
	for _, marker := range other.Markers {
		index, found := slices.BinarySearchFunc(history.Markers, marker.Number, func(own *pb.HistoryMarker, number uint64) int {
			return cmp.Compare(own.Number, number)
		})
		if found && history.Markers[index].Id != marker.Id || index == len(history.Markers) && history.Index >= marker.FirstIndex {
			missing = append(missing, marker)
		}
	}
	return missing
}

// HasSameMarkers reports whether two lists of markers are equal. The random id of the last one stands for all.
func HasSameMarkers(first, second []*pb.HistoryMarker) bool {
	return len(first) == len(second) && (len(first) == 0 || first[len(first)-1].Id == second[len(second)-1].Id)
}

// GetLastMarkerID returns 0 if markers is empty.
func GetLastMarkerID(markers []*pb.HistoryMarker) uint64 {
	if len(markers) == 0 {
		return 0
	}
	return markers[len(markers)-1].Id
}

// GetPoolID returns 0 if history has no markers.
func GetPoolID(history *pb.PoolHistory) uint64 {
	if len(history.GetMarkers()) == 0 {
		return 0
	}
	return history.Markers[0].Id
}

// getGeneration returns the time of the latest declared restore, or 0. A count would repeat after two restores of one backup.
func getGeneration(markers []*pb.HistoryMarker) (generation uint64) {
	for _, marker := range markers {
		if marker.IsRestore {
			generation = max(generation, marker.LastSkippedId)
		}
	}
	return generation
}
