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
type irreproducibleError struct {
	error
	// outputs are those that the repeated command, if any, has produced.
	outputs []*pb.CommandFile
}

// NewRegenerationStatus converts an error of RegenerateArtifact to the final answer of a regeneration.
// Its code is codes.DataLoss if the artifact is lost, and codes.FailedPrecondition if the node was unable to try.
func NewRegenerationStatus(err error) error {
	code, result := codes.FailedPrecondition, &pb.CommandResult{}
	if failure, isIrreproducible := errors.AsType[irreproducibleError](err); isIrreproducible || errors.Is(err, artifact.ErrLost) {
		code = codes.DataLoss
		for _, output := range failure.outputs {
			result.Outputs = append(result.Outputs, &pb.CommandFile{Artifact: &pb.ArtifactRef{Digest: output.Artifact.Digest}})
		}
	}
	reason := err.Error()
	if len(reason) > maxReasonSize {
		reason = strings.ToValidUTF8(reason[:maxReasonSize/2]+" ... "+reason[len(reason)-maxReasonSize/2:], "")
	}
	answer, err := status.New(code, "its regeneration failed: "+reason).WithDetails(result)
	if err != nil {
		return err
	}
	return answer.Err()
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

// FindLostArtifact returns the artifact whose regeneration err reports as failed, or nil. repeatedOutputs has
// the digests that its command has produced in that regeneration.
func FindLostArtifact(err error) (lost *pb.ArtifactRef, repeatedOutputs []*pb.CommandFile) {
	failure, found := errors.AsType[*regenerationError](err)
	if !found {
		return nil, nil
	}
	for _, detail := range failure.answer.Details() {
		if result, isResult := detail.(*pb.CommandResult); isResult {
			repeatedOutputs = result.Outputs
		}
	}
	return failure.ref, repeatedOutputs
}
