package artifact

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

const (
	// initialStallTimeout is how long a source may be silent before a read moves to another one.
	// It doubles, up to maxStallTimeout, whenever a known holder times out, so slow links still work.
	initialStallTimeout = time.Second
	maxStallTimeout     = 16 * time.Second
)

type readOptions struct {
	hint locationHint
	// verifyFirst and reader are as in pb.ReadArtifactRequest.
	verifyFirst bool
	reader      string
}

// contentRead is one read of an artifact. After a failure it continues at the same offset from
// another source.
type contentRead struct {
	readOptions
	remote       *Remote
	id           contentID
	destination  io.Writer
	offset       int64
	stallTimeout time.Duration
	writeError   error
}

// readContent writes id.size bytes to destination. The caller verifies them. source is the node that
// served or redirected the last request, and so had a copy.
func (r *Remote) readContent(ctx context.Context, id contentID, options readOptions, destination io.Writer) (source *member, err error) {
	read := &contentRead{readOptions: options, remote: r, id: id, destination: destination, stallTimeout: initialStallTimeout}
	for _, path := range r.listLikelyRoutes(id.digest, options.hint) {
		if read.tryRoute(ctx, path) {
			return path.target, read.writeError
		}
	}
	for {
		path, err := r.findHolder(ctx, id, options.hint)
		if err != nil {
			return nil, err
		}
		if read.tryRoute(ctx, path) {
			return path.target, read.writeError
		}
		read.stallTimeout = min(2*read.stallTimeout, maxStallTimeout)
		if !wakeup.SleepFor(ctx, retryInterval) {
			return nil, ctx.Err()
		}
	}
}

// listLikelyRoutes returns direct routes to the node of hint and the predicted replicas, and then a
// relayed route to that node if its link is suspect.
func (r *Remote) listLikelyRoutes(name digest, hint locationHint) []route {
	view := r.getView()
	sources := view.selectReplicas(name, hint.group, (*member).acceptsReplicas)
	producer := view.membersByName[hint.node]
	if producer != nil {
		sources = slices.Insert(slices.DeleteFunc(sources, func(m *member) bool { return m == producer }), 0, producer)
	}
	var routes []route
	for _, m := range sources {
		if !r.isSelf(m) && r.isResponsive(m) {
			routes = append(routes, route{target: m})
		}
	}
	if producer != nil && producer.isAlive() && r.suspects.containsMember(producer) {
		if relay := r.selectRelay(producer); relay != nil {
			routes = append(routes, route{producer, relay})
		}
	}
	return routes
}

// tryRoute reports whether the read has ended, by completion or with writeError.
func (c *contentRead) tryRoute(ctx context.Context, path route) bool {
	request := &pb.ReadArtifactRequest{VerifyFirst: c.verifyFirst, Reader: c.reader}
	redirect, hasEnded := c.streamContent(ctx, path, request)
	if redirect == "" {
		return hasEnded
	}
	if parent := c.remote.getView().membersByName[redirect]; parent != nil && c.remote.isResponsive(parent) {
		if _, hasEnded = c.streamContent(ctx, route{target: parent}, &pb.ReadArtifactRequest{IsRedirected: true}); hasEnded {
			return true
		}
	}
	// The distribution tree has failed, but its root has a copy.
	c.reader, request.Reader = "", ""
	_, hasEnded = c.streamContent(ctx, path, request)
	return hasEnded
}

// streamContent completes request with the content that is still missing, and sends it.
func (c *contentRead) streamContent(ctx context.Context, path route, request *pb.ReadArtifactRequest) (redirect string, hasEnded bool) {
	request.Digest, request.Size, request.Offset = c.id.digest[:], c.id.size, c.offset
	redirect, err := c.remote.callRead(ctx, path, request, c.stallTimeout, func(content []byte) error {
		if len(content) > 0 {
			_, c.writeError = c.destination.Write(content)
			c.offset += int64(len(content))
		}
		return c.writeError
	})
	if err != nil && c.writeError == nil && ctx.Err() == nil && path.relay == nil && !errors.Is(err, errAbsent) {
		c.remote.suspects.addMember(path.target, suspicionDuration)
	}
	return redirect, c.writeError != nil || err == nil && redirect == ""
}

// callRead passes the content of each response to handle, an empty one for a keepalive. It fails if the
// source is silent for stallTimeout. Without an error or a redirect, the content is complete.
func (r *Remote) callRead(ctx context.Context, path route, request *pb.ReadArtifactRequest, stallTimeout time.Duration,
	handle func(content []byte) error,
) (redirect string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallTimeout, cancel)
	defer watchdog.Stop()
	var target transport.Target
	target, request.ForwardTo = path.getFirstHop()
	missingSize := request.GetSize() - request.GetOffset()
	var response pb.ReadArtifactResponse
	err = r.streams.CallPeer(ctx, target, request, func(stream *transport.Stream) error {
		buffer := bufferPool.Get().(*[chunkSize]byte)
		defer bufferPool.Put(buffer)
		for {
			response.Reset()
			if err := stream.ReceiveMessage(&response); err != nil || response.GetIsEnd() {
				return err
			}
			size := int64(response.GetContentSize())
			if limit := min(missingSize, chunkSize); size > limit {
				return fmt.Errorf("source sent %d bytes, expected at most %d", size, limit)
			}
			if err := stream.ReceiveContent(buffer[:size]); err != nil {
				return err
			}
			watchdog.Stop()
			missingSize -= size
			if err := handle(buffer[:size]); err != nil || size > 0 && missingSize == 0 {
				return err
			}
			watchdog.Reset(stallTimeout)
		}
	})
	switch {
	case err != nil || response.GetRedirect() != "":
		return response.GetRedirect(), err
	case response.GetIsAbsent():
		return "", errAbsent
	case response.GetError() != "" || missingSize != 0:
		return "", fmt.Errorf("%s ended the read with %d bytes missing: %s", target.Name, missingSize, response.GetError())
	}
	return "", nil
}
