package commanddebug

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
)

func TestRetentionLimits(t *testing.T) {
	var r retention
	var released []string
	add := func(name string, build ids.Build, size int64) {
		r.addCommand(retainedCommand{build: build, size: size, release: func() { released = append(released, name) }})
	}
	add("only failure", 1, 1)
	add("first of many", 2, 1)
	for range limits.RetainedCommandCount - 1 {
		add("later", 2, 1)
	}
	require.Equal(t, []string{"first of many"}, released)
	add("too large", 3, limits.RetainedSize+1)
	require.Equal(t, []string{"first of many", "too large"}, released)
	add("large", 3, limits.RetainedSize-2)
	require.Len(t, r.commands, 3)
	require.NotContains(t, released, "only failure")
}

func TestRetentionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDiskFull atomic.Bool
		var releaseCount atomic.Int32
		s := NewService(Config{IsDiskFull: isDiskFull.Load})
		add := func() {
			s.retention.addCommand(retainedCommand{expiryTime: time.Now().Add(RetentionDuration), release: func() { releaseCount.Add(1) }})
		}
		requireReleased := func(delay time.Duration, expectedCount int) {
			time.Sleep(delay)
			synctest.Wait()
			require.EqualValues(t, expectedCount, releaseCount.Load())
		}
		ctx, cancel := context.WithCancel(t.Context())
		go s.ExpireSubjects(ctx)
		add()
		requireReleased(RetentionDuration, 0)
		add()
		requireReleased(retentionCheckInterval, 1)
		isDiskFull.Store(true)
		requireReleased(retentionCheckInterval, 2)
		add()
		cancel()
		requireReleased(0, 3)
	})
}
