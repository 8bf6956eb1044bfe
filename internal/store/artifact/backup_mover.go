package artifact

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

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
	for entry := range s.backups.states.Range {
		key := entry.(syncKey)
		if key.pin.group.belongsTo(s.groups.nameHash) || !s.changeOnlyBackup(key, func(*object) {}) {
			continue
		}
		if err := s.moveBackup(ctx, key, requiredSize > 0); err != nil {
			slog.Debug("cannot move the backup of an output", "digest", key.id.digest, "error", err)
			break
		}
		if requiredSize -= key.id.size; !needsSpace() {
			return
		}
	}
	m.nextSearchTime = time.Now().Add(exclusionDuration)
}

// moveBackup deletes the copy of key once a sufficient set of other nodes has confirmed theirs. Two holders that
// move at once cannot count on each other, because each refuses requests before it sends its own.
func (s *Service) moveBackup(ctx context.Context, key syncKey, isRequired bool) error {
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
