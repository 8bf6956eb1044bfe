package artifact

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	// initialStallTimeout is how long a source may be silent before a read moves to another one.
	// It doubles, up to maxStallTimeout, whenever all sources have timed out, so slow links still work.
	initialStallTimeout = time.Second
	maxStallTimeout     = 16 * time.Second
	// likelyHolderTimeout is how long a read without progress waits for live nodes that should have a copy
	// before it asks all the others. When the pool is slow, such searches on every node would overwhelm it.
	likelyHolderTimeout = 30 * time.Second
	// hungHolderTimeout replaces it for a node whose disk has already let a read time out.
	hungHolderTimeout = 3 * initialStallTimeout
)

type readOptions struct {
	hint locationHint
	// isRecomputable limits the read to the node of hint, and the readers that it redirects to.
	isRecomputable bool
	// failedHolder, unless it is empty, counts as dead in a search.
	failedHolder ids.Node
	// verifyFirst and reader are as in pb.ReadArtifactRequest.
	verifyFirst bool
	reader      ids.Node
	// setQueueDepth, if set, receives each change of the queue_depth at which the read waits.
	setQueueDepth func(depth uint32)
}

// contentRead is one read of an artifact. After a failure it continues at the same offset from
// another source.
type contentRead struct {
	readOptions
	remote       *Remote
	id           contentID
	handleChunk  chunkHandler
	offset       int64
	stallTimeout time.Duration
	writeError   error
	// isAbsent holds the fingerprints of the nodes that have answered that they have no copy.
	isAbsent map[uint64]bool
	wait     waitState
}

// readContent passes id.size bytes to handleChunk. The caller verifies them. source is the node that
// served or redirected the last request, and so had a copy.
func (r *Remote) readContent(ctx context.Context, id contentID, options readOptions, handleChunk chunkHandler) (source *member, err error) {
	read := &contentRead{readOptions: options, remote: r, id: id, handleChunk: handleChunk, stallTimeout: initialStallTimeout, isAbsent: map[uint64]bool{}}
	read.wait.recordProgress()
	var found *member // by the last search
	for round := 0; ; round++ {
		holders := r.listLikelyHolders(id.digest, options)
		if found != nil {
			holders = slices.Insert(slices.DeleteFunc(holders, func(m *member) bool { return isSameIncarnation(m, found) }), 0, found)
		}
		for _, m := range holders {
			if read.tryHolder(ctx, m, round) {
				return m, read.writeError
			}
		}
		view := r.getView()
		holders = slices.DeleteFunc(holders, func(m *member) bool { return read.isAbsent[computeFingerprint(m)] || !view.isCurrent(m) })
		if round > 0 && !wakeup.SleepFor(ctx, retryInterval) {
			return nil, ctx.Err()
		}
		options.failedHolder = r.findHungHolder(view, holders, read.wait.getDuration())
		if isOverdue := read.wait.getDuration() > likelyHolderTimeout; len(holders) == 0 || isOverdue || options.failedHolder != "" {
			if isOverdue && options.failedHolder == "" {
				options.failedHolder = view.findIsolatedNode()
			}
			if found, err = r.findHolder(ctx, id, options); err != nil {
				return nil, err
			}
			delete(read.isAbsent, computeFingerprint(found))
		}
		if err := read.wait.checkDeadline(r, "the read of "+id.digest.String(), holders); err != nil {
			return nil, err
		}
		if round > 0 {
			read.stallTimeout = min(2*read.stallTimeout, maxStallTimeout)
		}
	}
}

// listLikelyHolders returns the node of hint and the predicted replicas, without this node and dead ones.
func (r *Remote) listLikelyHolders(name digest, options readOptions) (holders []*member) {
	view, hint := r.getView(), options.hint
	if !options.isRecomputable {
		holders = view.selectReplicas(name, hint.group, (*member).acceptsReplicas)
	}
	if producer := view.membersByName[hint.node]; producer != nil {
		holders = slices.Insert(slices.DeleteFunc(holders, func(m *member) bool { return m == producer }), 0, producer)
	} else if r.local != nil && len(holders) > 0 {
		// The readers of a workspace file share the work of its replicas.
		first := r.local.groups.nameHash % uint64(len(holders))
		// With a replica in each of three zones, a node then connects to a third of the pool.
		if self := view.membersByName[r.local.name]; self != nil {
			if index := slices.IndexFunc(holders, func(m *member) bool { return m.domains.SharesZone(self.domains) }); index >= 0 {
				first = uint64(index)
			}
		}
		holders[0], holders[first] = holders[first], holders[0]
	}
	return slices.DeleteFunc(holders, func(m *member) bool { return r.isSelf(m) || m.isDead() })
}

