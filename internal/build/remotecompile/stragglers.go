package remotecompile

import (
	"context"
	"slices"
	"sync"
	"time"

	"allstop/internal/language/ninja"
)

const (
	stragglerCheckInterval = 250 * time.Millisecond
	// A run is a straggler after stragglerFactor times its expected duration, plus stragglerDelay for its inputs and its slot.
	stragglerFactor = 2
	stragglerDelay  = 2 * time.Second
	// minSampleCount is the number of runs from which the duration of a rule's edges without a history is estimated.
	minSampleCount = 10
	maxSampleCount = 200
)

// stragglers finds the remote runs that take far longer than expected. It is safe for concurrent use.
type stragglers struct {
	mutex sync.Mutex
	// startTimes has the clock at the start of each run that is in progress and has not been repeated.
	startTimes map[*jobRun]time.Duration
	runCount   int
	// samples has the last durations of each rule's commands.
	samples map[*ninja.Rule][]time.Duration
}

func newStragglers() *stragglers {
	return &stragglers{startTimes: map[*jobRun]time.Duration{}, samples: map[*ninja.Rule][]time.Duration{}}
}

// watchRun returns the function that ends the run.
func (s *stragglers) watchRun(r *jobRun, now time.Duration) (endRun func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTimes[r] = now
	s.runCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.startTimes, r)
		s.runCount--
	}
}

func (s *stragglers) countRuns() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runCount
}

func (s *stragglers) addSample(rule *ninja.Rule, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	samples := s.samples[rule]
	s.samples[rule] = append(samples[max(len(samples)+1-maxSampleCount, 0):], duration)
}

// takeStragglers returns the runs to repeat at the clock now. Only a build that leaves half of SlotCount unused has any,
// because its remaining runs then decide when it ends.
func (s *stragglers) takeStragglers(now time.Duration, slotCount int) (taken []*jobRun) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if 2*s.runCount > slotCount {
		return nil
	}
	estimates := map[*ninja.Rule]time.Duration{}
	for r, startTime := range s.startTimes {
		rule, expected := r.job.Edge.Rule, r.planned.Duration
		if samples := s.samples[rule]; !r.planned.HasHistory && len(samples) < minSampleCount {
			continue
		} else if !r.planned.HasHistory {
			if estimates[rule] == 0 {
				estimates[rule] = slices.Sorted(slices.Values(samples))[len(samples)*9/10]
			}
			expected = estimates[rule]
		}
		if now-startTime > stragglerFactor*expected+stragglerDelay {
			delete(s.startTimes, r)
			taken = append(taken, r)
		}
	}
	return taken
}

// repeatStragglers returns when ctx ends.
func (b *ninjaBuild) repeatStragglers(ctx context.Context) {
	for b.Clock.SleepFor(ctx, stragglerCheckInterval) {
		for _, r := range b.stragglers.takeStragglers(b.Clock.ReadTime(), b.Capacity.GetSize().SlotCount) {
			r.Straggling.NotifyReceiver()
		}
	}
}
