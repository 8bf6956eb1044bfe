package debugger

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A coordinator announces a stop before Raft holds its record. If it fails in between, its successor
// publishes the stop again under a new epoch. Only a client has seen both, so it is the client that compares them.

// stopRelation is the relation of a later snapshot to a Stop.
type stopRelation int

const (
	// relationUnknown means that neither of the following can be proved.
	relationUnknown stopRelation = iota
	// relationSame means the same epoch, or that no thread has run and no hit or pause is new.
	relationSame
	// relationResumed means that the stop has ended, and threads have run.
	relationResumed
)

func (s *Stop) classifySnapshot(later *pb.Snapshot) stopRelation {
	earlier := s.snapshot
	if later.Epoch == earlier.Epoch {
		return relationSame
	}
	earlierDigest, laterDigest := earlier.RunDigest, later.RunDigest
	if !earlier.Complete || !later.Complete {
		// A stop that lacks only a sleeping client claims nothing about that, and the refresh that admits it is a new revision.
		earlierDigest, laterDigest = earlier.NodeRunDigest, later.NodeRunDigest
	}
	if len(earlierDigest) == 0 || len(laterDigest) == 0 {
		return relationUnknown
	}
	hasSameDigest, sharedHitCount := bytes.Equal(earlierDigest, laterDigest), countSharedHits(earlier, later)
	// A successor omits the hit of a step that it has no record of, so later may have fewer hits.
	isNewPause := len(later.Hits) == 0 && later.PausedBy != ""
	switch {
	case hasSameDigest && sharedHitCount == len(later.Hits) && !isNewPause:
		return relationSame
	case !hasSameDigest && sharedHitCount == 0:
		return relationResumed
	}
	return relationUnknown
}

// countSharedHits returns the number of hits of later that earlier has too.
func countSharedHits(earlier, later *pb.Snapshot) (sharedHitCount int) {
	type hitKey struct {
		thread uint32
		id     uint64
	}
	earlierHits := make(map[hitKey]bool, len(earlier.Hits))
	for _, hit := range earlier.Hits {
		earlierHits[hitKey{hit.Thread, hit.Id}] = true
	}
	for _, hit := range later.Hits {
		if earlierHits[hitKey{hit.Thread, hit.Id}] {
			sharedHitCount++
		}
	}
	return sharedHitCount
}

// revisionID names a revision in requests to the coordinator.
type revisionID struct {
	epoch    ids.Epoch
	revision uint32
}

// getRevisionID returns the numbers under which the coordinator knew this stop at its last request.
func (s *Stop) getRevisionID() revisionID {
	if renumbered := s.renumbered.Load(); renumbered != nil {
		return *renumbered
	}
	return revisionID{s.snapshot.Epoch, s.snapshot.Revision}
}

// callInEpoch passes call the numbers under which the coordinator knows this stop. If the call is
// refused because a successor has renumbered the stop, it is repeated with the new numbers.
func (s *Stop) callInEpoch(ctx context.Context, call func(revisionID) error) error {
	s = s.GetPresent()
	id := s.getRevisionID()
	for {
		err := call(id)
		if status.Code(err) != codes.FailedPrecondition {
			return err
		}
		present, fetchErr := fetchSnapshot(ctx, s.caller, s.snapshot.Build)
		if status.Code(fetchErr) == codes.FailedPrecondition {
			return resumedError{err}
		}
		if fetchErr != nil || id == (revisionID{present.Epoch, present.Revision}) {
			return err
		}
		if present.Epoch == id.epoch {
			return revisedError{err}
		}
		switch s.classifySnapshot(present) {
		case relationResumed:
			return resumedError{err}
		case relationUnknown:
			return s.newReplacedError(present)
		case relationSame:
			id = revisionID{present.Epoch, present.Revision}
			s.renumbered.Store(new(id))
		}
	}
}

// revisedError is the refusal of a request for a stop that has a newer revision, as when the thread has become unreachable.
type revisedError struct{ error }

func (e revisedError) Unwrap() error { return e.error }

func (e revisedError) GRPCStatus() *status.Status { return status.Convert(e.error) }

// resumedError is the refusal of a request for a stop after which the build has run or ended.
type resumedError struct{ error }

func (e resumedError) Unwrap() error { return e.error }

func (e resumedError) GRPCStatus() *status.Status { return status.Convert(e.error) }

// HasResumed reports whether a request failed because the build has run or ended since its stop.
// A session then gets EventRunning.
func HasResumed(err error) bool {
	_, isResumed := errors.AsType[resumedError](err)
	return isResumed
}

// replacedError is the refusal of a request for a stop whose relation to the present one is unknown.
type replacedError struct{ epoch, presentEpoch ids.Epoch }

func (s *Stop) newReplacedError(present *pb.Snapshot) error {
	return replacedError{s.snapshot.Epoch, present.Epoch}
}

func (e replacedError) Error() string {
	return fmt.Sprintf("epoch %d is not open: a resume or a coordinator failover has replaced it with epoch %d, which cannot be proved to be the same stop",
		e.epoch, e.presentEpoch)
}

func (e replacedError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}
