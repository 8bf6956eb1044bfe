package artifact

import (
	"context"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// SyncUntilBuildEnd is SyncArtifact for content that only the running build relies on. After its end, the
// copies are unsynced ones: they are not repaired, and may be evicted.
func (s *Service) SyncUntilBuildEnd(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	ref = ref.CloneVT()
	ref.ReplicaGroup = uint64(groupUntilBuildEnd)
	return s.SyncArtifact(ctx, build, ref)
}
