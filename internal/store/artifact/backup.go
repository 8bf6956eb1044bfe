package artifact

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A backed-up artifact has unsynced copies in two failure domains while its build runs. Each holder restores the
// other copy when the pool changes, and its own when that is found corrupt.
// A holder that restarts forgets that duty, but the other one then asks it again.

// backupTable lists the backed-up artifacts that this node holds. Its zero value is ready for concurrent use.
type backupTable struct {
	// batcher is separate from that of syncs, so that a backup waits for no fsync.
	batcher syncBatcher
	// fingerprints has the poolView.fingerprint at which each artifact last had both copies.
	fingerprints sync.Map // syncKey -> uint64
}

// BackUpArtifact returns once ref survives the failure of any one failure domain, until build ends. Unlike SyncArtifact,
// it makes two copies and no fsync. It fails if no second failure domain has free space beyond its reserve.
func (s *Service) BackUpArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	replica := newReplica(getHint(ref).newRef(id), build)
	if replica.IsBackup = true; s.offerLocalCopy(id, replica) {
		return s.backups.batcher.syncReplica(ctx, replica, s.remote.syncReplicas)
	}
	// The search for a copy may take long, and must delay no other backup.
	return s.remote.syncReplicas(ctx, replica)
}

// acceptBackup makes this node a holder of replica, which names one build. The pin is that of a producer, so the copy is not evicted.
func (s *Service) acceptBackup(ctx context.Context, pins replicaPins, replica *pb.ArtifactReplica) error {
	pin, fingerprint := pinKey{pins.builds.getNewestBuild(), pins.group}, s.remote.getView().fingerprint
	var modifiedTime time.Time
	s.store.visitObject(pins.id.digest, func(o *object) {
		if o.copy != nil {
			modifiedTime = o.copy.modifiedTime
		}
	})
	if !s.store.isUnchanged(pins.id, modifiedTime) {
		err := s.admitCopy(pins.id, pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR, func() error {
			return s.ensureCopy(ctx, pins.id, pin.build, replica, pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED)
		})
		if err != nil {
			return err
		}
	}
	s.backups.fingerprints.LoadOrStore(syncKey{pin, pins.id}, fingerprint)
	return s.store.pinCopy(pins.id, pin, pinProduced)
}

// repairBackups runs one round. An artifact that it cannot back up is left for the next.
func (s *Service) repairBackups(ctx context.Context) {
	fingerprint := s.remote.getView().fingerprint
	var group errgroup.Group
	group.SetLimit(repairBatchSize)
	for entry, confirmedFingerprint := range s.backups.fingerprints.Range {
		key := entry.(syncKey)
		if s.pool.HasBuildEnded(key.pin.build) {
			s.backups.fingerprints.Delete(key)
		} else if confirmedFingerprint != fingerprint || s.store.findCopy(key.id) == nil {
			group.Go(func() error {
				err := s.BackUpArtifact(ctx, key.pin.build, locationHint{s.name, key.pin.group}.newRef(key.id))
				if err == nil {
					s.backups.fingerprints.Store(key, fingerprint)
				} else if errors.Is(err, ErrLost) {
					s.backups.fingerprints.Delete(key)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No function of the group returns an error.
}
