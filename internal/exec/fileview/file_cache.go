package fileview

import (
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

const (
	// blockSize is the most disk space that a file takes in addition to its content.
	blockSize = 4 << 10
	// maxCachedFileCount bounds the memory of a fileCache to about 100 MB.
	maxCachedFileCount = 200_000
)

// fileKey identifies an inode that layers link to. Two paths never share an
// inode, because compilers identify headers by their inodes.
type fileKey struct {
	path             string
	permissions      fs.FileMode
	size, modifiedNs int64
	// owner and content are empty for a file that is shared with every user who proves possession of its content.
	owner, content string
}

func newFileKey(fact *pb.FileFact) fileKey {
	return fileKey{path: fact.Path, permissions: getPermissions(fact), size: fact.Size, modifiedNs: fact.ModifiedNs}
}

// getPermissions returns the permission bits that commands see. They always let the owner read a file
// and write to a directory, because an agent that is not root needs that access.
func getPermissions(fact *pb.FileFact) fs.FileMode {
	if isRegular(fact) {
		return fs.FileMode(fact.Permissions).Perm() | 0o400
	}
	return fs.FileMode(fact.Permissions).Perm() | 0o700
}

// cachedFile is immutable, apart from its results.
type cachedFile struct {
	key fileKey
	// path is removed when the file is evicted. The hard links in layers remain.
	path string
	// secret is zero unless key.owner is empty.
	secret userfilecache.Secret
	// checksum detects corruption of the file on disk.
	checksum uint32
	// isDamaged is set once the file has not matched checksum.
	isDamaged atomic.Bool
	// results holds what has been derived from the content.
	results sync.Map
}

// deriveResult calls derive on the content of f, which is readable at path, and caches the result in f under name.
func deriveResult[T any](f *cachedFile, path, name string, derive func(*os.File) (T, error)) (result T, err error) {
	if found, exists := f.results.Load(name); exists {
		return found.(T), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	if result, err = derive(file); err == nil {
		f.results.Store(name, result)
	}
	return result, err
}

// fileCache holds the files of all layers of a node. The zero value is ready for concurrent use.
type fileCache struct {
	// slots maps a fileKey to its *fileSlot.
	slots           sync.Map
	size, fileCount atomic.Int64
}

type fileSlot struct {
	lock *semaphore.Weighted
	// file is nil until an attempt has succeeded.
	file      *cachedFile
	isRemoved bool
}

// fileRequest asks for a cached file.
type fileRequest struct {
	key fileKey
	// matchesContent reports whether a cached file has the requested content. It is nil if key identifies the content.
	matchesContent func(*cachedFile) bool
	// writeContent creates file.path, and may set file.secret.
	writeContent func(file *cachedFile) error
	// linkPath, unless empty, becomes a hard link to the file.
	linkPath string
}

// provideFile creates the requested file unless it is cached. Concurrent calls of one build for one key create it once.
// The node's slot is not locked meanwhile, because the content may come from a suspended client.
func (s *Store) provideFile(ctx context.Context, request fileRequest) (*cachedFile, error) {
	if s.files.size.Load()+s.layers.keptCopySize.Load() > s.capacity || s.files.fileCount.Load() > maxCachedFileCount {
		// Evicting a single file would free nothing while idle layers have hard links to it.
		s.ReclaimSpace()
	}
	creation, err := s.creations.lockSlot(ctx, request.key)
	if err != nil {
		return nil, err
	}
	defer s.creations.removeFile(request.key)
	defer creation.lock.Release(1)
	if file, err := s.linkCachedFile(ctx, request, nil); file != nil || err != nil {
		return file, err
	}
	created := &cachedFile{key: request.key, path: s.newPath("file")}
	if err = request.writeContent(created); err == nil {
		created.checksum, err = computeChecksum(created.path)
		err = errors.Join(err, os.Chmod(created.path, created.key.permissions), filestamp.SetModificationTime(created.path, created.key.modifiedNs), s.setOwner(created.path))
	}
	var file *cachedFile
	if err == nil {
		file, err = s.linkCachedFile(ctx, request, created)
	}
	if file != created {
		_ = os.Remove(created.path) // It may be absent.
	}
	return file, err
}

// linkCachedFile returns the cached file of request, with its link. If the cache lacks that, it adds created, or returns nil if that is nil.
func (s *Store) linkCachedFile(ctx context.Context, request fileRequest, created *cachedFile) (*cachedFile, error) {
	slot, err := s.files.lockSlot(ctx, request.key)
	if err != nil {
		return nil, err
	}
	defer slot.lock.Release(1)
	if slot.file == nil || request.matchesContent != nil && !request.matchesContent(slot.file) || !s.isIntact(slot.file, slot.file.path) {
		if created == nil {
			return nil, nil
		}
		s.files.emptySlot(slot)
		slot.file = created
		s.intactFiles.Store(created, nil)
		s.files.size.Add(created.key.size + blockSize)
		s.files.fileCount.Add(1)
	}
	if request.linkPath != "" {
		err = os.Link(slot.file.path, request.linkPath)
	}
	return slot.file, err
}

// isIntact reports whether file, which has a hard link at path, matches its checksum. Each build reads a file only once for that.
func (s *Store) isIntact(file *cachedFile, path string) bool {
	if _, isVerified := s.intactFiles.Load(file); !isVerified {
		s.verifyContent(file, path)
		s.intactFiles.Store(file, nil)
	}
	return !file.isDamaged.Load()
}

// verifyContent sets f.isDamaged unless the hard link or copy at path matches the checksum.
func (s *Service) verifyContent(f *cachedFile, path string) {
	if !s.residentFiles.matchesChecksum(path, f.key.size, f.checksum) {
		f.isDamaged.Store(true)
	}
}

// ErrDamagedInput means that a command may have read other bytes than those of its input. Its next run gets a new copy.
var ErrDamagedInput = errors.New("the node's copy of it is damaged")

// verifyInputs follows the end of the command, since a file may be damaged at any time before that. It needs the lock of s.
func (s *Session) verifyInputs() (err error) {
	for _, e := range s.entries {
		if !e.hasContent || e.layerNode == nil || e.layerNode.file == nil || s.layer == nil {
			continue
		}
		if s.store.verifyContent(e.layerNode.file, e.diskPath); e.layerNode.file.isDamaged.Load() {
			err = &InputError{Path: e.path, cause: ErrDamagedInput}
		}
	}
	return err
}

var getChecksumTable = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

func computeChecksum(path string) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return readChecksum(file)
}

func readChecksum(file *os.File) (uint32, error) {
	hash := crc32.New(getChecksumTable())
	_, err := userfilecache.Hasher{Hash: hash}.AddContent(file)
	return hash.Sum32(), err
}

func (s *Service) setOwner(path string) error {
	if !s.Sandbox.HasOwnAccount {
		return nil
	}
	return os.Lchown(path, s.Sandbox.UID, s.Sandbox.GID)
}

func (c *fileCache) lockSlot(ctx context.Context, key fileKey) (*fileSlot, error) {
	for {
		found, exists := c.slots.Load(key)
		if !exists {
			found, _ = c.slots.LoadOrStore(key, &fileSlot{lock: semaphore.NewWeighted(1)})
		}
		slot := found.(*fileSlot)
		if err := slot.lock.Acquire(ctx, 1); err != nil || !slot.isRemoved {
			return slot, err
		}
		slot.lock.Release(1)
	}
}

func (c *fileCache) emptySlot(slot *fileSlot) {
	if slot.file != nil {
		_ = os.Remove(slot.file.path) // The next agent removes what is left.
		c.size.Add(-slot.file.key.size - blockSize)
		c.fileCount.Add(-1)
		slot.file = nil
	}
}

// removeFile evicts the file with key, unless it is in use.
func (c *fileCache) removeFile(key fileKey) {
	found, _ := c.slots.Load(key)
	if slot, exists := found.(*fileSlot); exists && slot.lock.TryAcquire(1) {
		defer slot.lock.Release(1)
		c.emptySlot(slot)
		slot.isRemoved = true
		c.slots.CompareAndDelete(key, slot)
	}
}

func (c *fileCache) removeFiles() {
	for key := range c.slots.Range {
		c.removeFile(key.(fileKey))
	}
}
