package artifact

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/membership"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
)

const (
	repairInterval     = 500 * time.Millisecond
	collectionInterval = 2 * time.Second
	// orphanLifetime is how long after a start the files whose pins a crash lost remain readable.
	orphanLifetime = time.Hour
)

// ServiceConfig configures a Service.
type ServiceConfig struct {
	// Directory holds the store, and nothing else.
	Directory string
	Self      *pb.Peer
	// Server must not be serving yet.
	Server *transport.Server
	Peers  *transport.Peers
	Pool   NodePool
	// Mesh may be nil.
	Mesh *mesh.Mesh
}

// Service is a node's artifact store. Every artifact that a build puts, fetches or reads here is
// pinned for that build. The methods are safe for concurrent use. Those with a context wait while
// too few nodes are alive, and return ErrLost if no node has the artifact.
type Service struct {
	name       ids.Node
	store      *store
	remote     *Remote
	referrals  *referrals
	groups     groupSequence
	fetches    fetchTable
	staged     stagedFiles
	repairer   *repairer
	backups    backupTable
	protection protectionTracker
	retained   syncCache
	reads      *readServer
	pool       NodePool
	claims     sync.Map // claimKey -> *claim

	// repairContext ends with RunMaintenance.
	repairContext context.Context
	cancelRepairs context.CancelFunc
	// hasSpace is the argument of SetSpaceCheck, or nil.
	hasSpace func(size int64, keepsReserve bool) bool
	// admittedSize is the size of the copies that admitCopy is obtaining.
	admittedSize atomic.Int64
	buildLimiter buildLimiter
	// isLeaving is set by BeginDeparture.
	isLeaving atomic.Bool
	// hasNewHandover is set until the evictor has examined the copies that draining nodes have handed over.
	hasNewHandover atomic.Bool
	// pendingReplicas holds the requests in progress, whose copies have no synced pin yet.
	pendingReplicas sync.Map // *pb.PersistRequest -> []replicaPins
	// awaitedRequests holds the contexts of the same requests. One whose context has ended confirms nothing.
	awaitedRequests sync.Map // *pb.PersistRequest -> context.Context
}

// NewService opens or creates the store, and registers its handlers.
func NewService(config ServiceConfig) (*Service, error) {
	opened, err := openStore(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open artifact store %s: %w", config.Directory, err)
	}
	s := &Service{name: config.Self.GetName(), store: opened, pool: config.Pool}
	s.repairContext, s.cancelRepairs = context.WithCancel(context.Background())
	s.groups.nameHash = membership.HashName(s.name)
	s.remote = NewRemote(config.Peers, config.Pool)
	s.remote.local = s
	s.repairer, opened.freeSpace = &repairer{service: s}, s.giveUpBackup
	// The other copies of the artifacts on the disk are unknown until repair has asked for them.
	unconfirmed := &pb.CopyProtection{}
	opened.visitObjects(func(digest, *object) { s.protection.setProtection(unconfirmed) })
	for _, key := range opened.takeLoadedBackups() {
		s.backups.states.Store(key, backupState{})
	}
	pb.RegisterArtifactStoreServiceServer(config.Server.GetRegistrar(), &storeServer{service: s})
	pb.RegisterStorageUseServiceServer(config.Server.GetRegistrar(), &storageUseServer{store: s.store})
	s.reads = newReadServer(s)
	if config.Mesh != nil {
		s.referrals = newReferrals(config.Mesh, s.reads)
	}
	config.Server.HandleStreams(memberRoles, s.reads.serveCall)
	return s, nil
}

// RunMaintenance repairs, scrubs and collects garbage until ctx ends.
func (s *Service) RunMaintenance(ctx context.Context) {
	defer s.cancelRepairs()
	var group sync.WaitGroup
	startTask := func(interval time.Duration, task func()) {
		group.Go(func() {
			for wakeup.SleepFor(ctx, interval) {
				task()
			}
		})
	}
	scrub := scrubber{store: s.store}
	startTask(repairInterval, func() { s.repairer.repairReplicas(ctx) })
	startTask(repairInterval, func() { s.repairBackups(ctx) })
	mover := backupMover{service: s}
	startTask(repairInterval, func() {
		mover.moveBackups(ctx)
		s.makeRoomForRefusedReplica()
	})
	startTask(scrubInterval, func() { scrub.scrubCopies(ctx) })
	startTask(collectionInterval, func() { s.store.collectGarbage(s.remote.pool.IsPinExpired, false) })
	evict := evictor{service: s}
	startTask(evictionInterval, evict.evictCopies)
	startTask(orphanLifetime, func() { s.store.collectGarbage(s.remote.pool.IsPinExpired, true) })
	group.Wait()
}

