package transport_test

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/transport"
)

// The peer reads nothing until all frames are sent, so one of the inline writes fills the socket's buffers.
func TestInlineFramesNeverBlockAndStayInOrder(t *testing.T) {
	const frameCount = 4000
	dialled, accepted := dialLinkPair(t)
	getFrame := func(index int) []byte {
		frame := make([]byte, 7000+index)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(frame) // It never fails.
		return frame
	}
	for index := range frameCount {
		dialled.SendInline(transport.RawMessage(getFrame(index)))
	}
	dialled.SendMessage(transport.RawMessage(getFrame(frameCount)))
	for index := range frameCount + 1 {
		frame, err := accepted.ReceiveFrame()
		require.NoError(t, err)
		require.Equal(t, getFrame(index), frame, "frame %d", index)
	}
	dialled.Close()
	_, err := accepted.ReceiveFrame()
	require.ErrorIs(t, err, io.EOF)
}
