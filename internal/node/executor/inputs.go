package executor

import (
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// ListInputArtifacts returns the artifacts that request names as inputs, directly or in the hints of its view.
func ListInputArtifacts(request *pb.CommandRequest) (inputs []*pb.ArtifactRef) {
	for _, input := range request.Inputs {
		inputs = append(inputs, input.Artifact)
	}
	hints := &pb.FileHints{}
	if encoded := request.View.GetHints(); len(encoded) > 0 && userfilecache.DecodeMessage(encoded, hints) == nil {
		for _, fact := range hints.Facts {
			if fact.Artifact != nil {
				inputs = append(inputs, fact.Artifact)
			}
		}
	}
	return inputs
}
