package main

import (
	"context"
	"flag"
	"fmt"
)

// artifactsResult holds mean durations for one artifact.
type artifactsResult struct {
	HashMs          float64 `json:"hash_ms"`
	DiskMs          float64 `json:"disk_ms"`
	SyncMs          float64 `json:"sync_ms"`
	FetchMs         float64 `json:"fetch_ms"`
	ReaderNodeCount int     `json:"reader_node_count"`
}

// defineArtifacts measures target 10. A limit is the duration of the slowest resource for one copy, without round trips.
func defineArtifacts(flags *flag.FlagSet) func(context.Context, *environment) error {
	count := flags.Int("count", 200, "artifacts of 4 KB and of 300 KB")
	largeSize := flags.Int("large-size", 300_000_000, "bytes of the large artifact")
	sharedSize := flags.Int("shared-size", 6_400_000, "bytes of the artifact with many readers")
	readerCount := flags.Int("readers", 300, "readers of that artifact")
	bandwidth := flags.Float64("network-mbit-s", 0, "the bandwidth between two nodes, for the limits (default: unlimited)")
	return func(ctx context.Context, env *environment) error {
		for _, workload := range []struct{ size, count, readerCount int }{
			{4000, *count, 1}, {300_000, *count, 1}, {*largeSize, 1, 1}, {*sharedSize, 1, *readerCount},
		} {
			var result artifactsResult
			params := parameters{"size": workload.size, "count": workload.count, "readers": workload.readerCount}
			if err := env.runProgram(ctx, env.getProgramPath("artifacts.star"), params, &result); err != nil {
				return err
			}
			networkMs := 0.0
			if *bandwidth > 0 {
				networkMs = float64(workload.size) * 8 / *bandwidth / 1000
			}
			printLine := func(operation string, durationMs, diskMs float64) {
				fmt.Printf("10 %9d bytes, %-28s %9.2f ms, %3.0f%% of the limit (hashing %.3f, disk %.3f, network %.3f ms)\n",
					workload.size, operation, durationMs, 100*max(result.HashMs, diskMs, networkMs)/durationMs, result.HashMs, diskMs, networkMs)
			}
			if workload.readerCount > 1 {
				printLine(fmt.Sprintf("%d readers on %d nodes", workload.readerCount, result.ReaderNodeCount), result.FetchMs, 0)
				continue
			}
			printLine("sync", result.SyncMs, result.DiskMs)
			printLine("fetch", result.FetchMs, 0)
		}
		return nil
	}
}
