package artifact

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

const (
	// initialStallTimeout is how long a source may be silent before a read moves to another one.
	// It doubles, up to maxStallTimeout, whenever a known holder times out, so slow links still work.
	initialStallTimeout = time.Second
	maxStallTimeout     = 16 * time.Second
	// maxRedirectCount exceeds the depth of any distribution tree, and ends cycles.
	maxRedirectCount = 16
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
	origin := path
	for redirectCount := 0; ctx.Err() == nil; redirectCount++ {
		redirect, err := c.streamContent(ctx, path, path != origin)
		if c.writeError != nil || err == nil && redirect == "" {
			return true
		}
		if err != nil && ctx.Err() == nil && path.relay == nil && status.Code(err) != codes.NotFound {
			c.remote.suspects.addMember(path.target, suspicionDuration)
		}
		next := c.remote.getView().membersByName[redirect]
		switch {
		case c.reader == "" || redirectCount == 0 && err != nil:
			return false
		case next != nil && c.remote.isResponsive(next) && redirectCount < maxRedirectCount:
			path = route{target: next}
		default:
			// The distribution tree has failed, but its root has a copy.
			path, c.reader = origin, ""
		}
	}
	return false
}

// streamContent makes one Read call. Without an error or a redirect, the content is complete.
func (c *contentRead) streamContent(ctx context.Context, path route, isRedirected bool) (redirect string, err error) {
	client, forwardTo, err := c.remote.connectRoute(path)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.stallTimeout, cancel)
	defer watchdog.Stop()
	stream, err := client.Read(ctx, &pb.ReadArtifactRequest{
		ForwardTo: forwardTo, Digest: c.id.digest[:], Size: c.id.size, Offset: c.offset,
		VerifyFirst: c.verifyFirst, Reader: c.reader, IsRedirected: isRedirected,
	})
	if err != nil {
		return "", err
	}
	for chunk := new(pb.ArtifactChunk); ; {
		// Decoding appends to the buffer of the previous chunk.
		chunk.Content = chunk.Content[:0]
		err := stream.RecvMsg(chunk)
		watchdog.Stop()
		endOffset := c.offset + int64(len(chunk.GetContent()))
		switch {
		case errors.Is(err, io.EOF) && c.offset == c.id.size:
			return "", nil
		case err != nil || chunk.GetRedirect() != "":
			return chunk.GetRedirect(), err
		case endOffset > c.id.size:
			return "", fmt.Errorf("source sent %d bytes, expected %d", endOffset, c.id.size)
		}
		if _, c.writeError = c.destination.Write(chunk.GetContent()); c.writeError != nil {
			return "", c.writeError
		}
		c.offset = endOffset
		watchdog.Reset(c.stallTimeout)
	}
}
