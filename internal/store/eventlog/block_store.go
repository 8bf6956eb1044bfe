package eventlog

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
)

const (
	blockSize = 128 << 10
	// defaultSpillSize is the memory that all backups of a node use before they spill to disk.
	defaultSpillSize = 32 << 20
	// defaultFullSize is the memory at which backups stop acknowledging, if the disk is full or slow.
	defaultFullSize = 192 << 20
	spillRetryDelay = time.Second
)

var errDropped = errors.New("has dropped the log")

// blockStore holds the blocks of all backups on a node, in memory and, beyond spillSize, in one file
// each. Only runSpiller writes files, so an acknowledgement never waits for the disk, and a block
// leaves memory only once its file is complete. Blocks that are not full spill too, so the memory does
// not depend on the number of logs.
//
// A file has no header and no format version: only the process that wrote it reads it, and checks
// it against a checksum in memory.
type blockStore struct {
	directory           string
	spillSize, fullSize int
	hasWork             wakeup.Signal

	mutex          sync.Mutex
	memorySize     int
	residentBlocks list.List // Oldest first.
	obsoletePaths  []string
	fileCount      int
}

// block is guarded by the mutex of its store.
type block struct {
	start      uint64 // The offset in its stream, which is constant.
	content    []byte // Nil once spilled or released. Bytes are only ever appended.
	element    *list.Element
	path       string
	checksum   uint32
	size       int  // Set, with checksum, once the block is in its file.
	isClosed   bool // Set once it is being spilled.
	isReleased bool
}

func newBlockStore(directory string) *blockStore {
	return &blockStore{directory: directory, spillSize: defaultSpillSize, fullSize: defaultFullSize, hasWork: wakeup.NewSignal()}
}

func (s *blockStore) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memorySize >= s.fullSize
}

// appendToBlock returns the number of bytes of data that b has taken.
func (s *blockStore) appendToBlock(b *block, data []byte) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isClosed {
		return 0
	}
	data = data[:min(len(data), blockSize-len(b.content))]
	if size := len(b.content) + len(data); size > cap(b.content) {
		// append would grow in smaller steps, and beyond blockSize.
		b.content = append(make([]byte, 0, min(2*size, blockSize)), b.content...)
	}
	b.content = append(b.content, data...)
	if b.element == nil {
		b.element = s.residentBlocks.PushBack(b)
	}
	if s.memorySize += len(data); s.memorySize > s.spillSize {
		s.hasWork.NotifyReceiver()
	}
	return len(data)
}

func (s *blockStore) readBlock(b *block) ([]byte, error) {
	s.mutex.Lock()
	state := *b
	s.mutex.Unlock()
	if state.isReleased {
		return nil, errDropped
	}
	if state.path == "" {
		return state.content, nil
	}
	content, err := os.ReadFile(state.path)
	if err != nil {
		return nil, fmt.Errorf("cannot read its copy: %w", err)
	}
	if checksum := crc32.ChecksumIEEE(content); checksum != state.checksum || len(content) != state.size {
		return nil, fmt.Errorf("has a corrupt copy: %s has %d bytes and checksum %08x, expected %d and %08x", state.path, len(content), checksum, state.size, state.checksum)
	}
	return content, nil
}

func (s *blockStore) releaseBlocks(blocks []*block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range blocks {
		b.isReleased = true
		s.evictBlockLocked(b)
		if b.path != "" {
			s.obsoletePaths = append(s.obsoletePaths, b.path)
			s.hasWork.NotifyReceiver()
		}
	}
}

func (s *blockStore) evictBlockLocked(b *block) {
	if b.element != nil {
		s.residentBlocks.Remove(b.element)
	}
	s.memorySize -= len(b.content)
	b.content, b.element = nil, nil
}

// runSpiller writes and removes files until ctx ends.
func (s *blockStore) runSpiller(ctx context.Context) {
	for ctx.Err() == nil {
		s.removeObsoleteFiles()
		hasSpilled, err := s.spillOldestBlock()
		if hasSpilled {
			continue
		}
		wakeUp, retry := s.hasWork, (<-chan time.Time)(nil)
		if err != nil {
			slog.Warn("event log backups stay in memory", "error", err)
			wakeUp, retry = nil, time.After(spillRetryDelay)
		}
		select {
		case <-ctx.Done():
		case <-wakeUp:
		case <-retry:
		}
	}
}

func (s *blockStore) removeObsoleteFiles() {
	s.mutex.Lock()
	paths := s.obsoletePaths
	s.obsoletePaths = nil
	s.mutex.Unlock()
	for _, path := range paths {
		os.Remove(path)
	}
}

// spillOldestBlock moves one block to disk if memory use exceeds spillSize.
func (s *blockStore) spillOldestBlock() (hasSpilled bool, err error) {
	s.mutex.Lock()
	if s.memorySize <= s.spillSize || s.residentBlocks.Len() == 0 {
		s.mutex.Unlock()
		return false, nil
	}
	b := s.residentBlocks.Front().Value.(*block)
	b.isClosed = true
	s.fileCount++
	content, path := b.content, filepath.Join(s.directory, strconv.Itoa(s.fileCount))
	s.mutex.Unlock()

	checksum := crc32.ChecksumIEEE(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		os.Remove(path)
		return false, err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isReleased {
		s.obsoletePaths = append(s.obsoletePaths, path)
	} else {
		b.path, b.size, b.checksum = path, len(content), checksum
		s.evictBlockLocked(b)
	}
	return true, nil
}
