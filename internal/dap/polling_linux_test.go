package dap

import (
	"io"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestPollThatTimesOutSuspendsPolling(t *testing.T) {
	input, output, err := os.Pipe()
	require.NoError(t, err)
	defer input.Close()
	reader := newPollingReader(input).(*pollingReader)
	require.NoError(t, reader.raw.Control(reader.pollDescriptor))
	require.Equal(t, unpolledReadCount, reader.skipCount)

	sent := make([]byte, 2*unpolledReadCount)
	_, err = output.Write(sent)
	require.NoError(t, err)
	require.NoError(t, output.Close())
	received, err := io.ReadAll(iotest.OneByteReader(reader))
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.Zero(t, reader.skipCount, "a poll of a readable input must not time out")
}
