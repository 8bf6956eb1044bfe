package shard

import (
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// RedoReader reads the steps of one Redo. It caches the searches that have found nothing, which a thread may repeat for each call.
type RedoReader struct {
	*tieredlog.Reader
	// missOffsets has, for operations that are not ordered, the last Redo.Offset at which FindRedoStep found no step.
	missOffsets map[pb.Operation]uint64
	// skippedHashes has all calls that RepeatNumber can find from numberMissOffset. It is nil before the first miss.
	skippedHashes    []uint64
	numberMissOffset uint64
}

// NewRedoReader returns a reader that is valid until a rewind or an undo replaces redo.
func NewRedoReader(redo *pb.Redo, store tieredlog.Store) *RedoReader {
	return &RedoReader{Reader: tieredlog.NewReader(redo.Steps, store), missOffsets: map[pb.Operation]uint64{}}
}
