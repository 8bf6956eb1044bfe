package testsuite

import (
	"context"
	"sync"
)

// IsolationError means that a Repetition needs the user's own files, which it would share with the other runs of its test.
type IsolationError struct{ Reason string }

func (e *IsolationError) Error() string { return e.Reason }

// series is the runs of one repeated test. It ends with its deciding run: the first that does not pass, or else the last.
//
// Invariants:
//   - A run with a LocalReason is the only one in progress.
//   - Only such a run, and the deciding run, change the user's files. All runs that are concurrent therefore start with the same files.
type series struct {
	repeatCount int
	// isSequential is set while the runs may disturb each other on a node.
	isSequential bool

	mutex       sync.Mutex
	running     map[*Repetition]struct{}
	passedCount int
	deciding    *Repetition
	// localReasons has one element for each run that a node has returned, and that has not started again.
	localReasons []string
	// hasPassedOnNode is false until a run has. If the test needs this machine before that, all further runs are local.
	hasPassedOnNode bool
}

// Repetition is one run of a repeated test. Its methods are safe for concurrent use.
type Repetition struct {
	// LocalReason, unless empty, is why it runs on this machine.
	LocalReason string
	series      *series
	// superseded ends once another run has decided.
	superseded  context.Context
	supersede   context.CancelFunc
	isCompleted bool
}

func newSeries(repeatCount int, hasSharedNetwork bool) *series {
	return &series{repeatCount: repeatCount, isSequential: hasSharedNetwork, running: map[*Repetition]struct{}{}}
}

// canBeginRun reports whether beginRun may follow. It only becomes false through beginRun, endRun and CompleteRun.
func (s *series) canBeginRun() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pendingCount := 0
	for run := range s.running {
		if s.isSequential || run.LocalReason != "" || len(s.localReasons) > 0 {
			return false
		} else if !run.isCompleted {
			pendingCount++
		}
	}
	return s.deciding == nil && s.passedCount+pendingCount < s.repeatCount
}

// beginRun returns a run for which endRun must follow.
func (s *series) beginRun() *Repetition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run := &Repetition{series: s}
	if run.superseded, run.supersede = context.WithCancel(context.Background()); s.deciding != nil {
		run.supersede()
	}
	if len(s.localReasons) > 0 {
		if run.LocalReason = s.localReasons[0]; s.hasPassedOnNode {
			s.localReasons = s.localReasons[1:]
		}
	}
	s.running[run] = struct{}{}
	return run
}

// endRun takes the last run of the command, or the error that has prevented it. Either may be nil.
func (r *Repetition) endRun(run *Run, isolation *IsolationError) {
	s := r.series
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.supersede()
	delete(s.running, r)
	if isolation != nil {
		s.localReasons = append(s.localReasons, isolation.Reason)
	} else if run != nil && run.Node != "" {
		s.hasPassedOnNode, s.isSequential = true, run.HasUsedNetwork
	}
}

// CompleteRun counts r with status, unless it has been counted, and reports whether it is the deciding run. That one supersedes all others.
func (r *Repetition) CompleteRun(status Status) (isDeciding bool) {
	s := r.series
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case r.isCompleted || s.deciding != nil:
	case status == StatusPassed && s.passedCount+1 < s.repeatCount:
		s.passedCount++
	default:
		s.deciding = r
		for other := range s.running {
			if other != r && !other.isCompleted {
				other.supersede()
			}
		}
	}
	r.isCompleted = true
	return s.deciding == r
}

// IsDeciding reports whether CompleteRun has returned true.
func (r *Repetition) IsDeciding() bool {
	r.series.mutex.Lock()
	defer r.series.mutex.Unlock()
	return r.series.deciding == r
}

// WithSupersession returns a context that also ends once the outcome of r no longer counts.
func (r *Repetition) WithSupersession(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(r.superseded, cancel)
	return ctx, cancel
}
