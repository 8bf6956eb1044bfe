package transport

import (
	"io"
	"time"

	"allstop/internal/net/identity"
)

const (
	// maxStreamMessageSize bounds a message of a Stream. Content of any size may follow it.
	maxStreamMessageSize = 64 << 10
	// tlsRecordSize is the most content that crypto/tls passes to one system call.
	tlsRecordSize = 16 << 10
)

// Stream carries one call at a time: a request, and responses that raw content may follow. Its user's
// goroutine reads and writes the TLS connection itself, so a call costs neither the goroutine switches
// nor the copies of gRPC. journal/artifact-store.md has the figures.
type Stream struct {
	connection *connection
	decoder    frameDecoder

	// These fields belong to a StreamPool.
	hasResponse bool
	idleTimer   *time.Timer // Nil during the first call.
}

func newStream(c *connection) *Stream {
	return &Stream{connection: c, decoder: frameDecoder{reader: c.Conn, maxSize: maxStreamMessageSize}}
}

// HandleStreams admits streams from peers with one of roles. It must be called before ServeConnections.
// serveCall receives and answers one request. It is repeated until it fails, which closes the stream.
// All handshakes of the server then yield to control work, as bulk data does.
func (s *Server) HandleStreams(roles []identity.Role, serveCall func(*Stream) error) {
	s.services[laneStream] = service{roles: roles, accept: func(c *connection) {
		defer c.Close()
		for stream := newStream(c); ; {
			if err := serveCall(stream); err != nil {
				return
			}
		}
	}}
}

// SendMessage writes message and then content, whose size message must specify.
func (s *Stream) SendMessage(message Message, content []byte) (err error) {
	record := acquireBuffer()
	defer releaseBuffer(record)
	if *record, err = appendFrame(*record, message); err != nil {
		return err
	}
	headSize := min(len(content), max(0, tlsRecordSize-len(*record)))
	*record = append(*record, content[:headSize]...)
	if headSize < len(content) {
		defer s.connection.corkSocket()()
	}
	if _, err = s.connection.Write(*record); err == nil {
		_, err = s.connection.Write(content[headSize:])
	}
	return err
}

// ReceiveMessage decodes the next message.
func (s *Stream) ReceiveMessage(message DecodableMessage) error {
	frame, err := s.decoder.readFrame()
	if err != nil {
		return err
	}
	s.hasResponse = true
	err = message.UnmarshalVT(frame)
	// The frame may be in a large pooled buffer, which an idle stream must not hold.
	releaseBuffer(s.decoder.frame)
	s.decoder.frame = nil
	return err
}

// ReceiveContent fills buffer with the content that follows a message.
func (s *Stream) ReceiveContent(buffer []byte) error {
	_, err := io.ReadFull(s.connection, buffer)
	return err
}
