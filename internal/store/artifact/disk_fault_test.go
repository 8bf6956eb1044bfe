package artifact

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

func TestDirectoryEntryIsWrittenAgainAfterFailedFsync(t *testing.T) {
	checkDirectoryEntryRenewal(t, false)
}

func TestDirectoryEntryIsWrittenAgainAfterFailedFsyncAndRestart(t *testing.T) {
	checkDirectoryEntryRenewal(t, true)
}

func checkDirectoryEntryRenewal(t *testing.T, isRestarted bool) {
	for name, getPath := range map[string]func(*store, contentID) string{
		"objects": func(s *store, id contentID) string { return s.disk.getObjectPath(id.digest) },
		"pins":    func(s *store, _ contentID) string { return s.getPinLog(testBuild).path },
	} {
		t.Run(name, func(t *testing.T) {
			s, replicas := openStoreWithCopy(t)
			path := getPath(s, replicas[0].id)
			// The open descriptor keeps the inode number from being reused.
			droppedFile, err := os.Open(path)
			require.NoError(t, err)
			defer droppedFile.Close()
			dropped, err := droppedFile.Stat()
			require.NoError(t, err)
			var isReported atomic.Bool
			s.disk.syncFile = func(file *os.File) error {
				if file.Name() == filepath.Dir(path) && !isReported.Swap(true) {
					return syscall.EIO
				}
				return nil
			}
			require.ErrorIs(t, s.makeDurable(replicas), syscall.EIO)
			if isRestarted {
				s, err = openStore(filepath.Dir(s.disk.objectDirectory))
				require.NoError(t, err)
			}
			require.NoError(t, s.makeDurable(replicas))
			current, err := os.Stat(path)
			require.NoError(t, err)
			require.False(t, os.SameFile(dropped, current), "the confirmation relies on the entry that the failed fsync covered")

			reopened, err := openStore(filepath.Dir(s.disk.objectDirectory))
			require.NoError(t, err)
			require.NoError(t, reopened.readCopy(replicas[0].id, io.Discard))
			reopened.visitObject(replicas[0].id.digest, func(o *object) { require.True(t, o.getBuilds(pinSynced).containsBuild(testBuild)) })
		})
	}
}

func TestUnreadableCopyIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	ref := n.syncContent([]byte("content"))
	// A loop of links is an error that root gets too.
	require.NoError(t, os.Remove(n.getPath(ref)))
	require.NoError(t, os.Symlink(n.getPath(ref), n.getPath(ref)))
	n.requireContent(ref, []byte("content"))
	require.True(t, n.hasIntactFile(ref))
}

func TestStoreOpensDespiteAnUnreadablePinFile(t *testing.T) {
	s, replicas := openStoreWithCopy(t)
	require.NoError(t, os.Mkdir(s.getPinLog(testBuild+1).path, 0o700))
	reopened, err := openStore(filepath.Dir(s.disk.objectDirectory))
	require.NoError(t, err)
	require.NoError(t, reopened.readCopy(replicas[0].id, io.Discard))
}

// damagedEntry is the directory entry of an inode with a wrong checksum.
type damagedEntry struct {
	fs.DirEntry
	name string
}

func (e damagedEntry) Name() string { return e.name }

func (damagedEntry) Info() (fs.FileInfo, error) { return nil, syscall.EBADMSG }

func TestCopyWithADamagedInodeIsRestoredUnderAnotherName(t *testing.T) {
	directory, id := t.TempDir(), computeID([]byte("content"))
	s, err := openStore(directory)
	require.NoError(t, err)
	damagedPath := s.disk.getObjectPath(id.digest)
	s.loadCopy(damagedEntry{name: id.digest.String()})
	require.NoError(t, s.receiveCopy(strings.NewReader("content"), id, testBuild, pinProduced))
	require.NoFileExists(t, damagedPath)

	require.NoError(t, os.WriteFile(damagedPath, []byte("damaged"), 0o600))
	reopened, err := openStore(directory)
	require.NoError(t, err)
	require.NoError(t, reopened.readCopy(id, io.Discard))
	require.NoFileExists(t, damagedPath)
}

func TestSyncAsksTheSecondZoneAgainAfterARefusal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 10)
	for index, n := range c.nodes {
		n.updateStatus(func(status *pb.NodeStatus) {
			status.Record.Labels = map[string]string{membership.ZoneLabel: []string{"first", "second"}[index/8]}
		})
	}
	firstZone, full, spare := c.nodes[:8], c.nodes[8], c.nodes[9]
	full.freeSize.Store(0)
	for index, producer := range firstZone {
		ref := producer.putContent([]byte{byte(index)})
		// No node of the first zone confirms until the sync has reacted to the refusal.
		for _, n := range firstZone {
			n.syncGate.Lock()
		}
		result := make(chan error, 1)
		go func() { result <- producer.SyncArtifact(c.ctx, testBuild, ref) }()
		c.waitUntil("another node has been asked", func() bool {
			return spare.hasIntactFile(ref) || len(slices.DeleteFunc(slices.Clone(firstZone), func(n *testNode) bool { return !n.hasIntactFile(ref) })) >= replicaCount
		})
		for _, n := range firstZone {
			n.syncGate.Unlock()
		}
		require.NoError(t, <-result)
	}
}
