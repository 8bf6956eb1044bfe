package controller

import (
	"context"
	"slices"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
)

const (
	copyRetryInterval = 50 * time.Millisecond
	// fallbackDelay exceeds the usual duration of a Raft operation.
	fallbackDelay = 50 * time.Millisecond
)

// runWithFallback returns the result of useRaft, or nil as soon as fallback succeeds, which starts after fallbackDelay.
func runWithFallback(ctx context.Context, useRaft, fallback func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 2)
	go func() { results <- useRaft(ctx) }()
	go func() {
		if wakeup.SleepFor(ctx, fallbackDelay) && fallback(ctx) == nil {
			results <- nil
		}
	}()
	return <-results
}

// callMajority repeats callVoters until call has succeeded for a majority of the voters, and returns their responses.
func callMajority[R any](ctx context.Context, c *controller, awaitsAll bool, call func(context.Context, consensus.Member) (R, error)) ([]R, error) {
	for {
		if responses, hasMajority := callVoters(ctx, c, awaitsAll, call); hasMajority {
			return responses, nil
		}
		if !wakeup.SleepFor(ctx, copyRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// callVoters runs call for each voter once. With awaitsAll it waits for every voter that has not failed, and not only for a majority.
func callVoters[R any](ctx context.Context, c *controller, awaitsAll bool, call func(context.Context, consensus.Member) (R, error)) (responses []R, hasMajority bool) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	raftStatus, _ := c.raft.GetStatus()
	voters := slices.DeleteFunc(slices.Clone(raftStatus.Members), func(member consensus.Member) bool { return member.Learner })
	type answer struct {
		response  R
		err       error
		isAwaited bool
	}
	answers, awaitedCount := make(chan answer, len(voters)), 0
	for _, member := range voters {
		isAwaited := awaitsAll && !member.Failed
		if isAwaited {
			awaitedCount++
		}
		go func() {
			response, err := call(ctx, member)
			answers <- answer{response, err, isAwaited}
		}()
	}
	for range voters {
		received := <-answers
		if received.isAwaited {
			awaitedCount--
		}
		if received.err == nil {
			responses = append(responses, received.response)
		}
		if 2*len(responses) > len(voters) && awaitedCount == 0 {
			return responses, true
		}
	}
	return nil, false
}