// tryHolder reports whether the read has ended, by completion or with writeError. The first round skips a node that has just failed.
func (c *contentRead) tryHolder(ctx context.Context, holder *member, round int) bool {
	if c.isAbsent[computeFingerprint(holder)] || round == 0 && !c.remote.isResponsive(holder) {
		return false
	}
	request := &pb.ReadArtifactRequest{VerifyFirst: c.verifyFirst, Reader: c.reader}
	redirect, hasEnded := c.requestReferral(ctx, holder), false
	if redirect != "" {
		c.stallTimeout = max(c.stallTimeout, parentStallTimeout)
	} else if redirect, hasEnded = c.streamContent(ctx, holder, request); redirect == "" {
		return hasEnded
	}
	if parent := c.remote.getView().membersByName[redirect]; parent != nil && c.remote.isResponsive(parent) {
		if !c.remote.peers.GetStatus(redirect).HasStream {
			c.stallTimeout = max(c.stallTimeout, parentStallTimeout)
		}
		if _, hasEnded = c.streamContent(ctx, parent, &pb.ReadArtifactRequest{IsRedirected: true}); hasEnded {
			return true
		}
	}
	// The distribution tree has failed, but its root has a copy.
	c.reader, request.Reader = "", ""
	_, hasEnded = c.streamContent(ctx, holder, request)
	return hasEnded
}

// streamContent completes request with the content that is still missing, and sends it.
func (c *contentRead) streamContent(ctx context.Context, source *member, request *pb.ReadArtifactRequest) (redirect ids.Node, hasEnded bool) {
	request.Digest, request.Size, request.Offset = c.id.digest[:], c.id.size, c.offset
	defer c.publishQueueDepth(0)
	c.publishQueueDepth(1)
	release, err := c.remote.acquireReadPermit(ctx, source, request)
	if err != nil {
		return "", false
	}
	c.publishQueueDepth(0)
	redirect, err = c.remote.callRead(ctx, source, request, c.stallTimeout, func(chunk *pb.ArtifactChunk, queueDepth uint32) error {
		c.publishQueueDepth(queueDepth)
		if chunk.Size > 0 {
			c.remote.hungHolders.Delete(source.GetName())
			c.writeError = c.handleChunk(chunk)
			c.offset += int64(chunk.Size)
		}
		c.wait.recordProgress()
		return c.writeError
	})
	hasAnswered := err == nil || errors.Is(err, errAbsent)
	release(!hasAnswered && c.writeError == nil && ctx.Err() == nil)
	if hasAnswered {
		c.isAbsent[computeFingerprint(source)] = err != nil
	}
	return redirect, c.writeError != nil || err == nil && redirect == ""
}

func (c *contentRead) publishQueueDepth(depth uint32) {
	if c.setQueueDepth != nil {
		c.setQueueDepth(depth)
	}
}

// callRead passes the chunk of each response to handle, an empty one for a keepalive. It fails if the
// source is silent for stallTimeout. Without an error or a redirect, the content is complete.
func (r *Remote) callRead(ctx context.Context, source *member, request *pb.ReadArtifactRequest, stallTimeout time.Duration,
	handle func(chunk *pb.ArtifactChunk, queueDepth uint32) error,
) (redirect ids.Node, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	missingSize := request.GetSize() - request.GetOffset()
	var response pb.ReadArtifactResponse
	receiveContent := func(stream *transport.Stream, size int64) error {
		// The wait for this node's own processor is no stall of the source.
		watchdog.Stop()
		yieldBeforeChunk(int(size))
		buffer := bufferPool.Get().(*[chunkSize]byte)
		defer bufferPool.Put(buffer)
		watchdog.Reset(stallTimeout)
		content := buffer[:response.GetContentSize()]
		if err := stream.ReceiveContent(content); err != nil {
			return err
		}
		watchdog.Stop()
		missingSize -= size
		return handle(&pb.ArtifactChunk{Size: uint32(size), Content: content}, response.GetQueueDepth())
	}
	err = r.peers.CallStream(ctx, source.GetName(), request, func(stream *transport.Stream) error {
		for {
			response.Reset()
			if err := stream.ReceiveMessage(&response); err != nil || response.GetIsEnd() {
				return err
			}
			size := int64(response.GetChunkSize())
			if limit := min(missingSize, chunkSize); size > limit || int64(response.GetContentSize()) > size {
				return fmt.Errorf("source sent a chunk of %d bytes in %d bytes, expected at most %d", size, response.GetContentSize(), limit)
			}
			if err := receiveContent(stream, size); err != nil || size > 0 && missingSize == 0 {
				return err
			}
			if response.GetQueueDepth() > 0 {
				watchdog.Reset(stallTimeout + 2*queueNoticeInterval)
			} else {
				watchdog.Reset(stallTimeout)
			}
		}
	})
	switch {
	case err != nil || response.GetRedirect() != "":
		return response.GetRedirect(), err
	case response.GetIsAbsent():
		return "", errAbsent
	case response.GetError() != "" || missingSize != 0:
		return "", fmt.Errorf("%s ended the read with %d bytes missing: %s", source.GetName(), missingSize, response.GetError())
	}
	return "", nil
}
