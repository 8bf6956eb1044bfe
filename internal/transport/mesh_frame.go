package transport

import (
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/pb"
)

// Protocol selects the handler of a mesh frame.
type Protocol uint8

const (
	// ProtocolEnvelopes carries messages, spawns and results between shards.
	ProtocolEnvelopes Protocol = iota
	// ProtocolEventLog carries the replication of event logs.
	ProtocolEventLog
	// protocolToCorner and protocolFromCorner carry a pb.ForwardedFrame on its first and second leg.
	protocolToCorner
	protocolFromCorner
	// protocolPing asks for a protocolPong over the same path. Neither has a payload.
	protocolPing
	protocolPong

	handlerCount = protocolToCorner
)

// getAnswerTimeout returns when the echo of a frame is overdue. Envelopes are acknowledged lazily.
func (p Protocol) getAnswerTimeout() time.Duration {
	if p == ProtocolEnvelopes || p == protocolToCorner || p == protocolFromCorner {
		return 2 * MaxLazyDelay
	}
	return tickInterval
}

// hop is the position of a link in the path of a frame.
type hop uint8

const (
	hopDirect hop = iota
	hopToRelay
	hopFromRelay
)

const meshHeaderSize = 2 + 8 + 8

// meshFrame is every frame of a mesh link but the first, which is the sender's pb.Peer.
type meshFrame struct {
	hop      hop
	protocol Protocol
	// sequence counts the frames that the sender has sent to the receiver over direct links, and echo
	// is the last sequence that it has received from it. An echo proves that the direct path works.
	sequence, echo uint64
	// remote is the destination for hopToRelay, and the origin for hopFromRelay.
	remote *pb.Peer
}

func (f *meshFrame) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(f.hop), byte(f.protocol))
	buffer = binary.BigEndian.AppendUint64(buffer, f.sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, f.echo)
	if f.hop != hopDirect {
		remote, _ := f.remote.MarshalVT() // The encoder of a Peer has no error path.
		buffer = protowire.AppendBytes(buffer, remote)
	}
	return buffer
}

func parseMeshFrame(encoded []byte) (frame meshFrame, payload []byte, err error) {
	if len(encoded) < meshHeaderSize {
		return frame, nil, fmt.Errorf("mesh frame has %d bytes, expected at least %d", len(encoded), meshHeaderSize)
	}
	frame = meshFrame{
		hop:      hop(encoded[0]),
		protocol: Protocol(encoded[1]),
		sequence: binary.BigEndian.Uint64(encoded[2:]),
		echo:     binary.BigEndian.Uint64(encoded[10:]),
	}
	if frame.hop > hopFromRelay || frame.protocol > protocolPong {
		return frame, nil, fmt.Errorf("mesh frame has hop %d and protocol %d, expected at most %d and %d", frame.hop, frame.protocol, hopFromRelay, protocolPong)
	}
	payload = encoded[meshHeaderSize:]
	if frame.hop == hopDirect {
		return frame, payload, nil
	}
	remote, size := protowire.ConsumeBytes(payload)
	if size < 0 {
		return frame, nil, fmt.Errorf("remote peer of mesh frame: %w", protowire.ParseError(size))
	}
	frame.remote = &pb.Peer{}
	if err := frame.remote.UnmarshalVT(remote); err != nil {
		return frame, nil, fmt.Errorf("remote peer of mesh frame: %w", err)
	}
	return frame, payload[size:], nil
}
