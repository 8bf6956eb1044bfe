package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"time"

	"allstop/test/dapclient"
)

const (
	typicalProgram  = "typical.star"
	stormMarker     = "# storm breakpoint"
	immediateMarker = "# immediate breakpoint"
	// listingCount is the number of stops at which all stacks are listed in each way.
	listingCount = 10
)

// stormOptions are the parameters of typical.star.
type stormOptions struct {
	threadCount, rate, stormCount, stormIntervalMs, stormThreadCount, compilerCount, warmupMs, stepCount int
}

func defineStormOptions(flags *flag.FlagSet) *stormOptions {
	options := &stormOptions{}
	flags.IntVar(&options.threadCount, "threads", 4000, "threads of the build")
	flags.IntVar(&options.rate, "rate", 20000, "messages a second")
	flags.IntVar(&options.stormCount, "storms", 1000, "breakpoint storms")
	flags.IntVar(&options.stormIntervalMs, "storm-interval-ms", 100, "build time between storms")
	flags.IntVar(&options.stormThreadCount, "storm-threads", 200, "threads that hit in each storm")
	flags.IntVar(&options.compilerCount, "compilers", 16, "threads that run CPU-bound commands; two for each core saturate a cluster")
	flags.IntVar(&options.warmupMs, "warmup-ms", 10000, "build time before anything is measured")
	flags.IntVar(&options.stepCount, "steps", 100, "steps after the last storm")
	return options
}

// stormRun drives one typical build through its storms.
type stormRun struct {
	*stormOptions
	env    *environment
	client *dapclient.Client

	hitToStopped, continueToStopped, hitToShown, steps samples
	sequentialListings, pipelinedListings              samples
	// The phases of the storms' stops.
	hitToOpen, broadcasts, medianReports, lastReports, publications, deliveries samples
	slowestParks, slowestFreezes, slowestTotals                                 samples
	epochCount, splitCount, incompleteCount, notStoppedCount                    int
	result                                                                      typicalResult
}

type typicalResult struct {
	NodeCount      int      `json:"node_count"`
	StormNodeCount int      `json:"storm_node_count"`
	SpawnMs        int      `json:"spawn_ms"`
	Passes         int      `json:"passes"`
	SentCount      int      `json:"sent_count"`
	ReceivedCount  int      `json:"received_count"`
	DurationMs     int      `json:"duration_ms"`
	DeliveryMs     [][2]int `json:"delivery_ms"`
}

// defineStorms is the main scenario: targets 1, 3, 4, 6 and 7 on one typical build.
func defineStorms(flags *flag.FlagSet) func(context.Context, *environment) error {
	options := defineStormOptions(flags)
	return func(ctx context.Context, env *environment) error {
		run := &stormRun{stormOptions: options, env: env}
		if err := run.drive(ctx); err != nil {
			return err
		}
		run.printFigures()
		return nil
	}
}

func (r *stormRun) drive(ctx context.Context) (err error) {
	params := map[string]int{
		"threads": r.threadCount, "rate": r.rate, "storms": r.stormCount, "storm_threads": r.stormThreadCount,
		"compilers": r.compilerCount, "warmup_ms": r.warmupMs, "steps": r.stepCount, "storm_interval_ms": r.stormIntervalMs,
	}
	if r.client, err = r.env.launch(ctx, typicalProgram, params, stormMarker, immediateMarker); err != nil {
		return err
	}
	defer r.client.Close()
	stopped, err := r.driveStorms(ctx)
	if err != nil {
		return err
	}
	if err := r.env.setBreakpoints(ctx, r.client, typicalProgram); err != nil {
		return err
	}
	for range r.stepCount {
		start := time.Now()
		if err := r.client.Call(ctx, "next", dapclient.Object{"threadId": stopped.ThreadId}, nil); err != nil {
			return err
		}
		if stopped, err = r.client.WaitForStop(ctx); err != nil {
			return err
		}
		r.steps.add(stopped.Time.Sub(start))
	}
	if err := r.client.Continue(ctx, stopped.ThreadId); err != nil {
		return err
	}
	return r.checkResult(ctx)
}

