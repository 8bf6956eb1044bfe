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

// Verdict is the judgement of one run, or the reason for having none.
type Verdict struct {
	Status Status
	// Reason may be empty for a test that has passed.
	Reason string
}

func newFailure(format string, arguments ...any) Verdict {
	return Verdict{StatusFailed, fmt.Sprintf(format, arguments...)}
}

func (r *Run) describeExit() string {
	if r.IsSignaled {
		return fmt.Sprintf("signal %d (%v)", r.ExitCode-128, syscall.Signal(r.ExitCode-128))
	}
	return fmt.Sprint("exit code ", r.ExitCode)
}

// invertVerdict applies the mark of an expected failure.
func invertVerdict(verdict Verdict) Verdict {
	switch verdict.Status {
	case StatusPassed:
		return newFailure("it passed, but is expected to fail")
	case StatusFailed:
		return Verdict{StatusPassed, "failed as expected"}
	default:
		return verdict
	}
}
