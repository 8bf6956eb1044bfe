package artifact

import (
	"context"
	"fmt"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// CheckWorkspace verifies that manifest and every file that it lists were uploaded for build.
// Without this check, a forged manifest would give a build any artifact whose digest its owner
// knows. The error is a gRPC status error.
func (r *Remote) CheckWorkspace(ctx context.Context, build ids.Build, manifest *pb.ArtifactRef) error {
	if err := r.checkPinned(ctx, build, manifest); err != nil {
		return convertToStatus(err)
	}
	encoded, err := r.ReadArtifact(ctx, build, manifest)
	if err != nil {
		return convertToStatus(err)
	}
	files, err := filetree.ParseWorkspaceManifest(encoded)
	if err != nil {
		return convertToStatus(fmt.Errorf("%w: decode workspace manifest: %w", errInvalid, err))
	}
	refs := make([]*pb.ArtifactRef, len(files))
	for index, file := range files {
		// Nodes trust the references inside an artifact of the kind tree.
		if refs[index] = file.GetArtifact(); refs[index].GetKind() != pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED {
			return convertToStatus(fmt.Errorf("%w: workspace file %q has kind %s, expected a regular file", errInvalid, file.GetPath(), refs[index].GetKind()))
		}
	}
	return convertToStatus(r.checkPinned(ctx, build, refs...))
}

func (r *Remote) checkPinned(ctx context.Context, build ids.Build, refs ...*pb.ArtifactRef) error {
	digests, err := parseRefs(refs)
	if err != nil {
		return err
	}
	s := &search{remote: r, digests: digests, refs: refs, build: build,
		accept: func(index int, location *pb.ArtifactLocation) bool {
			return location.GetSize() == refs[index].GetSize()
		}}
	s.queryPredictedNodes(ctx)
	if err := s.queryAllNodes(ctx); err != nil {
		return err
	}
	for index, name := range digests {
		if _, found := s.holders[index]; !found {
			return fmt.Errorf("%w: %s was not uploaded for this build", errInvalid, name)
		}
	}
	return nil
}
