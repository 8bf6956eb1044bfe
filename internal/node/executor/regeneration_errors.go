package executor

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// maxReasonSize bounds the text of a failed regeneration, which quotes those of its inputs.
const maxReasonSize = 8 << 10

// irreproducibleError reports that no node can produce an artifact again.
type irreproducibleError struct{ error }

// NewRegenerationStatus converts an error of RegenerateArtifact to the final answer of a regeneration.
// Its code is codes.DataLoss if the artifact is lost, and codes.FailedPrecondition if the node was unable to try.
func NewRegenerationStatus(err error) error {
	code := codes.FailedPrecondition
	if _, isIrreproducible := errors.AsType[irreproducibleError](err); isIrreproducible || errors.Is(err, artifact.ErrLost) {
		code = codes.DataLoss
	}
	reason := err.Error()
	if len(reason) > maxReasonSize {
		reason = strings.ToValidUTF8(reason[:maxReasonSize/2]+" ... "+reason[len(reason)-maxReasonSize/2:], "")
	}
	return status.Error(code, "its regeneration failed: "+reason)
}

// regenerationError reports that ref has no copy, and that its lineage record did not produce it again.
type regenerationError struct {
	ref     *pb.ArtifactRef
	lostErr error
	// answer is the result of NewRegenerationStatus.
	answer *status.Status
}

func (e *regenerationError) Error() string {
	problem := fmt.Sprintf("artifact %x has no readable copy", e.ref.Digest)
	if e.Unwrap() != nil {
		problem = e.lostErr.Error()
	}
	return fmt.Sprintf("%s; thread %d produced it on %s, and %s", problem, e.ref.Producer.Id, e.ref.Node, e.answer.Message())
}

// Unwrap returns nil if another attempt could succeed, so that no program takes the artifact for lost.
func (e *regenerationError) Unwrap() error {
	if e.answer.Code() != codes.DataLoss {
		return nil
	}
	return e.lostErr
}
