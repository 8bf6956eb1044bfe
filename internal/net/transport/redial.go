package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"allstop/internal/base/wakeup"
)

// Redialer keeps one long-lived connection. The delay between two attempts doubles from MinDelay to MaxDelay, less a random part of up to half.
type Redialer struct {
	MinDelay, MaxDelay time.Duration
	// ReportOutage is called once for each outage, when the delay reaches MaxDelay.
	ReportOutage func(err error)
}

// KeepConnected calls connect, which dials and then serves the connection, repeatedly until ctx ends.
// wasHealthy returns the delay to MinDelay.
func (r Redialer) KeepConnected(ctx context.Context, connect func() (wasHealthy bool, err error)) {
	for delay := r.MinDelay; ; delay = min(2*delay, r.MaxDelay) {
		switch wasHealthy, err := connect(); {
		case wasHealthy:
			delay = r.MinDelay
		case delay < r.MaxDelay && 2*delay >= r.MaxDelay && ctx.Err() == nil:
			r.ReportOutage(err)
		}
		if !wakeup.SleepFor(ctx, delay/2+rand.N(delay/2)) || ctx.Err() != nil {
			return
		}
	}
}
