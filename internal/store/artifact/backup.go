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

// A backed-up artifact has a sufficient set of unsynced copies while its build runs. Each holder restores the
// others when the pool changes or it has restarted, and its own when that is found corrupt.

// repetitionTimeout is how long a node waits for the repetition of a refused write before it takes backups again.
const repetitionTimeout = 5 * time.Second

// backupState is what a holder knows about the other copies of one artifact. The zero value has them checked in the next round.
type backupState struct {
	// fingerprint is the poolView.fingerprint at which they were last confirmed.
	fingerprint uint64
	// retryTime is zero if they were sufficient. Otherwise they were the last resort, and the holder then looks for room again.
	retryTime time.Time
}

func newBackupState(fingerprint uint64, isLastResort bool) backupState {
	if isLastResort {
		return backupState{fingerprint, time.Now().Add(exclusionDuration)}
	}
	return backupState{fingerprint: fingerprint}
}

// backupTable lists the backed-up artifacts that this node holds. Its zero value is ready for concurrent use.
type backupTable struct {
	// batcher is separate from that of syncs, so that a backup waits for no fsync.
	batcher syncBatcher
	states  sync.Map // syncKey -> backupState
	// moveMutex lets one copy move at a time.
	moveMutex sync.Mutex
	// movingCopy is the copy that backupMover is about to delete, or nil. The node confirms no backup of it.
	movingCopy atomic.Pointer[contentID]
	// refusalTime is nil unless the disk had no space for the last PutContent. The space that backupMover frees is for its repetition.
	refusalTime atomic.Pointer[time.Time]
}

// recordWrite takes the result of a write of this node's own content.
func (t *backupTable) recordWrite(err error) {
	if errors.Is(err, syscall.ENOSPC) && !errors.Is(err, errBuildLimit) {
		t.refusalTime.Store(new(time.Now()))
	} else {
		t.refusalTime.Store(nil)
	}
}

// BackUpArtifact returns once ref survives every failure that the pool tolerates, until build ends. Unlike SyncArtifact,
// it makes no fsync. While the suitable nodes have no space beyond their reserves, any two nodes will do.
// If a second copy fits on none, the error is ErrDisksRefused.
func (s *Service) BackUpArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	_, err := s.backUpArtifact(ctx, build, ref)
	return err
}

func (s *Service) backUpArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) (isLastResort bool, err error) {
	id, err := parseRef(ref)
	if err != nil {
		return false, err
	}
	replica := newReplica(getHint(ref).newRef(id), build)
	if replica.IsBackup = true; s.offerLocalCopy(id, replica) {
		err = s.backups.batcher.syncReplica(ctx, replica, s.remote.syncReplicas)
	} else {
		// The search for a copy may take long, and must delay no other backup.
		err = s.remote.syncReplicas(ctx, replica)
	}
	if errors.Is(err, ErrDisksRefused) {
		return true, s.remote.syncReplicas(ctx, newLastResort(replica))
	}
	return false, err
}

// newLastResort copies replica, because a request with it may still be in progress.
func newLastResort(replica *pb.ArtifactReplica) *pb.ArtifactReplica {
	return &pb.ArtifactReplica{
		Artifact: replica.Artifact, BuildSet: replica.BuildSet, Content: replica.Content, IsHandover: replica.IsHandover, IsBackup: true, IsLastResort: true,
	}
}

// newBackupHandover returns the request of a holder that gives up its copy.
func (s *Service) newBackupHandover(key syncKey) *pb.ArtifactReplica {
	replica := newReplica(locationHint{s.name, key.pin.group}.newRef(key.id), key.pin.build)
	replica.IsBackup, replica.IsHandover = true, true
	return replica
}

// acceptBackup makes this node a holder of replica, which names one build. The pin is that of a producer, so the copy is not evicted.
func (s *Service) acceptBackup(ctx context.Context, pins replicaPins, replica *pb.ArtifactReplica, purpose pb.PersistPurpose) error {
	pin, state := pinKey{pins.builds.getNewestBuild(), pins.group}, newBackupState(s.remote.getView().fingerprint, replica.GetIsLastResort())
	if replica.GetIsLastResort() {
		purpose = pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR
	} else if purpose == pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED {
		purpose = pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR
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
		if errors.Is(err, errNoSpace) && replica.GetIsLastResort() && !replica.GetIsHandover() {
			// The third copies of other outputs make room for the second of this one.
			s.store.refusedSize.Store(pins.id.size)
		}
		if err != nil {
			return err
		}
	}
	if moving := s.backups.movingCopy.Load(); moving != nil && *moving == pins.id {
		return errNoSpace
	}
	if replica.GetIsHandover() && !replica.GetIsLastResort() {
		state = backupState{}
	}
	key := syncKey{pin, pins.id}
	previous, isKnown := s.backups.states.LoadOrStore(key, state)
	if !isKnown {
		if err := s.store.getPinLog(pin.build).appendRecords(pinRecord{pins.id, pin.group, backupMarker}); err != nil {
			s.backups.states.Delete(key)
			return err
		}
	} else if replica.GetIsLastResort() {
		s.backups.states.Store(key, backupState{previous.(backupState).fingerprint, state.retryTime})
	}
	return s.store.pinCopy(pins.id, pin, pinProduced)
}

// repairBackups runs one round. An artifact that it cannot back up is left for the next.
func (s *Service) repairBackups(ctx context.Context) {
	if s.repairer.isSuspended.Load() {
		return
	}
	fingerprint := s.remote.getView().fingerprint
	var group errgroup.Group
	group.SetLimit(repairBatchSize)
	for entry, value := range s.backups.states.Range {
		key, state := entry.(syncKey), value.(backupState)
		if s.pool.HasBuildEnded(key.pin.build) {
			s.backups.states.Delete(key)
		} else if state.fingerprint != fingerprint || !state.retryTime.IsZero() && time.Now().After(state.retryTime) || s.store.findCopy(key.id) == nil {
			group.Go(func() error {
				isLastResort, err := s.backUpArtifact(ctx, key.pin.build, locationHint{s.name, key.pin.group}.newRef(key.id))
				if err == nil {
					s.backups.states.Store(key, newBackupState(fingerprint, isLastResort))
				} else if errors.Is(err, ErrLost) {
					s.backups.states.Delete(key)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No function of the group returns an error.
}

// haveBackupsSufficientHolders reports whether each backup of a running build has been confirmed in view, and not as a last resort.
func (s *Service) haveBackupsSufficientHolders(view *poolView) bool {
	for entry, state := range s.backups.states.Range {
		if key := entry.(syncKey); state != newBackupState(view.fingerprint, false) && !s.pool.HasBuildEnded(key.pin.build) && s.store.findCopy(key.id) != nil {
			return false
		}
	}
	return true
}
