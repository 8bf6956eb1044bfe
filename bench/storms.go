package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"allstop/test/dapclient"
)

const (
	typicalProgram  = "typical.star"
	stormMarker     = "# storm breakpoint"
	immediateMarker = "# immediate breakpoint"
	finalMarker     = "# final breakpoint"
	deliveryLabel   = "7  message delivery (build clock, whole ms)"
	mainThreadID    = 1
	// progressInterval is the number of epochs between two lines of progress.
	progressInterval = 500
)

// stormOptions are the parameters of typical.star.
type stormOptions struct {
	threadCount, rate, stormCount, stormIntervalMs, stormThreadCount, compilerCount, warmupMs, stepCount, listingCount, snapshotInterval int
	sleeperCount                                                                                                                         int
	isPipeline                                                                                                                           bool
}

func defineStormOptions(flags *flag.FlagSet) *stormOptions {
	options := &stormOptions{}
	flags.IntVar(&options.threadCount, "threads", 4000, "threads of the build")
	flags.IntVar(&options.rate, "rate", 20000, "messages a second")
	flags.IntVar(&options.stormCount, "storms", 1000, "breakpoint storms")
	flags.IntVar(&options.stormIntervalMs, "storm-interval-ms", 100, "build time between storms")
	flags.IntVar(&options.stormThreadCount, "storm-threads", 200, "threads that hit in each storm")
	flags.IntVar(&options.compilerCount, "compilers", 16, "threads that run CPU-bound commands; two for each core saturate a cluster")
	flags.IntVar(&options.sleeperCount, "sleepers", 0, "threads that only call sleep_ms, and cannot reach a breakpoint")
	flags.BoolVar(&options.isPipeline, "pipeline", false, "each storm thread wakes the next with a message, so a long storm takes several epochs")
	flags.IntVar(&options.warmupMs, "warmup-ms", 10000, "build time before anything is measured")
	flags.IntVar(&options.stepCount, "steps", 100, "steps after the last storm")
	flags.IntVar(&options.listingCount, "listings", 10, "stops at which all stacks are listed, in each of four ways")
	flags.IntVar(&options.snapshotInterval, "snapshot-interval", 1, "epochs between two checks of a whole snapshot, which fetch all pending messages; 0 checks only irregular stops")
	return options
}

// stormRun drives one typical build through its storms.
type stormRun struct {
	*stormOptions
	env    *environment
	client *dapclient.Client
	// startTime is when main was allowed to start.
	startTime time.Time

	hitToStopped, continueToStopped, hitToShown, steps samples
	sequentialListings, pipelinedListings              samples
	// The next two leave out the encoding and decoding in this process.
	sequentialExchanges, pipelinedExchanges samples
	// The phases of the storms' stops.
	hitToOpen, broadcasts, medianReports, lastReports, publications, deliveries samples
	slowestParks, slowestFreezes, slowestTotals                                 samples
	epochCount, splitCount, incompleteCount, notStoppedCount                    int
	// unconfirmedNodes counts, for each node, the epochs in which it had a thread that was not stopped.
	unconfirmedNodes counter
	result           typicalResult
}

type typicalResult struct {
	NodeCount      int       `json:"node_count"`
	StormNodeCount int       `json:"storm_node_count"`
	SpawnMs        int       `json:"spawn_ms"`
	Passes         int       `json:"passes"`
	SentCount      int       `json:"sent_count"`
	ReceivedCount  int       `json:"received_count"`
	DurationMs     int       `json:"duration_ms"`
	DeliveryMs     histogram `json:"delivery_ms"`
}

// getMessageRate returns the messages a second of build time.
func (r typicalResult) getMessageRate() float64 {
	return float64(r.ReceivedCount) * 1000 / float64(r.DurationMs)
}

// defineStorms is the main scenario: targets 1, 3, 4, 6 and 7 on one typical build.
func defineStorms(flags *flag.FlagSet) func(context.Context, *environment) error {
	options := defineStormOptions(flags)
	isNative := flags.Bool("native", false, "hit in one C program for each storm thread, which needs cc and a slot; only --storms, --storm-threads, --storm-interval-ms and --steps apply")
	return func(ctx context.Context, env *environment) error {
		run := &stormRun{stormOptions: options, env: env}
		if *isNative {
			return run.driveNativeStorms(ctx)
		}
		if err := run.driveBuild(ctx); err != nil {
			fmt.Println("the run did not finish, so its result is unchecked")
			printRows(run.listStopRows())
			printStopCounts(len(run.hitToStopped), run.splitCount, run.epochCount, run.incompleteCount, run.notStoppedCount, run.unconfirmedNodes)
			return err
		}
		run.printFigures()
		return nil
	}
}

func (r *stormRun) launchBuild(ctx context.Context, markers ...string) (err error) {
	params := parameters{
		"threads": r.threadCount, "rate": r.rate, "storms": r.stormCount, "storm_threads": r.stormThreadCount,
		"compilers": r.compilerCount, "warmup_ms": r.warmupMs, "steps": r.stepCount, "storm_interval_ms": r.stormIntervalMs,
		"sleepers": r.sleeperCount, "pipeline": r.isPipeline,
	}
	r.client, err = r.env.launchProgram(ctx, typicalProgram, params, markers...)
	r.startTime = time.Now()
	return err
}

