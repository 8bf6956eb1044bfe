package artifact

import (
	"context"
	"errors"
	"fmt"

	"allstop/internal/pb"
)

// CheckPinned returns ErrLost unless build pins each of refs, here or at the node that the reference names. It moves
// no content. It is for references from a client, because knowing a digest must give no access.
func (s *Service) CheckPinned(ctx context.Context, build uint64, refs ...*pb.ArtifactRef) error {
	err := s.remote.checkPinned(ctx, build, refs...)
	if errors.Is(err, errInvalid) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return err
}

// FetchPinned is CheckPinned, and also gives this node a copy of each of refs.
func (s *Service) FetchPinned(ctx context.Context, build uint64, refs ...*pb.ArtifactRef) error {
	err := s.CheckPinned(ctx, build, refs...)
	for index := 0; index < len(refs) && err == nil; index++ {
		err = s.PrefetchArtifact(ctx, build, refs[index])
	}
	return err
}
