package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"allstop/internal/base/wakeup"
)

const (
	// probeInterval is the most by which the time of a fault is too early, apart from the duration of one probe.
	probeInterval = 20 * time.Millisecond
	// probeTimeout is below the 2 s after which the pool notices a silent node, so sessions know of the fault before any recovery.
	probeTimeout = 1500 * time.Millisecond
)

// faultProbe finds the time at which a member of the pool falls silent, on the clock that also times the stops. The zero value never finds one.
type faultProbe struct {
	// detected is closed once faultTime is set.
	detected  chan struct{}
	faultTime time.Time
}

func newFaultProbe() faultProbe { return faultProbe{detected: make(chan struct{})} }

func (p *faultProbe) hasDetectedFault() bool { return wakeup.IsClosed(p.detected) }

// waitForFault probes the metrics port at address until it fails to answer, or ctx ends. The fault is dated
// to the start of the last probe that was answered. If none was, it is not dated.
func (p *faultProbe) waitForFault(ctx context.Context, address string) error {
	var answeredTime time.Time
	for {
		start := time.Now()
		switch err := sendProbe(ctx, address); {
		case ctx.Err() != nil:
			return fmt.Errorf("--fault-probe %s answered until the end of the run, expected a fault", address)
		case err == nil:
			answeredTime = start
			wakeup.SleepFor(ctx, probeInterval)
		case answeredTime.IsZero():
			return fmt.Errorf("--fault-probe %s did not answer at the start of the run: %w", address, err)
		default:
			p.faultTime = answeredTime
			close(p.detected)
			return nil
		}
	}
}

// sendProbe accepts any status, since a member that reports a problem is not silent.
func sendProbe(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
