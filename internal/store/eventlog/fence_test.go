package eventlog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

func TestWriterHearsOfItsFence(t *testing.T) {
	for name, fenceLog := range map[string]func(*cluster, *Writer){
		"idle writer after a seal": func(c *cluster, _ *Writer) { c.requireRecovery(c.first, nil, []byte("entry")) },
		"write after a drop": func(c *cluster, w *Writer) {
			c.first.service.DropLog(testID, c.backups)
			w.AppendEntry(transport.RawMessage("late"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.backups = c.backups[:1]
			committed, fenced := make(chan struct{}), make(chan struct{})
			signalCommit := sync.OnceFunc(func() { close(committed) })
			w := c.owner.service.OpenWriter(WriterConfig{
				ID: testID, Backups: c.backups, OnCommit: func(uint64) { signalCommit() }, OnFence: sync.OnceFunc(func() { close(fenced) }),
			})
			w.AppendEntry(transport.RawMessage("entry"))
			<-committed
			fenceLog(c, w)
			select {
			case <-fenced:
			case <-time.After(testTimeout):
				t.Fatal("OnFence was not called")
			}
		})
	}
}

func TestRecoveryEndsOnlyForLackOfProgress(t *testing.T) {
	c := startCluster(t)
	c.backups = c.backups[:1]
	const windowCount, windowDelay, stallTimeout = 30, 100 * time.Millisecond, 2 * time.Second
	entry := make([]byte, windowCount*windowFrameCount*chunkSize)
	c.openWriter(testID, nil).commitEntries(entry)
	c.second.service.recoveryStallTimeout = stallTimeout

	// The backup answers one window of requests in each windowDelay, as on a slow link.
	var delayAnswers func()
	delayAnswers = func() {
		if wakeup.SleepFor(t.Context(), windowDelay) {
			c.first.service.sealAnswers <- delayAnswers
		}
	}
	c.first.service.sealAnswers <- delayAnswers
	c.requireRecovery(c.second, nil, entry)

	c.first.StopServer()
	_, _, err := c.second.service.RecoverLog(t.Context(), testID, c.backups, false)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