// driveStorms returns at the last stop. Every storm thread passes both breakpoint lines in each
// storm. A storm is split if its passes of the first line are not all in one epoch.
func (r *stormRun) driveStorms(ctx context.Context) (dapclient.Stopped, error) {
	stormLine := findLine(typicalProgram, stormMarker)
	var continueTime time.Time
	stormHitCount, immediateHitCount, totalCount := 0, 0, r.stormCount*r.stormThreadCount
	for {
		stopped, err := r.client.WaitForStop(ctx)
		if err != nil {
			return stopped, err
		}
		r.epochCount++
		// The hits of the last stop on the first line are followed at once by hits on the second.
		if isImmediate := immediateHitCount < stormHitCount; isImmediate {
			r.continueToStopped.add(stopped.Time.Sub(continueTime))
		} else if err := r.measureStorm(ctx, stopped); err != nil {
			return stopped, err
		}
		snapshot, err := r.client.GetSnapshot(ctx)
		if err == nil {
			err = checkSnapshot(snapshot, stopped, r.threadCount)
		}
		if err != nil {
			return stopped, fmt.Errorf("epoch %d: %w", stopped.Epoch, err)
		}
		previousCount := stormHitCount
		for _, thread := range snapshot.Threads {
			switch {
			case thread.State != "stopped":
				r.notStoppedCount++
			case thread.Hit && thread.Frames[0].Line == stormLine:
				stormHitCount++
			case thread.Hit:
				immediateHitCount++
			}
		}
		if stormHitCount != previousCount && previousCount%r.stormThreadCount == 0 && stormHitCount%r.stormThreadCount != 0 {
			r.splitCount++
		}
		if !stopped.Complete {
			r.incompleteCount++
		}
		if immediateHitCount >= totalCount {
			return stopped, nil
		}
		r.client.TakeEvents()
		continueTime = time.Now()
		if err := r.client.Continue(ctx, stopped.ThreadId); err != nil {
			return stopped, err
		}
	}
}

func (r *stormRun) measureStorm(ctx context.Context, stopped dapclient.Stopped) error {
	timing := stopped.Timing
	hitTime, openTime := time.Unix(0, timing.FirstHitUnixNs), time.Unix(0, timing.OpenUnixNs)
	r.hitToStopped.add(stopped.Time.Sub(hitTime))
	r.hitToOpen.add(openTime.Sub(hitTime))
	r.broadcasts.add(time.Duration(timing.BroadcastNs))
	r.medianReports.add(time.Duration(timing.MedianReportNs))
	r.lastReports.add(time.Duration(timing.LastReportNs))
	r.publications.add(time.Duration(timing.PublishNs))
	r.deliveries.add(stopped.Time.Sub(openTime))
	r.slowestParks.add(time.Duration(timing.SlowestParkNs))
	r.slowestFreezes.add(time.Duration(timing.SlowestFreezeNs))
	r.slowestTotals.add(time.Duration(timing.SlowestTotalNs))

	listings, pipelined := &r.sequentialListings, len(r.hitToStopped)%2 == 0
	if pipelined {
		listings = &r.pipelinedListings
	}
	if len(*listings) < listingCount {
		return listings.measure(func() error { return listStacks(ctx, r.client, r.threadCount, pipelined) })
	}
	err := showStop(ctx, r.client, stopped)
	r.hitToShown.add(time.Since(hitTime))
	return err
}

func (r *stormRun) checkResult(ctx context.Context) error {
	build, err := r.client.WaitForEnd(ctx)
	if err != nil {
		return err
	}
	if build.State != "succeeded" {
		return fmt.Errorf("the build's state is %s: %s", build.State, build.Error)
	}
	if err := json.Unmarshal(build.Result, &r.result); err != nil {
		return err
	}
	if expected := 2 * r.stormCount * r.stormThreadCount; r.result.Passes != expected || r.result.ReceivedCount != r.result.SentCount {
		return fmt.Errorf("wrong result, expected %d passes and every message: %s", expected, build.Result)
	}
	return nil
}

func (r *stormRun) printFigures() {
	result := r.result
	var deliveryTimes samples
	for _, bucket := range result.DeliveryMs {
		for range bucket[1] {
			deliveryTimes.add(time.Duration(bucket[0]) * time.Millisecond)
		}
	}
	fmt.Printf("%d threads on %d nodes, %d compilers; storms of %d threads on %d nodes; the result is right\n",
		r.threadCount, result.NodeCount, r.compilerCount, r.stormThreadCount, result.StormNodeCount)
	r.hitToOpen.printRow("   first hit to epoch open (two clocks)")
	r.broadcasts.printRow("   open to stop broadcast")
	r.medianReports.printRow("   open to median report")
	r.lastReports.printRow("   open to last report")
	r.publications.printRow("   open to snapshot published")
	r.deliveries.printRow("   open to stopped event (two clocks)")
	r.slowestParks.printRow("   last node: threads parked")
	r.slowestFreezes.printRow("   last node: commands frozen")
	r.slowestTotals.printRow("   last node: report sent")
	r.hitToStopped.printRow("1  first hit to stopped (two clocks)")
	r.continueToStopped.printRow("1  continue to stopped (one clock)")
	fmt.Printf("1  %d storms, %d split; %d epochs checked, %d incomplete, with %d threads not stopped\n",
		r.stormCount, r.splitCount, r.epochCount, r.incompleteCount, r.notStoppedCount)
	r.hitToShown.printRow("3  first hit to threads, stack and variables")
	r.pipelinedListings.printRow("4  thread list and all stacks, pipelined")
	r.sequentialListings.printRow("4  thread list and all stacks, sequential")
	r.steps.printRow("6  step to stopped")
	deliveryTimes.printRow("7  message delivery (build clock, whole ms)")
	fmt.Printf("7  %d messages, %.0f a second of build time\n", result.ReceivedCount, float64(result.ReceivedCount)*1000/float64(result.DurationMs))
	fmt.Printf("8  all threads running %d ms after the first spawn\n", result.SpawnMs)
}
