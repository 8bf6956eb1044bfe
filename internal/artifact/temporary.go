package artifact

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// temporaryFile receives content before it has a name in the store. One goroutine writes; others
// may follow its progress, to forward content that is still arriving.
type temporaryFile struct {
	*hashingWriter
	disk      *disk
	file      *os.File
	isRenamed bool
	// expectedSize is 0 if it is unknown.
	expectedSize int64
	// queueDepth is as in pb.ReadArtifactResponse, for the fetch that writes the file.
	queueDepth atomic.Uint32

	mutex       sync.Mutex
	writtenSize int64
	isClosed    bool
	changed     chan struct{} // nil until a follower waits
}

// createTemporary returns a file that also writes its content to mirror.
func (d *disk) createTemporary(mirror io.Writer) (*temporaryFile, error) {
	file, err := repeatAfterShortage(d, func() (*os.File, error) { return os.CreateTemp(d.temporaryDirectory, "") })
	if err != nil {
		return nil, err
	}
	t := &temporaryFile{disk: d, file: file}
	t.hashingWriter = newHashingWriter(writerFunc(t.appendContent), mirror)
	return t, nil
}

func (t *temporaryFile) appendContent(content []byte) error {
	if t.writtenSize == 0 {
		reserveSpace(t.file, t.expectedSize)
	}
	if _, err := t.disk.writeAt(t.file, content, t.writtenSize); err != nil {
		return err
	}
	t.publishProgress(int64(len(content)), false)
	return nil
}

func (t *temporaryFile) publishProgress(addedSize int64, isClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writtenSize += addedSize
	t.isClosed = isClosed
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// getProgress returns the readable size, and a channel that closes when it changes. The channel is
// nil once nothing more will be written.
func (t *temporaryFile) getProgress() (int64, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.changed == nil && !t.isClosed {
		t.changed = make(chan struct{})
	}
	return t.writtenSize, t.changed
}

func (t *temporaryFile) renameFile(path string) error {
	_, err := repeatAfterShortage(t.disk, func() (any, error) { return nil, os.Rename(t.file.Name(), path) })
	t.isRenamed = err == nil
	return err
}

// close deletes the file unless it has been renamed.
func (t *temporaryFile) close() {
	_ = t.flushChunks()
	t.publishProgress(0, true)
	_ = t.file.Close()
	if !t.isRenamed {
		_ = os.Remove(t.file.Name())
	}
}
