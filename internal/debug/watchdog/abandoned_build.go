package watchdog

import (
	"context"
	"errors"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/wakeup"
	"allstop/internal/client"
)

// killRetryInterval separates the calls of killAbandonedBuild, each of which has its own retries.
const killRetryInterval = 5 * time.Second

// killAbandonedBuild waits up to client.AbandonedBuildTimeout for the pool to become available, while the
// file at configPath, which may be empty, exists.
func killAbandonedBuild(ctx context.Context, pool *client.Client, configPath string, abandoned *client.AbandonedBuild) error {
	ctx, cancel := context.WithTimeout(ctx, client.AbandonedBuildTimeout)
	defer cancel()
	for {
		current, err := pool.GetBuild(ctx, abandoned.Build)
		if err == nil && current.SubmitTimeUnixMs == abandoned.SubmitTimeUnixMs {
			_, err = pool.KillBuild(ctx, abandoned.Build)
		}
		if status.Code(err) != codes.Unavailable || !wakeup.SleepFor(ctx, killRetryInterval) {
			return err
		}
		if _, err := os.Stat(configPath); configPath != "" && errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
}
