package mesh

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/net/transport"
)

// Protocol selects the handler of a frame.
type Protocol uint8

const (
	// ProtocolEnvelopes carries messages, spawns and results between shards.
	ProtocolEnvelopes Protocol = iota
	// ProtocolEventLog carries the replication of event logs.
	ProtocolEventLog
	// ProtocolReferrals carries the questions which node to read an artifact from, and their answers.
	ProtocolReferrals
	// ProtocolCache carries the small calls of the action cache, and their responses.
	ProtocolCache
	// ProtocolLogRecovery carries the seals and reads of event logs. Its frames fill their own packets, and so
	// gain nothing from a trunk: the first router delivers them if it can.
	ProtocolLogRecovery
	// protocolShortcut asks for a shortcut, and carries the address to dial.
	protocolShortcut
	// protocolSuspension suspends the throttle of the peer, and has no payload.
	protocolSuspension
	protocolCount
)

// urgency specifies what a frame may wait for, on every link of its path.
type urgency uint8

const (
	// urgencyPrompt waits for the answer to the last packet, for a router's packet budget, and for a node's throttle.
	urgencyPrompt urgency = iota
	// urgencyLazy also waits for a packet that other frames cause.
	urgencyLazy
	// urgencyImmediate waits for nothing, and flushes the frames before it.
	urgencyImmediate
)

// frameHeader precedes the payload of each frame. A frame is encoded as its size (a varint), a byte each for
// protocol, urgency and nextRank, origin and destination with their sizes, and the payload.
type frameHeader struct {
	protocol Protocol
	urgency  urgency
	// nextRank is the index, in the destination's ranking, of the first router that has not had the frame.
	nextRank uint8
	// origin and destination are node names. The first router sets origin, and the last one clears destination.
	origin, destination []byte
}

const fixedHeaderSize = 3

// appendTo appends the header of a frame whose payload has payloadSize bytes.
func (h *frameHeader) appendTo(buffer []byte, payloadSize int) []byte {
	size := fixedHeaderSize + protowire.SizeBytes(len(h.origin)) + protowire.SizeBytes(len(h.destination)) + payloadSize
	buffer = binary.AppendUvarint(buffer, uint64(size))
	buffer = append(buffer, byte(h.protocol), byte(h.urgency), h.nextRank)
	return protowire.AppendBytes(protowire.AppendBytes(buffer, h.origin), h.destination)
}

// frameHandler takes one frame. The slices of header, and payload, are valid only during the call.
type frameHandler func(header frameHeader, payload []byte)

// parseFrames passes each whole frame at the start of stream to handle, and returns the remaining bytes.
func parseFrames(stream []byte, handle frameHandler) (remainder []byte, err error) {
	for {
		size, prefixSize := binary.Uvarint(stream)
		if prefixSize < 0 || size > transport.MaxFrameSize {
			return nil, fmt.Errorf("frame exceeds the limit of %d bytes", transport.MaxFrameSize)
		}
		if prefixSize == 0 || size > uint64(len(stream)-prefixSize) {
			return stream, nil
		}
		frame := stream[prefixSize:][:size]
		header, payload, isValid := parseFrame(frame)
		if !isValid {
			return nil, fmt.Errorf("frame of %d bytes has a malformed header", size)
		}
		handle(header, payload)
		stream = stream[prefixSize+len(frame):]
	}
}

func parseFrame(frame []byte) (header frameHeader, payload []byte, isValid bool) {
	if len(frame) < fixedHeaderSize || Protocol(frame[0]) >= protocolCount {
		return header, nil, false
	}
	header = frameHeader{protocol: Protocol(frame[0]), urgency: urgency(frame[1]), nextRank: frame[2]}
	payload = frame[fixedHeaderSize:]
	var size int
	if header.origin, size = protowire.ConsumeBytes(payload); size < 0 {
		return header, nil, false
	}
	payload = payload[size:]
	if header.destination, size = protowire.ConsumeBytes(payload); size < 0 {
		return header, nil, false
	}
	return header, payload[size:], true
}
