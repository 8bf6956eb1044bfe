package testsuite

import (
	"cmp"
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
//   - No discarded run lies among those of passedCount, unless it has passed. It may be the very run that would have failed.
//   - Only such a run, and the deciding run, change the user's files. All runs that are concurrent therefore start with the same files.
type series struct {
	repeatCount int
	// isSequential is set while the runs may disturb each other on a node.
	isSequential bool

	mutex       sync.Mutex
	running     map[*Repetition]struct{}
	passedCount int
	deciding    *Repetition
	// voidedCount is the number of passes that no longer count.
	voidedCount int
	// localReason, unless empty, is why all further runs are local. Only their passes count then.
	localReason string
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

// canBeginRun reports whether beginRun may follow. It only becomes false through beginRun and the methods of Repetition.
func (s *series) canBeginRun() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pendingCount := 0
	for run := range s.running {
		if s.isSequential || s.localReason != "" {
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
	run := &Repetition{series: s, LocalReason: s.localReason}
	if run.superseded, run.supersede = context.WithCancel(context.Background()); s.deciding != nil {
		run.supersede()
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
	if isolation != nil && s.deciding == nil {
		// The runs that a node can complete are a biased sample, since a test may need this machine only on its way to a failure.
		s.localReason, s.passedCount = cmp.Or(s.localReason, isolation.Reason), 0
	} else if run != nil && run.Node != "" {
		s.isSequential = run.HasUsedNetwork
	}
}

// VoidPasses restarts the count of the series, after a run of r that has not passed was discarded, and will be repeated on a node.
// Once a whole series has been voided, the test runs on this machine.
func (r *Repetition) VoidPasses() {
	s := r.series
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deciding != nil {
		return
	}
	if s.voidedCount, s.passedCount = s.voidedCount+s.passedCount, 0; s.voidedCount >= s.repeatCount {
		s.localReason = cmp.Or(s.localReason, "nodes keep discarding runs that have failed")
	}
}

// CompleteRun counts r with status, unless it has been counted, and reports whether it is the deciding run. That one supersedes all others.
func (r *Repetition) CompleteRun(status Status) (isDeciding bool) {
	s := r.series
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case r.isCompleted || s.deciding != nil:
	case status == StatusPassed && s.localReason != "" && r.LocalReason == "":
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