func (r *stormRun) driveBuild(ctx context.Context) error {
	if err := r.launchBuild(ctx, stormMarker, immediateMarker, finalMarker); err != nil {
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
	for index := 0; index < r.stepCount && stopped.ThreadId != mainThreadID; index++ {
		start := time.Now()
		if err := r.client.CallAdapter(ctx, "next", dapclient.Object{"threadId": stopped.ThreadId}, nil); err != nil {
			return err
		}
		if stopped, err = r.client.WaitForStop(ctx); err != nil {
			return err
		}
		r.steps.addSample(stopped.Time.Sub(start))
	}
	if err := r.client.ContinueBuild(ctx, stopped.ThreadId); err != nil {
		return err
	}
	return r.checkResult(ctx)
}

// driveStorms returns at the last stop. Every storm thread passes both breakpoint lines in each
// storm. An epoch is split if it has some of the passes of either line, but not all.
func (r *stormRun) driveStorms(ctx context.Context) (dapclient.Stopped, error) {
	stormLine, immediateLine := findLine(typicalProgram, stormMarker), findLine(typicalProgram, immediateMarker)
	var continueTime time.Time
	followsStorm := false
	stormHitCount, immediateHitCount, totalCount := 0, 0, r.stormCount*r.stormThreadCount
	for {
		stopped, err := r.client.WaitForStop(ctx)
		if err != nil {
			return stopped, err
		}
		if stopped.ThreadId == mainThreadID && stopped.HitCount == 1 {
			// A recovered thread replays without hitting breakpoints. No other hit may be missing.
			if r.incompleteCount == 0 {
				return stopped, fmt.Errorf("saw %d and %d hits of the two lines, expected %d of each", stormHitCount, immediateHitCount, totalCount)
			}
			return stopped, nil
		}
		if r.epochCount++; r.epochCount%progressInterval == 1 {
			fmt.Fprintf(os.Stderr, "epoch %d after %.1f s\n", r.epochCount, time.Since(r.startTime).Seconds())
		}
		// The hits of the last stop on the first line are followed at once by hits on the second.
		if followsStorm {
			r.continueToStopped.addSample(rankLatency(stopped.Time.Sub(continueTime), stopped))
		} else if err := r.measureStorm(ctx, stopped); err != nil {
			return stopped, err
		}
		previousCount, previousImmediateCount := stormHitCount, immediateHitCount
		lineCounts, err := r.countHits(ctx, stopped)
		if err != nil {
			return stopped, err
		}
		stormHitCount, immediateHitCount = stormHitCount+lineCounts[stormLine], immediateHitCount+lineCounts[immediateLine]
		newCount := stormHitCount - previousCount
		if newCount%r.stormThreadCount != 0 || (immediateHitCount-previousImmediateCount)%r.stormThreadCount != 0 {
			r.splitCount++
		}
		followsStorm = newCount > 0
		if !stopped.Complete {
			r.incompleteCount++
		}
		if immediateHitCount >= totalCount {
			return stopped, nil
		}
		r.client.TakeEvents()
		continueTime = time.Now()
		if err := r.client.ContinueBuild(ctx, stopped.ThreadId); err != nil {
			return stopped, err
		}
	}
}

// countHits returns the hits of a stop by line. A complete stop of a whole storm at one breakpoint needs
// no snapshot for that, and so is checked in full only at every snapshotInterval-th epoch.
func (r *stormRun) countHits(ctx context.Context, stopped dapclient.Stopped) (map[int]int, error) {
	if !isMultiple(r.epochCount, r.snapshotInterval) && stopped.Complete && stopped.HitCount == r.stormThreadCount && len(stopped.HitBreakpointIds) == 1 {
		frames, err := r.client.GetStack(ctx, stopped.ThreadId)
		if checkStack(frames, err) == nil {
			return map[int]int{frames[0].Line: stopped.HitCount}, nil
		}
	}
	snapshot, err := getCheckedSnapshot(ctx, r.client, stopped, r.threadCount)
	return r.countThreads(snapshot.Threads), err
}

// countThreads returns the hits of one epoch by line, and records the threads that are not stopped and their nodes.
func (r *stormRun) countThreads(threads []dapclient.Thread) map[int]int {
	lineCounts, nodes := map[int]int{}, counter{}
	for _, thread := range threads {
		if thread.State != "stopped" {
			r.notStoppedCount++
			nodes[thread.Node] = 1
		} else if thread.Hit {
			lineCounts[thread.Frames[0].Line]++
		}
	}
	r.unconfirmedNodes.addCounts(nodes)
	return lineCounts
}

// isMultiple reports whether count is a multiple of interval. An interval of 0 has no multiples.
func isMultiple(count, interval int) bool { return interval > 0 && count%interval == 0 }

// addStopSamples records the phases of a storm's stop, and returns the time of its first hit.
func (r *stormRun) addStopSamples(stopped dapclient.Stopped) time.Time {
	timing := stopped.Timing
	hitTime, openTime := time.Unix(0, timing.FirstHitUnixNs), time.Unix(0, timing.OpenUnixNs)
	r.hitToStopped.addSample(rankLatency(stopped.Time.Sub(hitTime), stopped))
	r.hitToOpen.addSample(openTime.Sub(hitTime))
	r.broadcasts.addSample(time.Duration(timing.BroadcastNs))
	r.medianReports.addSample(time.Duration(timing.MedianReportNs))
	r.lastReports.addSample(time.Duration(timing.LastReportNs))
	r.publications.addSample(time.Duration(timing.PublishNs))
	r.deliveries.addSample(stopped.Time.Sub(openTime))
	r.slowestParks.addSample(time.Duration(timing.SlowestParkNs))
	r.slowestFreezes.addSample(time.Duration(timing.SlowestFreezeNs))
	r.slowestTotals.addSample(time.Duration(timing.SlowestTotalNs))
	return hitTime
}

func (r *stormRun) measureStorm(ctx context.Context, stopped dapclient.Stopped) error {
	hitTime := r.addStopSamples(stopped)
	listings, exchanges, pipelined := &r.sequentialListings, &r.sequentialExchanges, len(r.hitToStopped)%2 == 0
	if pipelined {
		listings, exchanges = &r.pipelinedListings, &r.pipelinedExchanges
	}
	if len(*exchanges) < len(*listings) {
		duration, err := timeListing(ctx, r.client, r.threadCount, pipelined)
		exchanges.addSample(duration)
		return err
	}
	if len(*listings) < r.listingCount {
		return listings.measureOperation(func() error { return listStacks(ctx, r.client, r.threadCount, pipelined) })
	}
	err := showStop(ctx, r.client, stopped)
	r.hitToShown.addSample(rankLatency(time.Since(hitTime), stopped))
	if err != nil && strings.Contains(err.Error(), "revision was replaced") {
		// A node fell silent meanwhile. The sample keeps the time that this took.
		return nil
	}
	return err
}

func (r *stormRun) checkResult(ctx context.Context) error {
	if err := waitForResult(ctx, r.client, &r.result); err != nil {
		return err
	}
	if expected := 2 * r.stormCount * r.stormThreadCount; r.result.Passes != expected || r.result.ReceivedCount != r.result.SentCount {
		return fmt.Errorf("wrong result, expected %d passes and every message: %+v", expected, r.result)
	}
	return nil
}

func (r *stormRun) listStopRows() []row {
	return []row{
		{"   first hit to epoch open (two clocks)", r.hitToOpen},
		{broadcastLabel, r.broadcasts},
		{medianReportLabel, r.medianReports},
		{lastReportLabel, r.lastReports},
		{publicationLabel, r.publications},
		{"   open to stopped event (two clocks)", r.deliveries},
		{parkLabel, r.slowestParks},
		{freezeLabel, r.slowestFreezes},
		{reportLabel, r.slowestTotals},
		{"1  first hit to stopped (two clocks)", r.hitToStopped},
		{"1  continue to stopped (one clock)", r.continueToStopped},
	}
}

func (r *stormRun) listInspectionRows() []row {
	return []row{
		{"3  first hit to threads, stack and variables", r.hitToShown},
		{"4  thread list and all stacks, pipelined", r.pipelinedListings},
		{"4  thread list and all stacks, sequential", r.sequentialListings},
		{"4  pipelined, without the client's JSON", r.pipelinedExchanges},
		{"4  sequential, without the client's JSON", r.sequentialExchanges},
		{"6  step to stopped", r.steps},
	}
}

func printStopCounts(stormCount, splitCount, epochCount, incompleteCount, notStoppedCount int, unconfirmedNodes counter) {
	fmt.Printf("1  %d storms; %d epochs checked, %d with part of a storm, %d incomplete, with %d threads not stopped\n",
		stormCount, epochCount, splitCount, incompleteCount, notStoppedCount)
	unconfirmedNodes.printUnconfirmedNodes()
}

func (r *stormRun) printFigures() {
	result := r.result
	fmt.Printf("%d threads on %d nodes, %d compilers; storms of %d threads on %d nodes; the result is right\n",
		r.threadCount, result.NodeCount, r.compilerCount, r.stormThreadCount, result.StormNodeCount)
	printRows(r.listStopRows())
	printStopCounts(r.stormCount, r.splitCount, r.epochCount, r.incompleteCount, r.notStoppedCount, r.unconfirmedNodes)
	printRows(r.listInspectionRows())
	result.DeliveryMs.listSamples().printRow(deliveryLabel)
	fmt.Printf("7  %d messages, %.0f a second of build time\n", result.ReceivedCount, result.getMessageRate())
	fmt.Printf("8  all threads running %d ms after the first spawn\n", result.SpawnMs)
}
