package eventlog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A named pipe stands for a stalled disk.
func TestReadOfACopyFromAStalledDiskHoldsNoLock(t *testing.T) {
	c, path := startCluster(t), filepath.Join(t.TempDir(), "block")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	<-c.openWriter(testID, []byte("state")).ready
	service := c.first.service
	var imageBlock *block
	require.Eventually(t, func() bool {
		if clone, _ := service.cloneCopy(testID, c.first.Peer); clone != nil && clone.image != nil {
			imageBlock = clone.imageContent.blocks[0]
		}
		return imageBlock != nil
	}, testTimeout, time.Millisecond)
	service.backups.store.mutex.Lock()
	imageBlock.path, imageBlock.size = path, 1
	service.backups.store.mutex.Unlock()

	result := make(chan error)
	go func() {
		_, _, err := service.ReadCopy(testID, c.first.Peer)
		result <- err
	}()
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once ReadCopy has opened the pipe.
	require.NoError(t, err)
	require.Eventually(t, service.backupMutex.TryLock, testTimeout, time.Millisecond)
	service.backupMutex.Unlock()
	require.NoError(t, pipe.Close())
	require.ErrorContains(t, <-result, "corrupt copy")
}
