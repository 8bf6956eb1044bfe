// Package transport connects the members and users of a pool over mutually authenticated TLS 1.3.
//
// A member listens on one TCP port. The ALPN name "allstop/VERSION/LANE" selects a Lane, such as
// gRPC or control frames, and each is a separate TCP connection, so bulk data never queues ahead of
// control frames. After the TLS handshake the server sends an admission frame: empty if it admits the
// client, otherwise the reason for refusal. No handler sees a connection before it is admitted.
//
// A Link carries frames in order between two processes. Sending never blocks, and every buffer is bounded.
package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"allstop/internal/net/identity"
)

// ProtocolVersion is the version of everything sent over a connection. Both ends must have the same.
const ProtocolVersion = 9

const (
	protocolPrefix = "allstop/"
	// connectTimeout allows for one retransmission of a lost SYN.
	connectTimeout = 2500 * time.Millisecond
	// handshakeTimeout is long because a saturated machine may have hundreds of handshakes to finish.
	handshakeTimeout = 10 * time.Second
)

// ErrRefused marks a connection that a retry cannot establish, because one end does not accept the
// protocol version, certificate or role of the other.
var ErrRefused = errors.New("connection not authorized")

// tcpKeepAlive only reclaims the sockets of vanished peers; the layers above detect failures.
var tcpKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Minute, Interval: 15 * time.Second, Count: 4}

// Lane is a class of traffic that has its own connections. Its value ends their ALPN name.
type Lane string

const (
	// LaneControl carries heartbeats and epoch frames between a node and a controller.
	LaneControl Lane = "control"
	// LaneBulk carries all other frames between a node and a controller.
	LaneBulk Lane = "bulk"
	// LanePeer carries mesh frames between two nodes.
	LanePeer Lane = "peer"
	// LaneRaft carries the streams between controllers.
	LaneRaft Lane = "raft"
	// LaneRouter carries mesh frames to and from a router.
	LaneRouter Lane = "router"
	// LaneShortcut carries envelopes between two nodes that have agreed to a direct link.
	LaneShortcut Lane = "shortcut"
	// LaneTrunk carries mesh frames from one router to another.
	LaneTrunk Lane = "trunk"

	// These lanes carry gRPC, the calls of a Stream, and the two halves of a tunnel.
	laneGRPC         Lane = "grpc"
	laneStream       Lane = "stream"
	laneTunnelCaller Lane = "tunnel-caller"
	laneTunnelCallee Lane = "tunnel-callee"
	// laneControllerTunnel carries a user's connection to another controller.
	laneControllerTunnel Lane = "controller-tunnel"
)

func formatProtocol(version int, lane Lane) string {
	return fmt.Sprintf("%s%d/%s", protocolPrefix, version, lane)
}

// parseProtocol returns the lane that an ALPN name selects.
func parseProtocol(protocol string) (Lane, error) {
	version, name, _ := strings.Cut(strings.TrimPrefix(protocol, protocolPrefix), "/")
	if protocol != formatProtocol(ProtocolVersion, Lane(name)) {
		return "", fmt.Errorf("client has protocol version %q, server has version %d: install the same allstop release on both", version, ProtocolVersion)
	}
	return Lane(name), nil
}

// newTLSConfig returns the configuration of either end. crypto/tls checks that the peer holds the
// key of its certificate; the caller must pass that certificate to Credentials.VerifyPeer.
func newTLSConfig(credentials *identity.Credentials, protocol string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{protocol},
		// Go's default adds ML-KEM, which costs a quarter more CPU and 4 KiB for each link.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return credentials.GetCertificate(), nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return credentials.GetCertificate(), nil
		},
	}
}

// chooseTLSConfig negotiates any version and lane, so that the admission frame can explain a mismatch.
func (s *Server) chooseTLSConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	index := slices.IndexFunc(hello.SupportedProtos, func(protocol string) bool { return strings.HasPrefix(protocol, protocolPrefix) })
	if index < 0 {
		return nil, fmt.Errorf("client offers the protocols %q, expected one that starts with %q", hello.SupportedProtos, protocolPrefix)
	}
	config := newTLSConfig(s.credentials, hello.SupportedProtos[index])
	if _, servesBulkData := s.services[laneStream]; servesBulkData {
		// Both costly steps of the handshake yield to all other work.
		handshakeThrottle.waitForAdmission()
		config.VerifyConnection = func(tls.ConnectionState) error {
			handshakeThrottle.waitForAdmission()
			return nil
		}
	}
	return config, nil
}

func readAdmission(reader io.Reader) error {
	reason, err := readTextFrame(reader)
	if reason != "" {
		return fmt.Errorf("%w: %s", ErrRefused, reason)
	}
	return err
}
