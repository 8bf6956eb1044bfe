package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/store/artifact"
)

func TestBackupIsRepeatedUntilItSucceedsOrTheShortageHasLasted(t *testing.T) {
	var totalDelay time.Duration
	sleep := func(_ context.Context, delay time.Duration) error { totalDelay += delay; return nil }
	for _, expected := range []error{nil, artifact.ErrLost} {
		results := []error{artifact.ErrUnreachable, artifact.ErrDisksRefused, artifact.ErrUnreachable, expected}
		require.Equal(t, expected, repeatBackup(t.Context(), sleep, func() (err error) {
			err, results = results[0], results[1:]
			return err
		}))
	}
	totalDelay = 0
	require.Equal(t, artifact.ErrDisksRefused, repeatBackup(t.Context(), sleep, func() error { return artifact.ErrDisksRefused }))
	require.Equal(t, limits.ShortageSeconds*time.Second, totalDelay)

	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, repeatBackup(ctx, sleep, func() error { cancel(); return artifact.ErrUnreachable }), context.Canceled)
}
