package wakeup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNotificationsMergeUntilTheyAreReceived(t *testing.T) {
	signal := NewSignal()
	require.Empty(t, signal)
	signal.NotifyReceiver()
	signal.NotifyReceiver()
	require.Len(t, signal, 1)
}

func TestIsClosedDoesNotBlock(t *testing.T) {
	channel := make(chan struct{})
	require.False(t, IsClosed(channel))
	close(channel)
	require.True(t, IsClosed(channel))
}

func TestSleepEndsWithTheContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, SleepFor(ctx, time.Millisecond))
	cancel()
	require.False(t, SleepFor(ctx, time.Hour))
}
