package debugger

import (
	"regexp"

	"allstop/internal/base/pb"
)

// propagatedFailurePattern matches the error with which join_thread passes on the failure of another thread.
var propagatedFailurePattern = regexp.MustCompile(`^join_thread: (\.{3} )?thread \d+ .* failed( in attempt \d+)?: `)

// IsPropagatedFailure reports whether the thread of hit failed only because it joined a failed thread. hit may be nil.
func IsPropagatedFailure(hit *pb.Hit) bool {
	return hit.GetReason() == pb.HitReason_HIT_REASON_FAILURE && propagatedFailurePattern.MatchString(hit.Text)
}

// ListRootFailures returns the hits of the threads that failed for a reason of their own.
func (s *Stop) ListRootFailures() []*pb.Hit {
	var hits []*pb.Hit
	for _, hit := range s.snapshot.Hits {
		if hit.Reason == pb.HitReason_HIT_REASON_FAILURE && !IsPropagatedFailure(hit) {
			hits = append(hits, hit)
		}
	}
	return hits
}

// HasOnlyPropagatedFailures reports whether propagated failures are the only reason for the stop,
// and no pause or step depends on it.
func (s *Stop) HasOnlyPropagatedFailures() bool {
	for _, hit := range s.snapshot.Hits {
		if !IsPropagatedFailure(hit) || hit.StepId != 0 {
			return false
		}
	}
	return len(s.snapshot.Hits) > 0 && s.snapshot.PausedBy == "" && !s.snapshot.StepCancelled
}
