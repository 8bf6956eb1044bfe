package executor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/node/health"
)

const (
	// maxFaultCount bounds the repetitions of a command that may itself kill its supervisor or damage its inputs.
	maxFaultCount = 3
	// firstShortageDelay precedes the first repetition after a shortage. Each further delay is twice as long.
	firstShortageDelay = 125 * time.Millisecond
)

// InfrastructureFailure reports that a fault or a shortage of the node has made a run unusable. Nothing of that
// run is accepted or cached, and a program never gets the failure as the result of its command.
type InfrastructureFailure struct {
	Node  ids.Node
	Cause error
}

func (f *InfrastructureFailure) Error() string {
	return fmt.Sprintf("node %s cannot run the command: %v", f.Node, f.Cause)
}

func (f *InfrastructureFailure) Unwrap() error { return f.Cause }

func isInfrastructureError(err error) bool {
	return health.ClassifyShortage(err) != pb.ImpairmentKind_IMPAIRMENT_KIND_UNSPECIFIED ||
		errors.Is(err, command.ErrVolumeOutgrown) || errors.Is(err, command.ErrSupervisorLost) || errors.Is(err, fileview.ErrDamagedInput) ||
		errors.Is(err, errFailedAfterYield)
}

// retryPolicy decides whether and when one job is repeated on its node.
type retryPolicy struct {
	// hasFallback is set if another machine runs the job as soon as this node fails it.
	hasFallback                    bool
	hasFilledDisk, hasImpairedNode bool
	faultCount                     int
	totalDelay                     time.Duration
}

// retryDecision says how a job goes on after a failure.
type retryDecision struct {
	isRepeated bool
	// delay is on the build clock.
	delay time.Duration
	// impairsNode moves all threads of the node that can move. It is set at most once for a job, which may fit no node.
	impairsNode bool
}

// GetShortageDelay returns the next delay of an operation that has waited totalDelay for the end of a shortage, or 0 if it must fail.
func GetShortageDelay(totalDelay time.Duration) time.Duration {
	return min(totalDelay+firstShortageDelay, limits.ShortageSeconds*time.Second-totalDelay)
}

// decideRetry records failure.
func (p *retryPolicy) decideRetry(failure *InfrastructureFailure) (decision retryDecision) {
	switch {
	case errors.Is(failure, command.ErrVolumeOutgrown):
		return retryDecision{isRepeated: true} // The next run has no volume.
	case errors.Is(failure, errFailedAfterYield):
		return retryDecision{isRepeated: true} // The next run does not yield.
	case health.ClassifyShortage(failure) == pb.ImpairmentKind_IMPAIRMENT_KIND_UNSPECIFIED:
		p.faultCount++
		return retryDecision{isRepeated: p.faultCount <= maxFaultCount}
	case p.hasFallback:
		return decision
	case errors.Is(failure, errDiskLimit):
		// Each further run would fill the disk again.
		decision = retryDecision{!p.hasFilledDisk, health.ShortageDuration, !p.hasImpairedNode}
		p.hasFilledDisk = true
	default:
		delay := GetShortageDelay(p.totalDelay)
		decision = retryDecision{delay > 0, delay, p.totalDelay > 0 && !p.hasImpairedNode}
		p.totalDelay += delay
	}
	p.hasImpairedNode = p.hasImpairedNode || decision.impairsNode
	return decision
}

// hasFallback reports whether another node, or the client, runs j if this node fails it.
func (j *Job) hasFallback() bool {
	if run := j.userRun; run != nil {
		if run.files.Hints.ActionOptions.GetHasNoFallback() {
			return false
		}
		// Only a test under --label may use the node's network.
		return !run.files.Hints.IsTest || run.files.Hints.TestOptions.GetHasPrivateNetwork()
	}
	return j.regeneratedArtifact != nil
}

// retryAttempts calls attempt until it ends without an InfrastructureFailure, or the policy gives up.
// A shortage that persists impairs the node, so that ctx ends if another node can take the job's thread.
func (e *Executor) retryAttempts(ctx context.Context, job *Job, attempt func() error) error {
	policy := retryPolicy{hasFallback: job.hasFallback()}
	for {
		err := attempt()
		if ctx.Err() != nil || !isInfrastructureError(err) {
			return err
		}
		failure := &InfrastructureFailure{Node: e.Node.Peer.Name, Cause: err}
		decision := policy.decideRetry(failure)
		slog.Warn("discarding the run of a command", "build", e.Build, "thread", job.Producer.GetId(), "cause", err, "is_repeated", decision.isRepeated)
		if decision.impairsNode {
			e.Shared.Health.ReportShortage(err)
		}
		if e.Shared.Health.CheckDisk(); !decision.isRepeated {
			return failure
		}
		if err := e.SleepOnBuildClock(ctx, decision.delay); err != nil {
			return err
		}
	}
}

// SleepOnBuildClock returns the error of ctx.
func (e *Executor) SleepOnBuildClock(ctx context.Context, delay time.Duration) error {
	sleep, wake := context.WithCancel(ctx)
	defer wake()
	defer e.Host.StartTimeout(int64(delay), wake)()
	<-sleep.Done()
	return ctx.Err()
}

// executeWithRetries is executeInSlot under the retry policy.
func (e *Executor) executeWithRetries(ctx context.Context, job *Job) (result *pb.CommandResult, err error) {
	err = e.retryAttempts(ctx, job, func() (err error) {
		result, err = e.executeInSlot(ctx, job)
		return err
	})
	return result, err
}
