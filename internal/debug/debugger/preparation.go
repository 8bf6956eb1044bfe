package debugger

import (
	"context"
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/language/interpreter/guard"
)

const (
	// preparationDelay exempts the short stops of a user who steps, and of a script.
	preparationDelay = time.Second
	// A preparation that no request waits for ends at any of these limits.
	maxPreparationDuration     = 20 * time.Second
	maxPreparationDownloadSize = 64 << 20
	maxPreparationHeapGrowth   = 512 << 20
	preparationCheckInterval   = 50 * time.Millisecond
)

// preparation reruns the focus thread of a live stop in the background, so that its first step back need not wait for that.
// It ignores errors, because a request repeats the rerun and reports them. A nil preparation has ended.
type preparation struct {
	thread uint32
	// timer starts the rerun. done is closed when that has ended, or the timer was stopped.
	timer     *time.Timer
	done      chan struct{}
	cancel    context.CancelFunc
	isAwaited atomic.Bool
}

// schedulePreparation calls rerun after preparationDelay. downloadedSize counts what rerun downloads.
func schedulePreparation(ctx context.Context, thread uint32, downloadedSize *atomic.Int64, rerun func(context.Context)) *preparation {
	ctx, cancel := context.WithCancel(ctx)
	p := &preparation{thread: thread, done: make(chan struct{}), cancel: cancel}
	p.timer = time.AfterFunc(preparationDelay, func() {
		defer close(p.done)
		defer cancel()
		if ctx.Err() == nil {
			go p.enforceLimits(ctx, downloadedSize)
			rerun(ctx)
		}
	})
	return p
}

func (p *preparation) enforceLimits(ctx context.Context, downloadedSize *atomic.Int64) {
	startTime, heapLimit := time.Now(), guard.GetLiveSize()+maxPreparationHeapGrowth
	for wakeup.SleepFor(ctx, preparationCheckInterval) && !p.isAwaited.Load() {
		if time.Since(startTime) > maxPreparationDuration || downloadedSize.Load() > maxPreparationDownloadSize || guard.GetLiveSize() > heapLimit {
			p.cancel()
		}
	}
}

// cancelRerun does not wait for the rerun's end.
func (p *preparation) cancelRerun() {
	if p != nil {
		p.stopTimer()
		p.cancel()
	}
}

func (p *preparation) stopTimer() {
	if p.timer.Stop() {
		close(p.done)
	}
}

// waitForRerun lets a rerun of thread that is in progress finish without limits, for a caller that would repeat it.
func (p *preparation) waitForRerun(ctx context.Context, thread uint32) {
	if p == nil || p.thread != thread {
		return
	}
	p.stopTimer()
	p.isAwaited.Store(true)
	select {
	case <-p.done:
	case <-ctx.Done():
	}
}

// preparePast schedules the preparation of a stop that no other goroutine uses yet.
func (s *Stop) preparePast(ctx context.Context) {
	thread := s.snapshot.FocusThread
	if s.snapshot.IsSummary || thread == 0 {
		return
	}
	s.preparation = schedulePreparation(ctx, thread, &s.downloadedSize, func(ctx context.Context) {
		// All nodes would be asked for a thread that has ended.
		if _, err := s.GetThread(thread); err != nil {
			return
		}
		if timeline, err := s.loadTimeline(ctx, thread); err == nil {
			_, _ = timeline.GetFrames(ctx, timeline.GetEnd())
		}
	})
}

// replaceStop makes stop, which may be nil, the session's present one, and returns the previous one.
func (s *Session) replaceStop(stop *Stop) (previous *Stop) {
	if stop != nil {
		stop.preparePast(s.events.ctx)
	}
	if previous = s.stop.Swap(stop); previous != nil {
		previous.preparation.cancelRerun()
	}
	return previous
}
