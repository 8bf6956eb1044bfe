package shard

import (
	"bytes"
	"slices"

	"allstop/internal/ids"
	"allstop/internal/pb"
	"allstop/internal/tieredlog"
)

// FindRecipe refers to the pb.Request that produced digest. It returns nil if there is none or the artifact was synced.
func (s *Shard) FindRecipe(digest []byte) *pb.LogEntryRef {
	if offset, found := s.state.recipeOffsets[string(digest)]; found {
		return tieredlog.NewEntryRef(s.state.recipes, offset)
	}
	return nil
}

// ListRecipeDigests returns the digests of those artifacts that have a recipe.
func (s *Shard) ListRecipeDigests(artifacts []*pb.ArtifactRef) (digests [][]byte) {
	for _, artifact := range artifacts {
		if _, found := s.state.recipeOffsets[string(artifact.Digest)]; found {
			digests = append(digests, artifact.Digest)
		}
	}
	return digests
}

// addRecipe keeps the first recipe of each artifact. A later one, such as a copy, may need that artifact as an input.
func (s *state) addRecipe(artifacts []*pb.ArtifactRef, request *pb.Request) {
	offset, isNeeded := tieredlog.GetSize(s.recipes), false
	for _, artifact := range artifacts {
		isCircular := slices.ContainsFunc(request.GetCommand().GetInputs(), func(input *pb.CommandFile) bool {
			producer := input.Artifact.Producer
			return producer != nil && ids.Shard(producer.Shard) == s.id && bytes.Equal(input.Artifact.Digest, artifact.Digest)
		})
		if _, found := s.recipeOffsets[string(artifact.Digest)]; !found && !isCircular {
			s.recipeOffsets[string(artifact.Digest)], isNeeded = offset, true
		}
	}
	if isNeeded {
		s.appendEntry(s.recipes, request)
	}
}

// deleteRecipes forgets how to produce artifacts that have been synced.
func (s *state) deleteRecipes(digests ...[]byte) {
	for _, digest := range digests {
		delete(s.recipeOffsets, string(digest))
	}
	if len(digests) > 0 && len(s.recipeOffsets) == 0 {
		s.countLog(s.recipes, -1)
		s.recipes = &pb.TieredLog{}
	}
}
