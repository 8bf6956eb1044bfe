package kernel

import (
	"hash/crc32"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

var (
	trafficChecksum uint32
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
)

// segment is the data of one write, or the error that ends the stream.
type segment struct {
	arrivalTime time.Time
	data        []byte
	err         error
}

// Socket is one end of a TCP connection. Its send buffer has no limit, so a write never blocks.
type Socket struct {
	// ResumeTime is the time before which nothing that is written leaves the socket.
	ResumeTime time.Time

	process *Process
	peer    *Socket
	route   *Route
	// incoming is in the order of the writes, so a late segment delays those after it.
	incoming []segment
	// readTimer wakes the reader.
	readTimer    *time.Timer
	readDeadline time.Time
	// err is set once the socket is closed or reset.
	err error
}

func (p *Process) newSocket(route *Route) *Socket {
	socket := &Socket{process: p, route: route, readTimer: time.NewTimer(0)}
	p.sockets = append(p.sockets, socket)
	return socket
}

// ListSockets returns the open sockets of p.
func (p *Process) ListSockets() []*Socket { return slices.Clone(p.sockets) }

// GetPeer returns the other end of the connection.
func (s *Socket) GetPeer() *Socket { return s.peer }

func (s *Socket) Read(buffer []byte) (int, error) {
	s.process.waitForResume()
	for s.err == nil {
		now, wakeTime := time.Now(), s.readDeadline
		if !wakeTime.IsZero() && !now.Before(wakeTime) {
			return 0, os.ErrDeadlineExceeded
		}
		if len(s.incoming) > 0 {
			first := &s.incoming[0]
			if !now.Before(first.arrivalTime) {
				size := copy(buffer, first.data)
				if first.data = first.data[size:]; len(first.data) == 0 && first.err == nil {
					s.incoming, s.peer.process.Host.LastContactTime = slices.Delete(s.incoming, 0, 1), now
					return size, nil
				}
				return size, first.err
			}
			if wakeTime.IsZero() || first.arrivalTime.Before(wakeTime) {
				wakeTime = first.arrivalTime
			}
		}
		if !wakeTime.IsZero() {
			s.readTimer.Reset(wakeTime.Sub(now))
		}
		<-s.readTimer.C
	}
	return 0, s.err
}

func (s *Socket) Write(data []byte) (int, error) {
	s.process.waitForResume()
	if s.err != nil {
		return 0, s.err
	}
	trafficChecksum = crc32.Update(trafficChecksum, checksumTable, data)
	if s.peer.err != nil {
		s.peer.sendSegment(segment{err: syscall.ECONNRESET}, s.route.drawArrivalTime(time.Now()))
	} else {
		s.sendSegment(segment{data: slices.Clone(data)}, time.Now())
	}
	return len(data), nil
}

func (s *Socket) sendSegment(sent segment, sendTime time.Time) {
	sendTime = slices.MaxFunc([]time.Time{sendTime, s.ResumeTime, s.process.Host.BootTime}, time.Time.Compare)
	sent.arrivalTime = s.route.drawArrivalTime(sendTime)
	peer := s.peer
	peer.incoming = append(peer.incoming, sent)
	if peer.err == nil && len(peer.incoming) == 1 && (peer.readDeadline.IsZero() || sent.arrivalTime.Before(peer.readDeadline)) {
		peer.readTimer.Reset(time.Until(sent.arrivalTime))
	}
}

// Close sends the end of the stream, unless the host has no power.
func (s *Socket) Close() error {
	if s.err == nil && !time.Now().Before(s.process.Host.BootTime) {
		s.sendSegment(segment{err: io.EOF}, time.Now())
	}
	s.failSocket(net.ErrClosed)
	return nil
}

// ResetConnection fails both ends at once, and drops the data in flight.
func (s *Socket) ResetConnection() {
	s.failSocket(syscall.ECONNRESET)
	s.peer.failSocket(syscall.ECONNRESET)
}

func (s *Socket) failSocket(err error) {
	s.err, s.incoming = err, nil
	s.readTimer.Reset(0)
	s.process.sockets = slices.DeleteFunc(s.process.sockets, func(other *Socket) bool { return other == s })
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return address(s.process.Host.Name + ":0") }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.peer.LocalAddr() }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(time.Time) error { return nil }

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	s.readTimer.Reset(0)
	return nil
}
