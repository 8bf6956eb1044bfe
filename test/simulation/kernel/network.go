package kernel

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	"allstop/internal/base/wakeup"
)

const (
	minLatency = 50 * time.Microsecond
	// minRetransmissionTimeout and synTimeout are those of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	synTimeout               = time.Second
	backlogSize              = 1024
)

// Route is one direction of the path between two hosts.
type Route struct {
	// ResumeTime is the time before which all packets are dropped.
	ResumeTime time.Time
	// Delay is added to the latency.
	Delay time.Duration
	// LossRate is the probability that a packet, or its retransmission, is dropped before LossEndTime.
	LossRate    float64
	LossEndTime time.Time
}

// GetRoute returns the route from h to destination.
func (h *Host) GetRoute(destination *Host) *Route {
	if h.routes[destination.Name] == nil {
		h.routes[destination.Name] = &Route{}
	}
	return h.routes[destination.Name]
}

func (r *Route) drawLatency() time.Duration { return minLatency + r.Delay + rand.N(maxJitter) }

func (r *Route) dropsPacket(sendTime time.Time) bool {
	return sendTime.Before(r.ResumeTime) || r.LossRate > 0 && sendTime.Before(r.LossEndTime) && rand.Float64() < r.LossRate
}

// drawArrivalTime returns when a segment arrives, after retransmissions with exponential backoff.
func (r *Route) drawArrivalTime(sendTime time.Time) time.Time {
	for timeout := minRetransmissionTimeout; r.dropsPacket(sendTime); timeout *= 2 {
		sendTime = sendTime.Add(timeout)
	}
	return sendTime.Add(r.drawLatency())
}

// address is HOST:PORT. A host has one port.
type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

type listener struct {
	process *Process
	address address
	backlog chan *Socket
}

// ListenAtAddress replaces net.Listen.
func ListenAtAddress(listenAddress string) (net.Listener, error) {
	process := GetProcess()
	if process.IsKilled || process.Host.listener != nil {
		return nil, syscall.EADDRINUSE
	}
	process.Host.listener = &listener{process: process, address: address(listenAddress), backlog: make(chan *Socket, backlogSize)}
	return process.Host.listener, nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l.backlog; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if host := l.process.Host; host.listener == l {
		host.listener = nil
		close(l.backlog)
	}
	return nil
}

// DialAddress replaces net.Dialer.DialContext.
func DialAddress(ctx context.Context, dialAddress string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, os.ErrDeadlineExceeded)
	defer cancel()
	name, _, _ := net.SplitHostPort(dialAddress)
	socket, err := GetProcess().connectToHost(ctx, hosts[name])
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: address(dialAddress), Err: err}
	}
	return socket, nil
}

func (p *Process) connectToHost(ctx context.Context, server *Host) (*Socket, error) {
	if server == nil {
		return nil, syscall.EHOSTUNREACH
	}
	outbound, inbound := p.Host.GetRoute(server), server.GetRoute(p.Host)
	for wakeup.SleepFor(ctx, outbound.drawLatency()+inbound.drawLatency()) {
		now := time.Now()
		switch {
		case p.IsKilled || outbound.dropsPacket(now) || inbound.dropsPacket(now) || now.Before(server.AcceptResumeTime) || now.Before(server.BootTime):
			wakeup.SleepFor(ctx, synTimeout)
		case server.listener == nil || len(server.listener.backlog) == backlogSize:
			return nil, syscall.ECONNREFUSED
		default:
			dialed, accepted := p.newSocket(outbound), server.listener.process.newSocket(inbound)
			dialed.peer, accepted.peer = accepted, dialed
			server.listener.backlog <- accepted
			return dialed, nil
		}
	}
	return nil, context.Cause(ctx)
}
