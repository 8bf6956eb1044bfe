package main

import (
	"context"
	"flag"
	"fmt"
)

// defineRoundTrips measures the latency of a message on an idle pool.
func defineRoundTrips(flags *flag.FlagSet) func(context.Context, *environment) error {
	threadCount := flags.Int("threads", 16, "threads that reply")
	roundCount := flags.Int("rounds", 100, "requests to each thread")
	return func(ctx context.Context, env *environment) error {
		var durationMs float64
		params := parameters{"threads": *threadCount, "rounds": *roundCount}
		if err := env.runProgram(ctx, env.getProgramPath("round_trips.star"), params, &durationMs); err != nil {
			return err
		}
		fmt.Printf("7  a request and its reply take %.3f ms on average\n", durationMs/float64(*threadCount**roundCount))
		return nil
	}
}
