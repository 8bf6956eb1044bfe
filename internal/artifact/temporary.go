package artifact

import (
	"crypto/sha256"
	"hash"
	"io"
	"os"
	"sync"

	"allstop/internal/limits"
)

var bufferPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// copyChunks copies source to destination in writes of up to chunkSize bytes.
func copyChunks(destination io.Writer, source io.Reader) error {
	buffer := bufferPool.Get().(*[chunkSize]byte)
	defer bufferPool.Put(buffer)
	// The wrappers hide WriteTo and ReadFrom, which would use their own, smaller buffers.
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer[:])
	return err
}

// writerFunc adapts a function to io.Writer.
type writerFunc func(content []byte) error

func (write writerFunc) Write(content []byte) (int, error) {
	if err := write(content); err != nil {
		return 0, err
	}
	return len(content), nil
}

// hashingWriter computes the contentID of what passes through it. It is unusable after an error.
type hashingWriter struct {
	destination io.Writer
	hash        hash.Hash
	size        int64
}

func newHashingWriter(destination io.Writer) *hashingWriter {
	w := &hashingWriter{hash: sha256.New()}
	w.destination = newParallelWriter(w.hash, destination)
	return w
}

func (w *hashingWriter) Write(content []byte) (int, error) {
	w.size += int64(len(content))
	if err := checkSize(w.size, limits.ArtifactSize); err != nil {
		return 0, err
	}
	return w.destination.Write(content)
}

func (w *hashingWriter) getID() contentID {
	return contentID{digest(w.hash.Sum(nil)), w.size}
}

// temporaryFile receives content before it has a name in the store. One goroutine writes; others
// may follow its progress, to forward content that is still arriving.
type temporaryFile struct {
	asyncWriter
	hashed    *hashingWriter
	disk      *disk
	file      *os.File
	isRenamed bool

	mutex       sync.Mutex
	writtenSize int64
	isClosed    bool
	changed     chan struct{} // nil until a follower waits
}

// createTemporary returns a file that also writes its content to mirror.
func (d *disk) createTemporary(mirror io.Writer) (*temporaryFile, error) {
	file, err := os.CreateTemp(d.temporaryDirectory, "")
	if err != nil {
		return nil, err
	}
	t := &temporaryFile{disk: d, file: file}
	t.hashed = newHashingWriter(newParallelWriter(writerFunc(t.appendContent), mirror))
	t.destination = t.hashed
	return t, nil
}

// finishContent returns once the file and the mirror have all that was written.
func (t *temporaryFile) finishContent() (contentID, error) {
	err := t.flushChunks()
	return t.hashed.getID(), err
}

func (t *temporaryFile) appendContent(content []byte) error {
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
	err := os.Rename(t.file.Name(), path)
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
