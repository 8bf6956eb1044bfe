package testsuite

// NextRun says whether and where a test runs again.
type NextRun int

const (
	// NextNone ends the test.
	NextNone NextRun = iota
	// NextRetry repeats a failure that counts, where it has occurred.
	NextRetry
	// NextOnClient follows a failure or a skip on a node, which may have lacked something of this machine.
	NextOnClient
	// NextConfirmation follows a failure on a node and a pass on this machine. Another run on a node, whose files are discarded,
	// distinguishes a flaky test from one that needs this machine.
	NextConfirmation
)

// Verdict is the meaning of the runs of a test.
type Verdict struct {
	Outcome
	Next NextRun
	// RunIndex is the index of the run that has given the outcome.
	RunIndex int
	// IsFlaky is set if the test has both failed and passed on nodes, or on this machine. So it is if it has failed on a node, has passed on
	// this machine, and has then neither passed nor failed on a node.
	IsFlaky bool
	// PassesOnlyOnClient is set if the test has passed on this machine, after it has failed or skipped itself on a node.
	PassesOnlyOnClient bool
}

// decideVerdict is the only function that turns runs, which is not empty, into a result. retryCount is Options.RetryCount.
func decideVerdict(runs []*Run, retryCount int) Verdict {
	// A run is provisional if one on this machine must follow. Only the other failures use up retries.
	isProvisional := func(run *Run) bool {
		return run.Node != "" && !run.IsConclusive && !run.IsConfirmation && run.Status != StatusPassed
	}
	// Only a second failure on a node shows that the first was due to the node. A refused or skipped confirmation shows nothing.
	upholdsFailure := func(run *Run) bool { return run.IsConfirmation && run.Status != StatusFailed }
	failureCount, hasProvisionalRun := 0, false
	for _, run := range runs {
		switch {
		case isProvisional(run):
			hasProvisionalRun = true
		case upholdsFailure(run), !run.IsConfirmation && run.Status == StatusFailed:
			failureCount++
		}
	}
	lastIndex := len(runs) - 1
	last, verdict := runs[lastIndex], Verdict{RunIndex: lastIndex}
	switch {
	case upholdsFailure(last) && failureCount > retryCount:
		verdict.RunIndex, verdict.IsFlaky = lastIndex-2, true
	case last.IsConfirmation:
		verdict.RunIndex = lastIndex - 1
	case isProvisional(last):
		verdict.Next = NextOnClient
	case last.Status == StatusPassed && lastIndex > 0 && isProvisional(runs[lastIndex-1]) && runs[lastIndex-1].Status == StatusFailed:
		verdict.Next = NextConfirmation
	case last.Status == StatusFailed && failureCount <= retryCount:
		verdict.Next = NextRetry
	}
	if verdict.Outcome = runs[verdict.RunIndex].Outcome; verdict.Status == StatusPassed {
		verdict.IsFlaky, verdict.PassesOnlyOnClient = failureCount > 0, failureCount == 0 && hasProvisionalRun
	}
	return verdict
}
