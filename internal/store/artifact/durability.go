package artifact

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
)

// syncConcurrency bounds the fsync calls of one batch. Concurrent calls share journal commits.
const syncConcurrency = 64

// replicaPins names a copy and the builds that need it as a replica.
type replicaPins struct {
	id     contentID
	group  replicaGroup
	builds buildSet
}

// isDurable reports whether the copy and all the pins are known to be on disk.
func (s *store) isDurable(replica replicaPins) (isDurable bool) {
	s.visitObject(replica.id.digest, func(o *object) {
		isDurable = o.size == replica.id.size && o.copy != nil && o.copy.isDurable && replica.builds.removeBuilds(o.getDurableBuilds(replica.group)).isEmpty()
	})
	return isDurable
}

// makeDurable runs fsync on the copies, their directory and a pinSynced record for each build.
// The caller has verified and pinned the copies. The calls need no order, since nothing is
// confirmed until all have returned.
func (s *store) makeDurable(replicas []replicaPins) error {
	s.syncLoadedPins()
	copies := make([]*storedCopy, len(replicas))
	var volatileIndexes []int
	records := map[ids.Build][]pinRecord{}
	failureCount := s.disk.objectSyncs.failureCount.Load()
	for index, replica := range replicas {
		if err := s.renewDirectoryEntry(replica.id, failureCount); err != nil {
			return err
		}
		s.visitObject(replica.id.digest, func(o *object) {
			copies[index] = o.copy
			if o.copy != nil && !o.copy.isDurable {
				volatileIndexes = append(volatileIndexes, index)
			}
			// A record that a failed fsync covered may be gone, so it is always written again.
			for build := range replica.builds.removeBuilds(o.getDurableBuilds(replica.group)).iterateBuilds() {
				records[build] = append(records[build], pinRecord{replica.id, replica.group, pinSynced})
			}
		})
		if copies[index] == nil {
			return errAbsent
		}
	}

	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for build, buildRecords := range records {
		group.Go(func() error { return s.getPinLog(build).appendDurably(buildRecords...) })
	}
	if len(volatileIndexes) > 0 {
		group.Go(func() error { return s.disk.syncDirectory(s.disk.objectDirectory, &s.disk.objectSyncs, failureCount) })
	}
	for _, index := range volatileIndexes {
		group.Go(func() error { return s.syncCopy(replicas[index].id, copies[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}

	var firstError error
	for index, replica := range replicas {
		firstError = cmp.Or(firstError, s.recordDurability(replica, copies[index]))
	}
	return firstError
}

// syncLoadedPins runs fsync on the logs that were read at the start, once, so that a restart need not
// write their records again. No copy counts as durable before it has run.
func (s *store) syncLoadedPins() {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	if len(s.loadedBuilds) == 0 {
		return
	}
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	group.Go(func() error { return s.disk.syncDirectory(s.disk.pinDirectory, &s.disk.pinSyncs, 0) })
	for _, build := range s.loadedBuilds {
		group.Go(func() error {
			if err := s.disk.syncPath(newPinLog(s.disk, build).path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil // the build has expired
		})
	}
	s.loadedBuilds = nil
	if err := group.Wait(); err != nil {
		slog.Warn("cannot run fsync on the stored pins, so they are written again", "error", err)
		s.visitObjects(func(_ digest, o *object) {
			for index := range o.pins {
				o.pins[index].durable = buildSet{}
			}
		})
	}
}

// syncCopy discards the copy if fsync fails: the kernel may then have dropped its dirty pages, and
// would let a second fsync succeed. For that reason concurrent calls for one copy share one fsync.
func (s *store) syncCopy(id contentID, stored *storedCopy) error {
	_, err, _ := s.copySyncs.Do(fmt.Sprintf("%p", stored), func() (any, error) {
		opened, err := s.openCopy(id)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		// An fsync of a replacement would consume the error that its own caller must see.
		if s.findCopy(id) != stored {
			return nil, errAbsent
		}
		if err = s.disk.syncFile(opened.File); err != nil {
			s.discardCopy(id, stored, err)
		}
		return nil, err
	})
	return err
}

// recordDurability returns errAbsent if stored has been discarded since its fsync.
func (s *store) recordDurability(replica replicaPins, stored *storedCopy) error {
	err := errAbsent
	s.visitObject(replica.id.digest, func(o *object) {
		if o.copy != stored {
			return
		}
		stored.isDurable, err = true, nil
		pins := o.ensurePins(replica.group)
		pins.raisePins(pinSynced, replica.builds.addBuilds)
		pins.durable = pins.durable.addBuilds(replica.builds)
		s.markChanged(replica.id.digest)
	})
	return err
}
