package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
)

func TestBarrierRoundEndsOnlyWithEveryAnswer(t *testing.T) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	prompt, late := listen(), listen()
	go func() { _ = serveBarrier(prompt) }() // It reports the end of the test.
	barrier := &bareBarrier{addressFile: filepath.Join(t.TempDir(), "addresses"), interval: time.Millisecond}
	require.NoError(t, os.WriteFile(barrier.addressFile, []byte(prompt.Addr().String()+"\n"+late.Addr().String()), 0o600))
	const answerCount, delay = 4, 20 * time.Millisecond
	require.NoError(t, barrier.measureBeside(t.Context(), func() error {
		connection, err := late.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		for range answerCount {
			_, err = io.ReadFull(connection, make([]byte, 1))
			require.NoError(t, err)
			time.Sleep(delay)
			_, err = connection.Write(make([]byte, barrierAnswerSize))
			require.NoError(t, err)
		}
		return nil
	}))
	require.NotEmpty(t, barrier.rounds)
	for _, duration := range barrier.rounds {
		require.GreaterOrEqual(t, duration, delay)
	}
}

func TestPartialStopRanksAsAMiss(t *testing.T) {
	latencies := samples{rankLatency(time.Millisecond, dapclient.Stopped{}), rankLatency(time.Second, dapclient.Stopped{Complete: true})}
	require.Equal(t, "1000.0", latencies.formatQuantile(0.5))
	require.Equal(t, "miss", latencies.formatQuantile(0.99))
}
