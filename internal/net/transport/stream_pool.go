package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	streamIdleTimeout = time.Minute
	// maxIdleStreamCount bounds the unused streams to one peer.
	maxIdleStreamCount = 32
	// streamDialDelay, for each stream that a peer already has, is how long a call waits for one of
	// them before it dials another. Short calls therefore share few streams, and long ones block none.
	streamDialDelay = 4 * time.Millisecond
)

// StreamPool reuses Streams for successive calls. It is safe for concurrent use.
type StreamPool struct {
	dialer *Dialer
	peers  sync.Map // Target -> *peerStreams
}

type peerStreams struct {
	idle chan *Stream // Oldest first.
	// dialPermit admits one dial at a time, so that a slow peer causes no burst of handshakes.
	dialPermit chan struct{}
	openCount  atomic.Int32
}

// NewStreamPool returns a pool whose streams end when dialer is closed.
func NewStreamPool(dialer *Dialer) *StreamPool {
	return &StreamPool{dialer: dialer}
}

// CallPeer sends request, which must be idempotent, to target. receive reads all responses, or
// returns an error, which closes the stream. So does the end of ctx. receive is called again if a
// reused stream fails before the first response, as after a restart of target.
func (p *StreamPool) CallPeer(ctx context.Context, target Target, request Message, receive func(*Stream) error) error {
	found, isKnown := p.peers.Load(target)
	if !isKnown {
		found, _ = p.peers.LoadOrStore(target, &peerStreams{idle: make(chan *Stream, maxIdleStreamCount), dialPermit: make(chan struct{}, 1)})
	}
	peer := found.(*peerStreams)
	for ctx.Err() == nil {
		stream, err := peer.acquireStream(ctx, p.dialer, target)
		if err != nil {
			return err
		}
		stopInterrupt := context.AfterFunc(ctx, func() { stream.connection.Close() })
		stream.hasResponse = false
		if err = stream.SendMessage(request, nil); err == nil {
			err = receive(stream)
		}
		if stopInterrupt() && err == nil {
			peer.releaseStream(stream)
			return nil
		}
		peer.closeStream(stream)
		if err != nil && ctx.Err() != nil {
			break
		}
		if err == nil || stream.hasResponse || stream.idleTimer == nil {
			return err
		}
	}
	return ctx.Err()
}

// IsConnected reports whether a stream to target is open.
func (p *StreamPool) IsConnected(target Target) bool {
	found, isKnown := p.peers.Load(target)
	return isKnown && found.(*peerStreams).openCount.Load() > 0
}

// dialStream outlives the call that caused it, so that a slow first contact serves the next call.
func (p *peerStreams) dialStream(dialer *Dialer, target Target) (*Stream, error) {
	c, err := dialer.dialLane(context.Background(), target, laneStream)
	if err != nil {
		return nil, err
	}
	p.openCount.Add(1)
	return newStream(c), nil
}

func (p *peerStreams) acquireStream(ctx context.Context, dialer *Dialer, target Target) (*Stream, error) {
	select {
	case stream := <-p.idle:
		stream.idleTimer.Stop()
		return stream, nil
	default:
	}
	type dialResult struct {
		stream *Stream
		err    error
	}
	results, abandoned := make(chan dialResult), make(chan struct{})
	defer close(abandoned)
	dialTimer := time.NewTimer(time.Duration(p.openCount.Load()) * streamDialDelay)
	defer dialTimer.Stop()
	for dialPermit := chan struct{}(nil); ; {
		select {
		case stream := <-p.idle:
			stream.idleTimer.Stop()
			return stream, nil
		case <-dialTimer.C:
			dialPermit = p.dialPermit
		case dialPermit <- struct{}{}:
			dialPermit = nil
			go func() {
				defer func() { <-p.dialPermit }()
				stream, err := p.dialStream(dialer, target)
				select {
				case results <- dialResult{stream, err}:
				case <-abandoned:
					if err == nil {
						p.releaseStream(stream)
					}
				}
			}()
		case result := <-results:
			return result.stream, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *peerStreams) releaseStream(stream *Stream) {
	stream.idleTimer = time.AfterFunc(streamIdleTimeout, func() {
		select {
		case oldest := <-p.idle:
			p.closeStream(oldest)
		default:
		}
	})
	select {
	case p.idle <- stream:
	default:
		p.closeStream(stream)
	}
}

func (p *peerStreams) closeStream(stream *Stream) {
	if stream.idleTimer != nil {
		stream.idleTimer.Stop()
	}
	stream.connection.Close()
	p.openCount.Add(-1)
}