// PutContent stores content on this node, without fsync.
func (s *Service) PutContent(build ids.Build, content io.Reader, executable bool) (*pb.ArtifactRef, error) {
	hint := locationHint{node: s.name}
	id, err := s.store.writeCopy(content, pinProduced, func(id contentID) (pinKey, error) {
		hint.group = s.chooseGroup(id)
		return pinKey{build, hint.group}, s.admitOwnContent(build, id)
	})
	if s.backups.recordWrite(err); err != nil {
		return nil, fmt.Errorf("store artifact on %s: %w", s.name, err)
	}
	ref := hint.newRef(id)
	ref.Executable = executable
	return ref, nil
}

// FetchArtifact ensures that this node has an intact copy of ref.
func (s *Service) FetchArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	return s.useContent(ctx, id, build, getHint(ref), func(write contentWriter) error { return write(io.Discard) })
}

func (s *Service) verifyLocalCopy(id contentID, build ids.Build) error {
	if err := s.store.pinCopy(id, pinKey{build: build}, pinFetched); err != nil {
		return err
	}
	return s.store.readCopy(id, io.Discard)
}

// ReadArtifact returns the verified content of ref, of up to limits.ReadSize bytes. If the disk refuses a copy or a pin, it keeps none.
func (s *Service) ReadArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) ([]byte, error) {
	id, buffer, err := prepareRead(ref)
	if err != nil {
		return nil, err
	}
	err = s.useContent(ctx, id, build, getHint(ref), func(write contentWriter) error {
		buffer.Reset()
		return write(buffer)
	})
	if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError {
		return s.remote.ReadArtifact(ctx, build, ref)
	}
	if err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// CopyToFile writes the verified content of ref to path, which must not exist, and creates its
// parent directories. The file shares no storage with the stored copy. After an error it is absent.
func (s *Service) CopyToFile(ctx context.Context, build ids.Build, ref *pb.ArtifactRef, path string) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if s.store.pinCopy(id, pinKey{build: build}, pinFetched) == nil && s.staged.moveFile(stagedKey{id, ref.GetExecutable()}, path) {
		return nil
	}
	return s.useContent(ctx, id, build, getHint(ref), func(write contentWriter) error {
		return createFile(path, ref.GetExecutable(), write)
	})
}

// contentWriter writes an artifact's content to destination, whose content is undefined after an error.
type contentWriter = func(destination io.Writer) error

// useContent calls use with the local copy, or else with a fetch, until one of them yields intact
// content. use returns the error of write. Either way the content is hashed once, and pinned.
func (s *Service) useContent(ctx context.Context, id contentID, build ids.Build, hint locationHint, use func(write contentWriter) error) error {
	for {
		write := func(destination io.Writer) error { return s.store.readCopy(id, destination) }
		if err := s.store.pinCopy(id, pinKey{build: build}, pinFetched); errors.Is(err, errAbsent) {
			write = func(destination io.Writer) error {
				return s.fetchCopy(ctx, id, build, readOptions{hint: hint}, destination)
			}
		} else if err != nil {
			return err
		}
		if err := use(write); !errors.Is(err, errAbsent) {
			return err
		}
	}
}

// SyncArtifact returns once ref survives every failure that the pool tolerates, also a power loss, for build. It is cheap when repeated, and
// does not copy the artifact to this node unless this node is chosen as a replica.
func (s *Service) SyncArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	return s.remote.SyncArtifact(ctx, build, ref)
}

// RetainArtifact returns once ref survives every failure that the pool tolerates, and lets repair sync it later. It is
// BackUpArtifact if this node has fetched it from its producer, and otherwise SyncArtifact.
func (s *Service) RetainArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	if stored := s.store.findCopy(id); stored != nil && stored.source != nil && stored.source.GetName() == ref.GetNode() && s.remote.getView().isCurrent(stored.source) {
		key, fingerprint := syncKey{pinKey{build, getHint(ref).group}, id}, s.remote.getView().fingerprint
		if s.retained.containsKey(key, fingerprint) || s.BackUpArtifact(ctx, build, ref) == nil && s.store.pinCopy(id, key.pin, pinSynced) == nil {
			s.retained.addKey(key, fingerprint)
			return nil
		}
	}
	return s.SyncArtifact(ctx, build, ref)
}

// offerLocalCopy makes this node the source of replica if it has a copy, and inlines small content.
func (s *Service) offerLocalCopy(id contentID, replica *pb.ArtifactReplica) (hasCopy bool) {
	if s.store.findCopy(id) == nil {
		return false
	}
	if id.size <= inlineSize {
		buffer := bytes.NewBuffer(make([]byte, 0, id.size))
		if s.store.readCopy(id, buffer) != nil {
			return false
		}
		replica.Content = buffer.Bytes()
	}
	replica.Artifact.Node = s.name
	return true
}
