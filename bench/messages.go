package main

import (
	"context"
	"flag"
	"fmt"
)

const (
	messagesProgram  = "messages.star"
	streamsPerSender = 16
)

type messagesResult struct {
	DurationMs   int `json:"duration_ms"`
	BusiestCount int `json:"busiest_count"`
}

// defineMessages measures target 7's peak throughput in one build.
func defineMessages(flags *flag.FlagSet) func(context.Context, *environment) error {
	threadCount := flags.Int("threads", 4000, "threads; half send and half receive")
	roundCount := flags.Int("rounds", 64, fmt.Sprintf("rounds of %d messages from each sender", streamsPerSender))
	repeatCount := defineRepeats(flags)
	return func(ctx context.Context, env *environment) error {
		params := parameters{"threads": *threadCount, "streams": streamsPerSender, "rounds": *roundCount}
		messageCount := *threadCount / 2 * streamsPerSender * *roundCount
		for range *repeatCount {
			var result messagesResult
			if err := env.runProgram(ctx, env.getProgramPath(messagesProgram), params, &result); err != nil {
				return err
			}
			fmt.Printf("7  %d messages in order in %d ms: %.0f a second; the busiest receiver got %d\n",
				messageCount, result.DurationMs, float64(messageCount)*1000/float64(result.DurationMs), result.BusiestCount)
		}
		return nil
	}
}
