package artifact

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// maxGiveUpRoundCount bounds how often a write that waits for space offers all backups to the other nodes.
const maxGiveUpRoundCount = 3

// backupMover gives this node's backups of other nodes' outputs to nodes with more space, so that they never keep its own threads from
// writing while the pool has room. A node that takes one keeps its reserve, and so does not pass it on, unless a write has failed here.
type backupMover struct {
	service *Service
	// nextSearchTime keeps a full pool from being searched in every round.
	nextSearchTime time.Time
}

// moveBackups runs one round. After a refused write it frees that write's size, so each repetition of the write has twice the room.
func (m *backupMover) moveBackups(ctx context.Context) {
	s := m.service
	requiredSize := s.store.refusedSize.Swap(0)
	needsSpace := func() bool {
		return requiredSize > 0 || s.hasSpace != nil && time.Now().After(m.nextSearchTime) && !s.hasSpace(0, true)
	}
	if !needsSpace() {
		return
	}
	for key := range s.iterateMovableBackups {
		if err := s.moveBackup(ctx, key, requiredSize > 0); err != nil {
			slog.Debug("cannot move the backup of an output", "digest", key.id.digest, "error", err)
			// A later one may be a third copy, which needs no room elsewhere.
			if requiredSize > 0 && errors.Is(err, ErrDisksRefused) {
				continue
			}
			break
		}
		if requiredSize -= key.id.size; !needsSpace() {
			return
		}
	}
	m.nextSearchTime = time.Now().Add(exclusionDuration)
}

// iterateMovableBackups is an iter.Seq.
func (s *Service) iterateMovableBackups(yield func(syncKey) bool) {
	for entry := range s.backups.states.Range {
		if key := entry.(syncKey); !key.pin.group.belongsTo(s.groups.nameHash) && s.changeOnlyBackup(key, func(*object) {}) && !yield(key) {
			return
		}
	}
}

// giveUpBackup moves one backup while a write waits for its space. Above all, that drops a third copy, which must fail no write.
func (s *Service) giveUpBackup() (isMoved bool) {
	// Two full nodes can each wait for a write on the other.
	ctx, cancel := context.WithTimeout(s.repairContext, repairTimeout)
	defer cancel()
	for round := range maxGiveUpRoundCount {
		var refused *syncKey
		for key := range s.iterateMovableBackups {
			if err := s.moveBackup(ctx, key, true); !errors.Is(err, ErrDisksRefused) {
				return err == nil
			}
			refused = &key
		}
		if refused == nil || round == maxGiveUpRoundCount-1 {
			break
		}
		// All are second copies that fit nowhere. A refusal of this request makes the other nodes drop third ones.
		request := newLastResort(s.newBackupHandover(*refused))
		request.IsHandover = false
		for _, m := range s.remote.getView().members {
			if m.acceptsReplicas() && !s.remote.isSelf(m) && s.remote.isResponsive(m) {
				if response, _ := s.remote.persistOnNode(ctx, m, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{request}}); len(response.GetFailures()) > 0 {
					break
				}
			}
		}
		wakeup.SleepFor(ctx, 2*repairInterval)
	}
	return false
}

// moveBackup deletes the copy of key once a sufficient set of other nodes has confirmed theirs. Two holders that
// move at once cannot count on each other, because each refuses requests before it sends its own.
func (s *Service) moveBackup(ctx context.Context, key syncKey, isRequired bool) error {
	for !s.backups.moveMutex.TryLock() {
		if !wakeup.SleepFor(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	defer s.backups.moveMutex.Unlock()
	if s.store.findCopy(key.id) == nil {
		return nil // A concurrent call has moved it.
	}
	s.backups.movingCopy.Store(&key.id)
	defer s.backups.movingCopy.Store(nil)
	replica := s.newBackupHandover(key)
	err := s.remote.syncReplicas(ctx, replica)
	if err != nil && isRequired {
		err = s.remote.syncReplicas(ctx, newLastResort(replica))
	}
	if err == nil {
		s.changeOnlyBackup(key, func(o *object) {
			s.backups.states.Delete(key)
			s.store.deleteCopyLocked(key.id.digest, o)
		})
	}
	return err
}

// changeOnlyBackup calls change with the locked object, and returns true, if key is the only reason for which this node must keep its copy.
func (s *Service) changeOnlyBackup(key syncKey, change func(*object)) (isOnlyBackup bool) {
	s.store.changeObject(key.id.digest, func(o *object) {
		isOnlyBackup = o.copy != nil && !s.listPendingDigests()[key.id.digest] && !slices.ContainsFunc(o.pins, func(p groupPins) bool {
			others := p.getBuilds(pinProduced)
			if p.group == key.pin.group {
				others = others.removeBuilds(newBuildSet(key.pin.build))
			}
			for build := range others.iterateBuilds() {
				if !s.pool.HasBuildEnded(build) {
					return true
				}
			}
			return !p.getBuilds(pinSynced).isEmpty() || !p.initiated.isEmpty()
		})
		if isOnlyBackup {
			change(o)
		}
	})
	return isOnlyBackup
}
