package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/test/dapclient"
)

// recoveryInterval separates a session's attempts to get a complete stop after the fault. With the duration of one attempt, it is the resolution of the figures.
const recoveryInterval = 50 * time.Millisecond

// isRecovering reports whether the fault has happened, and the session has had no complete stop since.
func (s *poolSession) isRecovering() bool { return s.probe.hasDetectedFault() && !s.hasRecovered }

// shouldHoldPause reports whether the session's next stop is the pause that lasts through the fault.
func (s *poolSession) shouldHoldPause() bool {
	return s.holdsPause && !s.probe.hasDetectedFault() && time.Since(s.startTime) >= s.duration/heldPauseDivisor
}

func (s *poolSession) recordRecovery(label, description string, completionTime time.Time) {
	duration := completionTime.Sub(s.probe.faultTime)
	s.hasRecovered = true
	s.figures.recordSample(label, duration)
	fmt.Printf("%3.0f s: %s: %s %.2f s after the fault\n", time.Since(s.startTime).Seconds(), s.build, description, duration.Seconds())
}

// ignoreReplacedStop returns err, unless the fault has caused a failover that has replaced the stop of the failed request.
// The session then goes on with the stop that the successor announces, without the breakpoints of its interrupted turn.
func (s *poolSession) ignoreReplacedStop(ctx context.Context, err error) error {
	if err != nil && s.isRecovering() && strings.Contains(err.Error(), "cannot be proved to be the same stop") {
		return s.editBreakpoints(ctx)
	}
	return err
}

// pauseUntilComplete pauses and resumes the build in turn, until a stop is complete. Only that stop is listed, as any other is.
func (s *poolSession) pauseUntilComplete(ctx context.Context) error {
	for {
		stopped, _, err := s.requestStop(ctx, pauseLabel, s.requestPause)
		if err != nil {
			return err
		}
		if stopped.Complete {
			s.recordRecovery(newStopLabel, "a new stop is complete", stopped.Time)
			if err := s.runOperation(ctx, listingLabel, func(ctx context.Context) error { return s.listStop(ctx, stopped, func() {}) }); err != nil {
				return err
			}
		} else {
			fmt.Printf("%3.0f s: %s: a new stop is partial %.2f s after the fault: %+v\n",
				time.Since(s.startTime).Seconds(), s.build, stopped.Time.Sub(s.probe.faultTime).Seconds(), stopped.Timing)
		}
		if err := s.resumeBuild(ctx, stopped); err != nil || stopped.Complete {
			return err
		}
		if !wakeup.SleepFor(ctx, recoveryInterval) {
			return ctx.Err()
		}
	}
}

// holdPause keeps the build paused until the fault, and refreshes the stop until a later revision of it is complete.
func (s *poolSession) holdPause(ctx context.Context) error {
	stopped, err := s.measureStop(ctx, pauseLabel, s.requestPause)
	if err != nil {
		return err
	}
	held, err := s.client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	if !held.Complete {
		// The session tries again, since a refresh would complete this stop without any fault.
		return s.resumeBuild(ctx, stopped)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(s.duration - time.Since(s.startTime)):
	case <-s.probe.detected:
		if err := s.runOperation(ctx, refreshLabel, func(ctx context.Context) error { return s.refreshUntilComplete(ctx, held) }); err != nil {
			return err
		}
	}
	return s.resumeBuild(ctx, stopped)
}

// refreshUntilComplete waits for a complete revision in which threads have left their nodes in held.
// Any other complete one shows silent nodes as stopped, because the pool has yet to notice them.
func (s *poolSession) refreshUntilComplete(ctx context.Context, held dapclient.Snapshot) error {
	for {
		if err := s.client.CallAdapter(ctx, "evaluate", dapclient.Object{"expression": ":refresh", "context": "repl"}, nil); err != nil {
			return err
		}
		snapshot, err := s.client.GetSnapshot(ctx)
		if err != nil {
			return err
		}
		if snapshot.Complete && !slices.EqualFunc(snapshot.Threads, held.Threads, func(a, b dapclient.Thread) bool { return a.Node == b.Node }) {
			// A failover may have announced this stop again, under another epoch.
			s.lastEpoch = snapshot.Epoch
			s.recordRecovery(heldStopLabel, "the held stop is complete again", time.Now())
			return nil
		}
		if !wakeup.SleepFor(ctx, recoveryInterval) {
			return ctx.Err()
		}
	}
}
