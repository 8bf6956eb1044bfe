package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// Traffic counts the bytes of a dialer's connections to one address.
type Traffic struct {
	SentSize, ReceivedSize atomic.Int64
}

// CountTraffic makes the dialer count bytes, and returns the function that gives the counters of an
// address. It must precede the first dial.
func (d *Dialer) CountTraffic() (getTraffic func(address string) *Traffic) {
	var counters sync.Map
	getTraffic = func(address string) *Traffic {
		traffic, _ := counters.LoadOrStore(address, &Traffic{})
		return traffic.(*Traffic)
	}
	dial := d.dialSocket
	d.dialSocket = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return countedSocket{wrapSocket(socket), getTraffic(address)}, nil
	}
	return getTraffic
}

type countedSocket struct {
	net.Conn
	traffic *Traffic
}

func (s countedSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.traffic.ReceivedSize.Add(int64(size))
	return size, err
}

func (s countedSocket) Write(buffer []byte) (int, error) {
	size, err := s.Conn.Write(buffer)
	s.traffic.SentSize.Add(int64(size))
	return size, err
}
