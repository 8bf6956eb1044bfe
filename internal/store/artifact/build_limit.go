package artifact

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// A build whose copies exceed its limit gets no more of a disk that is nearly full. For that build the disk is full, so its
// threads move and its replicas go elsewhere, while other builds keep the remaining space.

const (
	// headroomDivisor divides the size limit to give the space that such a build leaves free beyond the disk's reserve.
	headroomDivisor = 4
	// usageLifetime is the time between two traversals of the index, which take place only while the disk is nearly full.
	usageLifetime = 2 * time.Second
	// fileBlockSize is the least space that a file takes.
	fileBlockSize = 4 << 10
	// maxMoveFailureCount ends the search for a backup that another node takes.
	maxMoveFailureCount = 32
)

// errBuildLimit is the cause of each refusal by buildLimiter.
var errBuildLimit = fmt.Errorf("%w", syscall.ENOSPC)

type refusedReplica struct {
	build ids.Build
	size  int64
}

// buildLimiter enforces the argument of SetBuildLimit. Its zero value admits everything.
type buildLimiter struct {
	limit             diskUsage
	hasExcessCommands func() bool
	// refusal is the last one since makeRoomForRefusedReplica, or nil.
	refusal atomic.Pointer[refusedReplica]

	mutex sync.Mutex
	// usageBySet is the result of store.measureUsage at measurementTime, plus the copies that were admitted since.
	usageBySet      map[buildSet]diskUsage
	measurementTime time.Time
}

// SetBuildLimit must follow SetSpaceCheck, and precede all other calls. It sets what the copies of one build may take of a disk that is nearly full.
// The limit is suspended while hasExcessCommands returns true: the node frees more than the headroom by killing those once the disk is full.
func (s *Service) SetBuildLimit(size, fileCount int64, hasExcessCommands func() bool) {
	s.buildLimiter.limit, s.buildLimiter.hasExcessCommands = diskUsage{size: size, fileCount: fileCount}, hasExcessCommands
}

// hasHeadroom reports whether size more bytes leave the space that no build above its limit may take.
func (s *Service) hasHeadroom(size int64) bool {
	return s.hasSpace(s.admittedSize.Load()+size+s.buildLimiter.limit.size/headroomDivisor, true)
}

// checkBuildLimit returns errBuildLimit if build may not add a copy of id. unwrittenSize is the part that is not on the disk yet.
func (s *Service) checkBuildLimit(build ids.Build, id contentID, unwrittenSize int64) error {
	limiter := &s.buildLimiter
	if limiter.limit == (diskUsage{}) || s.store.findCopy(id) != nil || s.hasHeadroom(unwrittenSize) {
		return nil
	}
	usage, isWithinLimit := limiter.chargeCopy(s.store, build, id.size)
	// A command may have been killed, and its files removed, since the first check of the space.
	if isWithinLimit || limiter.hasExcessCommands() || s.hasHeadroom(unwrittenSize) {
		return nil
	}
	return fmt.Errorf("%w: the disk is nearly full, and the build has %d bytes in %d artifacts there; the limit is then %d bytes of disk space in %d files",
		errBuildLimit, usage.size, usage.fileCount, limiter.limit.size, limiter.limit.fileCount)
}

// chargeCopy returns the usage of build in copies. If that is within the limit, it adds a file of size bytes.
func (l *buildLimiter) chargeCopy(copies *store, build ids.Build, size int64) (usage diskUsage, isWithinLimit bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.measurementTime) > usageLifetime {
		l.usageBySet, l.measurementTime = copies.measureUsage(), time.Now()
	}
	builds := newBuildSet(build)
	if usage = sumUsage(l.usageBySet, builds); usage.size+usage.fileCount*fileBlockSize > l.limit.size || usage.fileCount > l.limit.fileCount {
		return usage, false
	}
	l.usageBySet[builds] = l.usageBySet[builds].addUsage(diskUsage{size: size, fileCount: 1})
	return usage, true
}

// admitOwnContent is checkBuildLimit for content that this node has written. It first makes room by moving backups of build.
func (s *Service) admitOwnContent(build ids.Build, id contentID) error {
	err := s.checkBuildLimit(build, id, 0)
	if err != nil {
		s.moveBackupsOfBuild(build, func() bool {
			err = s.checkBuildLimit(build, id, 0)
			return err == nil
		})
	}
	return err
}

// checkReplicaLimit is checkBuildLimit for a replica of request. It admits repairs, drains, the copies that a full disk gives up,
// and the requests of controllers, which store the log and the result of a build that has failed for its limit.
func (s *Service) checkReplicaLimit(ctx context.Context, request *pb.PersistRequest, replica *pb.ArtifactReplica, pins replicaPins) error {
	if request.GetPurpose() != pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED || replica.GetIsHandover() && replica.GetIsLastResort() {
		return nil
	}
	if _, err := transport.RequireRole(ctx, identity.RoleController); err == nil {
		return nil
	}
	build := pins.builds.getNewestBuild()
	err := s.checkBuildLimit(build, pins.id, pins.id.size)
	if err != nil {
		s.buildLimiter.refusal.Store(&refusedReplica{build: build, size: pins.id.size})
	}
	return err
}

// makeRoomForRefusedReplica runs in the background, because the sender of that replica may be moving backups itself.
func (s *Service) makeRoomForRefusedReplica() {
	if refused := s.buildLimiter.refusal.Swap(nil); refused != nil {
		s.moveBackupsOfBuild(refused.build, func() bool { return s.hasHeadroom(refused.size) })
	}
}

// moveBackupsOfBuild gives backups of build to nodes that have room for them, until hasRoom returns true after a move.
func (s *Service) moveBackupsOfBuild(build ids.Build, hasRoom func() bool) {
	ctx, cancel := context.WithTimeout(s.repairContext, repairTimeout)
	defer cancel()
	failureCount := 0
	for key := range s.iterateMovableBackups {
		switch {
		case key.pin.build != build:
		case s.moveBackup(ctx, key, false) == nil:
			if hasRoom() {
				return
			}
		default:
			if failureCount++; failureCount == maxMoveFailureCount {
				return
			}
		}
	}
}
