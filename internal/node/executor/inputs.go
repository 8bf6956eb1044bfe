package executor

import "allstop/internal/pb"

// ListInputArtifacts returns the artifacts that the command of request is known to read, as far as request itself names them.
func ListInputArtifacts(request *pb.CommandRequest) (inputs []*pb.ArtifactRef) {
	for _, input := range request.Inputs {
		inputs = append(inputs, input.Artifact)
	}
	return inputs
}
