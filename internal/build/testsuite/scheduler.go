package testsuite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxQueuedDuration bounds the tests that may wait on a node, which hides the delay of their start. A longer or unknown one waits
// for a free slot, because it could otherwise stay behind another long test while the other nodes run short ones.
const maxQueuedDuration = time.Second

// Result is the end of one test.
type Result struct {
	Test *Test
	Verdict
	// Runs is empty for a test that has not run.
	Runs []*Run
	// PassedCount is the number of further runs of a repeated test that have passed.
	PassedCount int
}

// GetDecidingRun returns the run that has given the outcome, or an empty run for a test that has none.
func (r *Result) GetDecidingRun() *Run {
	if len(r.Runs) == 0 {
		return &Run{}
	}
	return r.Runs[r.RunIndex]
}

// ListOtherFailures returns the failed runs apart from that of GetDecidingRun.
func (r *Result) ListOtherFailures() []*Run {
	return slices.DeleteFunc(slices.Clone(r.Runs), func(run *Run) bool { return run.Status != StatusFailed || run == r.GetDecidingRun() })
}

// Options configure RunSuite.
type Options struct {
	// RetryCount is how often a test that fails runs again. It must be 0 if the tests are repeated.
	RetryCount int
	// HandleResult is called for one result at a time, and never during a stop.
	HandleResult func(*Result)
	// WriteReport, unless nil, gets the results before the build ends, so that whoever waits for that finds the report. An error fails the suite.
	WriteReport func([]*Result) error
}

// scheduler starts each test once its predecessors, its locks and the capacity allow. One goroutine owns it.
type scheduler struct {
	Options
	executor Executor
	jobCount int
	// waiting has the tests that may start a run. A repeated one stays there until it has its result.
	waiting []*Test
	// series is indexed by Test.Index, and has nil for a test that is not repeated.
	series []*series
	// results is indexed by Test.Index, and has nil until a test has ended.
	results                    []*Result
	heldLocks                  map[string]bool
	runningCount, usedCPUCount int
	isSerialRunning            bool
	ends                       chan testEnd
}

type testEnd struct {
	result *Result
	// repetition is nil unless the test is repeated.
	repetition *Repetition
	err        error
}

// HookRunner is an Executor that must know when the project's own commands run between its tests and EndSuite.
type HookRunner interface {
	RunHook(hook func() error) error
}

// RunSuite returns the results of the tests that have ended, in the order of their starts. The error is a *FailureError if
// all have ended and some have failed.
func RunSuite(ctx context.Context, suite *Suite, executor Executor, options Options) ([]*Result, error) {
	if err := executor.BeginSuite(ctx, suite); err != nil {
		return nil, err
	}
	s := &scheduler{
		Options: options, executor: executor, waiting: slices.Clone(suite.Tests), results: make([]*Result, len(suite.Tests)),
		heldLocks: map[string]bool{}, ends: make(chan testEnd), jobCount: suite.jobCount, series: make([]*series, len(suite.Tests)),
	}
	for index := range s.series {
		if suite.repeatCount > 0 {
			s.series[index] = newSeries(suite.repeatCount, suite.HasSharedNetwork)
		}
	}
	outcome := s.runTests(ctx)
	results := slices.DeleteFunc(s.results, func(result *Result) bool { return result == nil })
	failure := &FailureError{TestCount: len(results)}
	for _, result := range results {
		if result.Status == StatusFailed {
			failure.Names = append(failure.Names, result.Test.Name)
		}
	}
	if outcome == nil && suite.ctestDirectory != nil && suite.ctestDirectory.findCustomFile() != "" {
		outcome = executor.RunEffect(ctx, func() {
			hook := func() error { return suite.ctestDirectory.runHook(ctx, postTestVariable) }
			if runner, isRunner := executor.(HookRunner); isRunner {
				failure.Cause = runner.RunHook(hook)
			} else {
				failure.Cause = hook()
			}
		})
	}
	if options.WriteReport != nil {
		failure.Cause = cmp.Or(options.WriteReport(results), failure.Cause)
	}
	if outcome == nil && (len(failure.Names) > 0 || failure.Cause != nil) {
		outcome = failure
	}
	// These files only order and select the tests of the next run, and a build directory may be read-only.
	_, _ = suite.saveDurations(results), suite.saveFailures(context.WithoutCancel(ctx), results)
	endErr := executor.EndSuite(context.WithoutCancel(ctx), suite.SummarizeResults(results), outcome)
	return results, cmp.Or(outcome, endErr)
}

