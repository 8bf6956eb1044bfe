package artifact

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A backed-up artifact has unsynced copies in two failure domains while its build runs. Each holder restores the
// other copy when the pool changes, and its own when that is found corrupt.
// A holder that restarts forgets that duty, but the other one then asks it again.

// repetitionTimeout is how long a node waits for the repetition of a refused write before it takes backups again.
const repetitionTimeout = 5 * time.Second

// backupTable lists the backed-up artifacts that this node holds. Its zero value is ready for concurrent use.
type backupTable struct {
	// batcher is separate from that of syncs, so that a backup waits for no fsync.
	batcher syncBatcher
	// fingerprints has the poolView.fingerprint at which each artifact last had both copies.
	fingerprints sync.Map // syncKey -> uint64
	// movingCopy is the copy that backupMover is about to delete, or nil. The node confirms no backup of it.
	movingCopy atomic.Pointer[contentID]
	// refusalTime is nil unless the disk had no space for the last PutContent. The space that backupMover frees is for its repetition.
	refusalTime atomic.Pointer[time.Time]
}

// recordWrite takes the result of a write of this node's own content.
func (t *backupTable) recordWrite(err error) {
	if errors.Is(err, syscall.ENOSPC) {
		t.refusalTime.Store(new(time.Now()))
	} else {
		t.refusalTime.Store(nil)
	}
}

// BackUpArtifact returns once ref survives the failure of one node, one zone or all spot nodes, until build ends. Unlike
// SyncArtifact, it makes two copies and no fsync. If no suitable node has space beyond its reserve, any second node will do.
// If the copy fits on none, the error is ErrDisksRefused.
func (s *Service) BackUpArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	replica := newReplica(getHint(ref).newRef(id), build)
	if replica.IsBackup = true; s.offerLocalCopy(id, replica) {
		err = s.backups.batcher.syncReplica(ctx, replica, s.remote.syncReplicas)
	} else {
		// The search for a copy may take long, and must delay no other backup.
		err = s.remote.syncReplicas(ctx, replica)
	}
	if errors.Is(err, ErrDisksRefused) {
		return s.remote.syncReplicas(ctx, newLastResort(replica))
	}
	return err
}

// newLastResort copies replica, because a request with it may still be in progress.
func newLastResort(replica *pb.ArtifactReplica) *pb.ArtifactReplica {
	return &pb.ArtifactReplica{Artifact: replica.Artifact, BuildSet: replica.BuildSet, Content: replica.Content, IsBackup: true, IsLastResort: true}
}

// acceptBackup makes this node a holder of replica, which names one build. The pin is that of a producer, so the copy is not evicted.
func (s *Service) acceptBackup(ctx context.Context, pins replicaPins, replica *pb.ArtifactReplica) error {
	pin, fingerprint := pinKey{pins.builds.getNewestBuild(), pins.group}, s.remote.getView().fingerprint
	purpose := pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR
	if replica.GetIsLastResort() {
		purpose = pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR
	}
	var modifiedTime time.Time
	s.store.visitObject(pins.id.digest, func(o *object) {
		if o.copy != nil {
			modifiedTime = o.copy.modifiedTime
		}
	})
	if !s.store.isUnchanged(pins.id, modifiedTime) {
		if refusalTime := s.backups.refusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < repetitionTimeout {
			return errNoSpace
		}
		err := s.admitCopy(pins.id, purpose, func() error {
			return s.ensureCopy(ctx, pins.id, pin.build, replica, pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED)
		})
		if err != nil {
			return err
		}
	}
	if moving := s.backups.movingCopy.Load(); moving != nil && *moving == pins.id {
		return errNoSpace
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
