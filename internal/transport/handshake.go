// Package transport connects the members and users of a pool over mutually authenticated TLS 1.3.
//
// A member listens on one TCP port. The ALPN name "allstop/VERSION/SERVICE" selects gRPC or a lane
// of framed links, and each is a separate TCP connection, so bulk data never queues ahead of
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
	"strings"
	"time"

	"allstop/internal/identity"
)

// ProtocolVersion is the version of everything sent over a connection. Both ends must have the same.
const ProtocolVersion = 3

const (
	protocolPrefix = "allstop/"
	grpcService    = "grpc"
	// connectTimeout allows for one retransmission of a lost SYN.
	connectTimeout = 2500 * time.Millisecond
	// handshakeTimeout is long because a saturated machine may have hundreds of handshakes to finish.
	handshakeTimeout = 10 * time.Second
	maxRefusalSize   = 1024
)

// ErrRefused marks a connection that a retry cannot establish, because one end does not accept the
// protocol version, certificate or role of the other.
var ErrRefused = errors.New("connection not authorized")

// tcpKeepAlive only reclaims the sockets of vanished peers; the layers above detect failures.
var tcpKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Minute, Interval: 15 * time.Second, Count: 4}

// Lane is a class of traffic that has its own connections.
type Lane uint8

const (
	// LaneControl carries heartbeats and epoch frames between a node and a controller.
	LaneControl Lane = iota
	// LaneBulk carries all other frames between a node and a controller.
	LaneBulk
	// LanePeer carries mesh frames between two nodes.
	LanePeer
	// LaneRaft carries the streams between controllers.
	LaneRaft
	// LaneRouter carries mesh frames to and from a router.
	LaneRouter
	// LaneShortcut carries envelopes between two nodes that have agreed to a direct link.
	LaneShortcut
	// LaneTrunk carries mesh frames from one router to another.
	LaneTrunk
)

// String returns the lane's service name in ALPN.
func (l Lane) String() string {
	return [...]string{LaneControl: "control", LaneBulk: "bulk", LanePeer: "peer", LaneRaft: "raft", LaneRouter: "router", LaneShortcut: "shortcut", LaneTrunk: "trunk"}[l]
}

func formatProtocol(version int, service string) string {
	return fmt.Sprintf("%s%d/%s", protocolPrefix, version, service)
}

// parseProtocol returns the service that an ALPN name selects.
func parseProtocol(protocol string) (string, error) {
	version, service, _ := strings.Cut(strings.TrimPrefix(protocol, protocolPrefix), "/")
	if protocol != formatProtocol(ProtocolVersion, service) {
		return "", fmt.Errorf("client has protocol version %q, server has version %d: install the same allstop release on both", version, ProtocolVersion)
	}
	return service, nil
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

// newServerTLSConfig negotiates any version and service, so that the admission frame can explain a mismatch.
func newServerTLSConfig(credentials *identity.Credentials) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, protocol := range hello.SupportedProtos {
			if strings.HasPrefix(protocol, protocolPrefix) {
				return newTLSConfig(credentials, protocol), nil
			}
		}
		return nil, fmt.Errorf("client offers the protocols %q, expected one that starts with %q", hello.SupportedProtos, protocolPrefix)
	}}
}

// writeAdmission sends one frame, which is empty for a nil refusal. Its layout is the same in every
// protocol version.
func writeAdmission(writer io.Writer, refusal error) error {
	var reason RawMessage
	if refusal != nil {
		reason = RawMessage(refusal.Error())
	}
	frame, err := appendFrame(nil, nil, reason[:min(len(reason), maxRefusalSize)])
	if err == nil {
		_, err = writer.Write(frame)
	}
	return err
}

func readAdmission(reader io.Reader) error {
	decoder := frameDecoder{reader: reader, maxSize: maxRefusalSize}
	reason, err := decoder.readFrame()
	if err == nil && len(reason) > 0 {
		return fmt.Errorf("%w: %s", ErrRefused, reason)
	}
	return err
}
