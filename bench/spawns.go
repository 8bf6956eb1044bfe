package main

import (
	"context"
	"flag"
	"fmt"
	"time"

	"allstop/test/dapclient"
)

const (
	spawnsProgram = "spawns.star"
	stopMarker    = "# stop breakpoint"
	spawnerCount  = 20
	batchSize     = 100
)

// blockedBuild is a build of spawns.star under a debug session.
type blockedBuild struct {
	client      *dapclient.Client
	threadCount int
	// stopped is the present stop.
	stopped dapclient.Stopped
	// latencies holds the times from hit to stopped, and listings those of listStacks.
	latencies, listings samples
	incompleteCount     int
}

type blockedBuilds []*blockedBuild

// launchBlockedBuilds returns builds at their first stop. The caller closes them, also after an error.
func launchBlockedBuilds(ctx context.Context, env *environment, buildCount, threadCount int, params parameters) (blockedBuilds, error) {
	params["threads"] = threadCount
	builds := make(blockedBuilds, buildCount)
	for index := range builds {
		builds[index] = &blockedBuild{threadCount: threadCount}
	}
	return builds, runConcurrently(builds, func(b *blockedBuild) (err error) {
		if b.client, err = env.launchProgram(ctx, spawnsProgram, params, stopMarker); err == nil {
			b.stopped, err = b.client.WaitForStop(ctx)
		}
		return err
	})
}

// close kills the builds that have not ended.
func (builds blockedBuilds) close() {
	_ = runConcurrently(builds, func(b *blockedBuild) error {
		if b.client != nil {
			b.client.Close()
		}
		return nil
	})
}

// takeLatencies removes and returns the latencies of all builds.
func (builds blockedBuilds) takeLatencies() (latencies samples) {
	for _, b := range builds {
		latencies, b.latencies = append(latencies, b.latencies...), nil
	}
	return latencies
}

func (b *blockedBuild) continueToStop(ctx context.Context) (err error) {
	b.client.TakeEvents()
	if err := b.client.ContinueBuild(ctx, b.stopped.ThreadId); err != nil {
		return err
	}
	if b.stopped, err = b.client.WaitForStop(ctx); err != nil {
		return err
	}
	b.latencies.addSample(b.stopped.Time.Sub(time.Unix(0, b.stopped.Timing.FirstHitUnixNs)))
	if !b.stopped.Complete {
		b.incompleteCount++
	}
	return nil
}

// measureStops prints the latency of the next stopCount stops of every build.
func (builds blockedBuilds) measureStops(ctx context.Context, stopCount int, label string) error {
	err := runConcurrently(builds, func(b *blockedBuild) error {
		b.latencies = nil
		for range stopCount {
			if err := b.continueToStop(ctx); err != nil {
				return err
			}
			if _, err := getCheckedSnapshot(ctx, b.client, b.stopped, b.threadCount); err != nil {
				return err
			}
		}
		return nil
	})
	builds.takeLatencies().printRow(label)
	return err
}

// defineSpawns measures target 8. The builds go through each phase together.
func defineSpawns(flags *flag.FlagSet) func(context.Context, *environment) error {
	buildCount := flags.Int("builds", 1, "builds at once")
	threadCount := flags.Int("threads", 4000, "blocked threads of each build")
	endedCount := flags.Int("ended", 60000, "threads that each build spawns and joins")
	stopCount := flags.Int("stops", 200, "stops before and after those threads")
	return func(ctx context.Context, env *environment) error {
		batchCount := max(1, *endedCount/spawnerCount/batchSize)
		endedCount := spawnerCount * batchCount * batchSize
		params := parameters{"stops": *stopCount + 1, "spawners": spawnerCount, "batches": batchCount, "batch_size": batchSize}
		builds, err := launchBlockedBuilds(ctx, env, *buildCount, *threadCount, params)
		defer builds.close()
		if err != nil {
			return err
		}
		if err := builds.measureStops(ctx, *stopCount, "8  hit to stopped, with no ended thread"); err != nil {
			return err
		}
		start := time.Now()
		if err := runConcurrently(builds, func(b *blockedBuild) error { return b.continueToStop(ctx) }); err != nil {
			return err
		}
		totalCount, seconds := endedCount*len(builds), time.Since(start).Seconds()
		if err := builds.measureStops(ctx, *stopCount, fmt.Sprintf("8  hit to stopped, with %d ended threads", endedCount)); err != nil {
			return err
		}
		var spawnTimes samples
		for _, b := range builds {
			var result struct {
				SpawnMs int `json:"spawn_ms"`
			}
			if err := b.client.ContinueBuild(ctx, b.stopped.ThreadId); err != nil {
				return err
			}
			if err := waitForResult(ctx, b.client, &result); err != nil {
				return err
			}
			spawnTimes.addSample(time.Duration(result.SpawnMs) * time.Millisecond)
		}
		spawnTimes.printRow(fmt.Sprintf("8  first spawn to %d threads running", *threadCount))
		fmt.Printf("8  %d spawns and joins in %.2f s: %.0f a second; every result is right\n", totalCount, seconds, float64(totalCount)/seconds)
		return nil
	}
}
