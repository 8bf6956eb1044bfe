package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
)

// fetch is a transfer to this node, which concurrent callers share.
type fetch struct {
	temporary atomic.Pointer[temporaryFile] // the content so far
	// isRecomputable is as in readOptions. A loss then concerns only one holder.
	isRecomputable bool
	done           chan struct{}
	err            error // valid once done is closed
}

// fetchTable holds the fetches in progress. The zero value is empty.
type fetchTable struct {
	active sync.Map // contentID -> *fetch
}

// findTemporary returns the file into which id is being fetched, or nil.
func (t *fetchTable) findTemporary(id contentID) *temporaryFile {
	if found, ok := t.active.Load(id); ok {
		return found.(*fetch).temporary.Load()
	}
	return nil
}

// fetchCopy transfers id to this node and pins it for build, or waits for another caller's
// transfer. Without an error, destination has received the verified content too. Otherwise its
// content is undefined. errAbsent means that the caller must look for the local copy again.
func (s *Service) fetchCopy(ctx context.Context, id contentID, build ids.Build, options readOptions, destination io.Writer) (err error) {
	own := &fetch{done: make(chan struct{}), isRecomputable: options.isRecomputable}
	for waitCount := 0; ; waitCount++ {
		found, isShared := s.fetches.active.LoadOrStore(id, own)
		if !isShared {
			break
		}
		shared := found.(*fetch)
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		// The first fetch began before this call, so the artifact may have been written since it searched.
		if shared.err == nil || errors.Is(shared.err, errAbsent) || waitCount > 0 && errors.Is(shared.err, ErrLost) && !shared.isRecomputable {
			return cmp.Or(shared.err, errAbsent)
		}
	}
	defer func() {
		own.err = err
		s.fetches.active.Delete(id)
		close(own.done)
	}()
	if s.store.findCopy(id) != nil {
		return errAbsent
	}
	options.reader = s.name
	err = s.transferCopy(ctx, own, id, build, options, destination)
	if errors.Is(err, ErrCorrupt) {
		// Sources now verify, so that the one with the corrupt copy discards it.
		options.reader, options.verifyFirst = "", true
		err = cmp.Or(s.transferCopy(ctx, own, id, build, options, io.Discard), errAbsent)
	}
	if err != nil && !errors.Is(err, ErrLost) {
		err = fmt.Errorf("fetch artifact %s to %s: %w", id.digest, s.name, err)
	}
	return err
}

func (s *Service) transferCopy(ctx context.Context, own *fetch, id contentID, build ids.Build, options readOptions, destination io.Writer) error {
	temporary, err := s.store.createTemporary(destination)
	if err != nil {
		return err
	}
	defer temporary.close()
	own.temporary.Store(temporary)
	options.setQueueDepth = temporary.queueDepth.Store
	source, err := s.remote.readContent(ctx, id, options, temporary.writeChunk)
	if err != nil {
		return err
	}
	// A write may stall until ctx has ended, and a cancelled sync must not publish the copy then.
	if err := cmp.Or(temporary.flushChunks(), ctx.Err()); err != nil {
		return err
	}
	return s.store.commitFetched(temporary, id, source, build)
}
