package artifact

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

// temporaryFile receives content before it has a name in the store. One goroutine writes; others
// may follow its progress, to forward content that is still arriving.
type temporaryFile struct {
	*hashingWriter
	store *store
	// stored describes the file once it is committed, and identifies its chunks before.
	stored    *storedCopy
	file      *os.File
	isRenamed bool
	// queueDepth is as in pb.ReadArtifactResponse, for the fetch that writes the file.
	queueDepth atomic.Uint32

	mutex       sync.Mutex
	writtenSize int64
	isClosed    bool
	changed     chan struct{} // nil until a follower waits
}

// createTemporary returns a file that also writes its content to mirror.
func (s *store) createTemporary(mirror io.Writer) (*temporaryFile, error) {
	d := s.disk
	file, err := repeatAfterShortage(d, func() (*os.File, error) { return os.CreateTemp(d.temporaryDirectory, "") })
	if err != nil {
		return nil, err
	}
	t, writer := &temporaryFile{store: s, stored: &storedCopy{}, file: file}, sparse.NewWriter(file)
	writer.WriteAt = func(file *os.File, content []byte, offset int64) (int, error) {
		for {
			size, err := d.writeAt(file, content, offset)
			if !errors.Is(err, syscall.ENOSPC) || s.freeSpace == nil || !s.freeSpace() {
				return size, err
			}
		}
	}
	t.hashingWriter = newHashingWriter(writerFunc(func(content []byte) error {
		size, err := writer.Write(content)
		if errors.Is(err, syscall.ENOSPC) {
			s.refusedSize.Store(t.writtenSize + int64(len(content)))
		}
		t.publishProgress(int64(size), false)
		return err
	}), mirror)
	return t, nil
}

// writeChunk appends the content of chunk, and keeps the chunk for the readers that follow this file.
func (t *temporaryFile) writeChunk(chunk *pb.ArtifactChunk) error {
	t.store.chunks.addChunk(t.stored, t.size, chunk)
	return newChunkDecoder(t)(chunk)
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
	_, err := repeatAfterShortage(t.store.disk, func() (any, error) { return nil, os.Rename(t.file.Name(), path) })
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
