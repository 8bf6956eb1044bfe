package testsuite

import (
	"fmt"
	"syscall"
)

// Status is the outcome of a test.
type Status string

// The values of Status, as --json prints them.
const (
	StatusPassed  Status = "passed"
	StatusFailed  Status = "failed"
	StatusSkipped Status = "skipped"
)

// Outcome is the status of one run of a test, or of a test that has not run, with its reason.
type Outcome struct {
	Status Status
	// Reason may be empty for a test that has passed.
	Reason string
}

func newFailure(format string, arguments ...any) Outcome {
	return Outcome{StatusFailed, fmt.Sprintf(format, arguments...)}
}

func (r *Run) describeExit() string {
	if r.IsSignaled {
		return fmt.Sprintf("signal %d (%v)", r.ExitCode-128, syscall.Signal(r.ExitCode-128))
	}
	return fmt.Sprint("exit code ", r.ExitCode)
}

// invertOutcome applies the mark of an expected failure.
func invertOutcome(outcome Outcome) Outcome {
	switch outcome.Status {
	case StatusPassed:
		return newFailure("it passed, but is expected to fail")
	case StatusFailed:
		return Outcome{StatusPassed, "failed as expected"}
	default:
		return outcome
	}
}