func (s *scheduler) runTests(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for s.startTests(ctx); s.runningCount > 0; s.startTests(ctx) {
		end := <-s.ends
		if s.changeUse(end.result.Test, -1); end.repetition != nil && !s.endRepetition(&end) {
			continue
		}
		if end.err == nil {
			s.results[end.result.Test.Index] = end.result
			end.err = s.executor.RunEffect(ctx, func() { s.HandleResult(end.result) })
		}
		if end.err != nil {
			cancel(end.err)
		}
	}
	if ctx.Err() == nil && len(s.waiting) > 0 {
		return fmt.Errorf("the dependencies of test %s have a cycle", s.waiting[0].Name)
	}
	return context.Cause(ctx)
}

// endRepetition reports whether end is that of its test, or of the suite.
func (s *scheduler) endRepetition(end *testEnd) bool {
	isSuperseded := end.repetition.superseded.Err() != nil
	isolation, _ := errors.AsType[*IsolationError](end.err)
	var run *Run
	if len(end.result.Runs) > 0 {
		run = end.result.GetDecidingRun()
	}
	if end.repetition.endRun(run, isolation); !end.repetition.IsDeciding() {
		return end.err != nil && isolation == nil && !isSuperseded
	}
	end.result.PassedCount = end.repetition.series.passedCount
	s.waiting = slices.DeleteFunc(s.waiting, func(test *Test) bool { return test == end.result.Test })
	return true
}

func (s *scheduler) startTests(ctx context.Context) {
	slotCount, queuedCount := s.executor.GetCapacity()
	if s.jobCount > 0 {
		slotCount = min(slotCount, s.jobCount)
		queuedCount = min(queuedCount, s.jobCount-slotCount)
	}
	for index := 0; index < len(s.waiting) && s.usedCPUCount < slotCount+queuedCount && !s.isSerialRunning && ctx.Err() == nil; {
		test, capacity := s.waiting[index], slotCount
		series := s.series[test.Index]
		// The runs of one test take about equally long.
		if series != nil || test.Duration > 0 && test.Duration <= maxQueuedDuration {
			capacity += queuedCount
		}
		if test.isSerial && s.runningCount > 0 || slices.ContainsFunc(test.locks, func(lock string) bool { return s.heldLocks[lock] }) ||
			slices.ContainsFunc(test.predecessors, func(other *Test) bool { return s.results[other.Index] == nil }) || series != nil && !series.canBeginRun() {
			index++
			continue
		}
		if s.runningCount > 0 && s.usedCPUCount+test.CPUCount > capacity {
			// A queued test would take the slot that this one waits for.
			index, queuedCount = index+1, 0
			continue
		}
		var repetition *Repetition
		if series != nil {
			repetition = series.beginRun()
		} else {
			s.waiting = slices.Delete(s.waiting, index, index+1)
		}
		s.changeUse(test, 1)
		result := &Result{Test: test, Verdict: Verdict{Outcome: s.checkPreconditions(test)}}
		go func() { s.ends <- testEnd{result, repetition, s.runTest(ctx, result, repetition)} }()
	}
}

// changeUse takes the resources of test if change is 1, and releases them if it is -1.
func (s *scheduler) changeUse(test *Test, change int) {
	s.runningCount, s.usedCPUCount, s.isSerialRunning = s.runningCount+change, s.usedCPUCount+change*test.CPUCount, test.isSerial && change > 0
	for _, lock := range test.locks {
		s.heldLocks[lock] = change > 0
	}
}

// checkPreconditions returns the outcome of a test that must not run, and otherwise the zero value.
func (s *scheduler) checkPreconditions(test *Test) Outcome {
	if test.skipReason != "" {
		return Outcome{StatusSkipped, test.skipReason}
	}
	for _, setup := range test.setups {
		if result := s.results[setup.Index]; result != nil && result.Status == StatusFailed {
			return newFailure("it has not run, because its fixture %s has failed", setup.Name)
		}
	}
	for _, path := range test.requiredFiles {
		if path = resolvePath(test.Directory, path); !isPresent(path) {
			return newFailure("it has not run, because it requires %s", path)
		}
	}
	return Outcome{}
}

// runTest completes result, unless that has an outcome already. repetition may be nil.
func (s *scheduler) runTest(ctx context.Context, result *Result, repetition *Repetition) error {
	decide := func(run *Run) Decision {
		run.Outcome, result.Runs = result.Test.EvaluateRun(run), append(result.Runs, run)
		result.Verdict = decideVerdict(result.Runs, s.RetryCount)
		if repetition != nil && !repetition.CompleteRun(result.Status) {
			return Decision{}
		} else if result.Next == NextNone && result.Status == StatusFailed {
			return Decision{Failure: result.GetDecidingRun()}
		}
		return Decision{Next: result.Next}
	}
	switch {
	case result.Status == "" && repetition != nil:
		return s.executor.RunRepetition(ctx, result.Test, repetition, decide)
	case result.Status == "":
		return s.executor.RunTest(ctx, result.Test, decide)
	case repetition != nil:
		repetition.CompleteRun(result.Status)
	}
	return nil
}
