package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"allstop/test/dapclient"
)

// healthPollInterval is well under the 2 s for which a silent node is listed as unreachable.
const healthPollInterval = 250 * time.Millisecond

// defineOverload measures target 5. An adapter caches a stop, so each session has its own build and
// lists a new stop each time. The session that never reads attaches to one of these builds.
func defineOverload(flags *flag.FlagSet) func(context.Context, *environment) error {
	sessionCount := flags.Int("sessions", 40, "debug sessions, of which one never reads")
	threadCount := flags.Int("threads", 4000, "threads of each build")
	duration := flags.Duration("duration", 30*time.Second, "the duration of the idle and of the overloaded measurement")
	return func(ctx context.Context, env *environment) error {
		builds, err := launchBlockedBuilds(ctx, env, *sessionCount-1, *threadCount, parameters{"stops": math.MaxInt32, "stop_interval_ms": 0})
		defer builds.close()
		if err != nil {
			return err
		}
		idle, err := probeSpawns(ctx, env, *duration)
		if err != nil {
			return err
		}
		closeSession, err := attachWithoutReading(ctx, env, builds[0])
		if err != nil {
			return err
		}
		defer closeSession()

		var isDone atomic.Bool
		var loaded samples
		var suspects map[string]bool
		operations := []func() error{
			func() (err error) {
				defer isDone.Store(true)
				loaded, err = probeSpawns(ctx, env, *duration)
				return err
			},
			func() (err error) { suspects, err = watchNodeHealth(ctx, env, &isDone); return err },
			func() error {
				return runConcurrently(builds, func(b *blockedBuild) error { return b.listStops(ctx, &isDone) })
			},
		}
		err = runConcurrently(operations, func(operation func() error) error { return operation() })
		printOverloadFigures(builds, idle, loaded)
		fmt.Printf("5  %d nodes were declared unreachable or dead\n", len(suspects))
		if len(suspects) > 0 {
			err = errors.Join(err, fmt.Errorf("nodes were declared unreachable or dead: %v", suspects))
		}
		return err
	}
}

func probeSpawns(ctx context.Context, env *environment, duration time.Duration) (samples, error) {
	var result histogram
	err := env.runProgram(ctx, env.getProgramPath("probe.star"), parameters{"duration_ms": duration.Milliseconds(), "warmup_threads": env.maxNodeCount}, &result)
	return result.listSamples(), err
}

// attachWithoutReading attaches a session that sends requests until its adapter takes no more.
func attachWithoutReading(ctx context.Context, env *environment, build *blockedBuild) (closeSession func(), err error) {
	snapshot, err := getCheckedSnapshot(ctx, build.client, build.stopped, build.threadCount)
	if err != nil {
		return nil, err
	}
	client, err := env.beginSession(ctx, "attach", dapclient.Object{"build": snapshot.Build}, spawnsProgram)
	if err != nil {
		return nil, err
	}
	resumeReading := client.SuspendReading()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			client.SendRequest("threads", nil)
			for _, thread := range snapshot.Threads {
				client.SendRequest("stackTrace", dapclient.Object{"threadId": thread.ID})
			}
		}
	}()
	return func() { cancel(); resumeReading(); client.Close() }, nil
}

func (b *blockedBuild) listStops(ctx context.Context, isDone *atomic.Bool) error {
	for !isDone.Load() {
		if err := b.continueToStop(ctx); err != nil {
			return err
		}
		// A thread that has not confirmed has no stack.
		if !b.stopped.Complete {
			continue
		}
		if err := b.listings.measureOperation(func() error { return listStacks(ctx, b.client, b.threadCount, true) }); err != nil {
			return err
		}
	}
	return nil
}

// watchNodeHealth returns the nodes that were alive at first and then, at some time, were not.
func watchNodeHealth(ctx context.Context, env *environment, isDone *atomic.Bool) (map[string]bool, error) {
	suspects := map[string]bool{}
	expected, err := env.listLiveNodes(ctx)
	for err == nil && !isDone.Load() {
		time.Sleep(healthPollInterval)
		var nodes []nodeStatus
		nodes, err = env.listLiveNodes(ctx)
		for _, node := range expected {
			if err == nil && !slices.Contains(nodes, node) {
				suspects[node.Name] = true
			}
		}
	}
	return suspects, err
}

func printOverloadFigures(builds blockedBuilds, idle, loaded samples) {
	var listings samples
	var listingCounts []int
	incompleteCount := 0
	for _, b := range builds {
		listings, listingCounts = append(listings, b.listings...), append(listingCounts, len(b.listings))
		incompleteCount += b.incompleteCount
	}
	builds.takeLatencies().printRow("5  hit to stopped")
	listings.printRow("5  thread list and all stacks, pipelined")
	idle.printRow("5  spawn and join, idle (whole ms)")
	loaded.printRow("5  spawn and join, overloaded (whole ms)")
	fmt.Printf("5  each reading session made %d to %d listings; %d stops were incomplete\n", slices.Min(listingCounts), slices.Max(listingCounts), incompleteCount)
}
