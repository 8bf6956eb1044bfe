package artifact

import (
	"context"
	"errors"

	"allstop/internal/pb"
)

// PrefetchArtifact is FetchArtifact for a caller that reads the content later. It does not verify a copy that this node has.
func (s *Service) PrefetchArtifact(ctx context.Context, build uint64, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	if err := s.store.pinCopy(id, pinKey{build: build}, pinFetched); !errors.Is(err, errAbsent) {
		return err
	}
	return s.FetchArtifact(ctx, build, ref)
}
