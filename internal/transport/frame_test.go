package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

// FuzzFrameDecoder checks that the decoded frames encode to the input, or to a prefix of it after an error.
func FuzzFrameDecoder(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02ab\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00\x02"))
	f.Add([]byte("\xff\xff\xff\xffab"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const maxSize = 1000
		decoder := frameDecoder{reader: iotest.HalfReader(bytes.NewReader(stream)), maxSize: maxSize}
		var encoded []byte
		for {
			frame, err := decoder.readFrame()
			if err != nil {
				require.True(t, bytes.HasPrefix(stream, encoded))
				require.Equal(t, len(encoded) == len(stream), errors.Is(err, io.EOF), "error %v", err)
				return
			}
			require.LessOrEqual(t, len(frame), maxSize)
			encoded, err = appendFrame(encoded, nil, RawMessage(frame))
			require.NoError(t, err)
		}
	})
}

// FuzzParseMeshFrame checks that an accepted frame is valid and survives a round trip.
func FuzzParseMeshFrame(f *testing.F) {
	relayed := meshFrame{hop: hopToRelay, protocol: ProtocolEventLog, sequence: 7, echo: 9, remote: &pb.Peer{Name: "a", Incarnation: 3}}
	f.Add(append(relayed.appendHeader(nil), "payload"...))
	f.Add(relayed.appendHeader(nil)[:meshHeaderSize+2])
	f.Add((&meshFrame{}).appendHeader(nil))
	f.Add([]byte{9})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, payload, err := parseMeshFrame(encoded)
		if err != nil {
			return
		}
		require.Equal(t, frame.hop == hopDirect, frame.remote == nil)
		header := frame.appendHeader(nil)
		require.Equal(t, encoded[:meshHeaderSize], header[:meshHeaderSize])
		decoded, decodedPayload, err := parseMeshFrame(append(header, payload...))
		require.NoError(t, err)
		require.Equal(t, payload, decodedPayload)
		require.True(t, frame.remote.EqualVT(decoded.remote))
	})
}
