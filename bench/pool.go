package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
)

const (
	poolProgram  = "pool.star"
	mixedTraffic = "mixed"
	// nativeTraffic is not in the mix, because it needs a C++ compiler on the nodes.
	nativeTraffic = "native"
	// buildsPerNode is the number of builds that share a node when 40 builds of 300 nodes run on 600 machines.
	buildsPerNode = 20
	// The link of a compile graph writes 300 MB, and a layer has 400 jobs, in a build of 4,000 threads.
	linkBytesPerThread, threadsPerLayerJob = 75000, 10
	poolProgressInterval                   = 5 * time.Second
	// cleanupTimeout bounds what follows the end of a run: reading metrics, killing builds and closing sessions.
	cleanupTimeout = 10 * time.Second
	// heldPauseDivisor divides --duration to give the time from which the sessions of --held-builds hold a pause.
	heldPauseDivisor = 3
)

// trafficMix lists the traffic of the builds of a mixed run, in turn. pool.star describes each kind.
var trafficMix = []string{"messages", "compile", "bursts", "requests", "hung", "stall", "labels", "messages", "compile", "messages"}

// coalescingMix is trafficMix for --traffic coalescing: the kinds in which a stop after a hit has the most to wait for.
var coalescingMix = []string{"pipeline", "sleepers"}

const coalescingTraffic = "coalescing"

// poolRun is many builds that start together, each with a debug session that stops it every few seconds.
type poolRun struct {
	env                                               *environment
	traffic, metricsAddresses, faultProbeAddress      string
	samplesPath                                       string
	buildCount, machineCount, stackCount              int
	snapshotInterval, heldBuildCount                  int
	threadsPerNode, ratePerNode, compilersPerNode     float64
	loadFactor                                        float64
	duration, timeout, stopInterval, operationTimeout time.Duration

	startTime time.Time
	figures   *poolFigures
	probe     faultProbe
}

func definePool(flags *flag.FlagSet) func(context.Context, *environment) error {
	run := newPoolRun(flags)
	return func(ctx context.Context, env *environment) error {
		run.env = env
		return run.measurePool(ctx)
	}
}

func newPoolRun(flags *flag.FlagSet) *poolRun {
	run := &poolRun{figures: newPoolFigures(), probe: newFaultProbe()}
	flags.StringVar(&run.traffic, "traffic", mixedTraffic, fmt.Sprintf("the traffic of the builds: mixed, coalescing or one of %v", listTrafficKinds()))
	flags.IntVar(&run.buildCount, "builds", 40, "builds, each with a debug session; they share the load of the pool")
	flags.IntVar(&run.machineCount, "machines", 0, "the number of nodes for which the load is sized (default: the live nodes)")
	flags.Float64Var(&run.threadsPerNode, "threads-per-node", 267, "threads of all builds, for each node")
	flags.Float64Var(&run.ratePerNode, "rate-per-node", 1334, "messages a second for each node, if all builds send messages")
	flags.Float64Var(&run.compilersPerNode, "compilers-per-node", 1, "threads that run CPU-bound commands for each node, if all builds send messages")
	flags.Float64Var(&run.loadFactor, "load", 1, "the factor on the message rate, the compilers and the jobs of compile graphs")
	flags.DurationVar(&run.duration, "duration", time.Minute, "the time for which sessions stop builds, and the build time for which builds offer load")
	flags.DurationVar(&run.timeout, "timeout", 2*time.Minute, "the time from the start after which builds count as failed and are killed")
	flags.DurationVar(&run.stopInterval, "stop-interval", 2*time.Second, "the mean time for which a session lets its build run")
	flags.DurationVar(&run.operationTimeout, "operation-timeout", 10*time.Second, "the time after which an attach, a stop or a listing counts as failed")
	flags.IntVar(&run.stackCount, "stacks", 50, "threads whose stacks a session requests at each stop, beside the merged stacks of all")
	flags.IntVar(&run.snapshotInterval, "snapshot-interval", 0, "stops of a session between two checks of a whole snapshot (default: none)")
	flags.StringVar(&run.metricsAddresses, "metrics", "", "the controllers' --metrics addresses, separated by commas, for exact counts of their health changes")
	flags.StringVar(&run.faultProbeAddress, "fault-probe", "", "the --metrics address of a member that you silence with its group during the run, which dates that fault")
	flags.IntVar(&run.heldBuildCount, "held-builds", 0, "builds that stay paused from a third of --duration until they have recovered from the fault")
	flags.StringVar(&run.samplesPath, "samples", "", "the file to write the durations of each row to, as JSON, in nanoseconds; a miss is the largest int64")
	return run
}

func listTrafficKinds() []string {
	return slices.Compact(slices.Sorted(slices.Values(append([]string{nativeTraffic}, slices.Concat(trafficMix, coalescingMix)...))))
}

func (r *poolRun) checkOptions() error {
	if r.traffic != mixedTraffic && r.traffic != coalescingTraffic && !slices.Contains(listTrafficKinds(), r.traffic) {
		return fmt.Errorf("--traffic is %q, expected mixed, coalescing or one of %v", r.traffic, listTrafficKinds())
	}
	if r.timeout <= r.duration {
		return fmt.Errorf("--timeout is %v, expected more than the --duration of %v", r.timeout, r.duration)
	}
	if r.heldBuildCount > 0 && r.faultProbeAddress == "" {
		return fmt.Errorf("--held-builds is %d without --fault-probe, expected both or neither", r.heldBuildCount)
	}
	return nil
}

func (r *poolRun) measurePool(ctx context.Context) error {
	if err := r.checkOptions(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	nodes, err := r.env.listLiveNodes(ctx)
	if err != nil {
		return err
	}
	addresses := strings.FieldsFunc(r.metricsAddresses, func(character rune) bool { return character == ',' })
	initialHealthChanges, err := readHealthChanges(ctx, addresses)
	if err != nil {
		return err
	}
	r.machineCount = cmp.Or(r.machineCount, len(nodes))
	builds := r.planBuilds()
	r.startTime = time.Now()

	var buildGroup, backgroundGroup sync.WaitGroup
	backgroundGroup.Go(func() { r.pollNodeHealth(ctx, nodes) })
	backgroundGroup.Go(func() { r.printProgress(ctx) })
	var faultErr error
	if r.faultProbeAddress != "" {
		backgroundGroup.Go(func() { faultErr = r.announceFault(ctx) })
	}
	for _, build := range builds {
		buildGroup.Go(func() { r.figures.recordResult(build, r.runBuild(ctx, build, &backgroundGroup)) })
	}
	buildGroup.Wait()
	cancel()

	cleanupCtx, cancelCleanup := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancelCleanup()
	err = r.figures.printFigures(builds, r.duration, time.Since(r.startTime))
	if r.samplesPath != "" {
		err = errors.Join(err, r.figures.writeSamples(r.samplesPath))
	}
	var healthErr error
	backgroundGroup.Go(func() { healthErr = printHealthChanges(cleanupCtx, addresses, initialHealthChanges) })
	killErr := r.killBuilds(cleanupCtx, builds)
	backgroundGroup.Wait()
	return errors.Join(err, healthErr, killErr, faultErr)
}

func (r *poolRun) announceFault(ctx context.Context) error {
	if err := r.probe.waitForFault(ctx, r.faultProbeAddress); err != nil {
		return err
	}
	fmt.Printf("%3.0f s: %s fell silent at %s\n", time.Since(r.startTime).Seconds(), r.faultProbeAddress, r.probe.faultTime.UTC().Format("15:04:05.000"))
	return nil
}

// planBuilds divides the load of the pool between the builds, and prints the size of one.
func (r *poolRun) planBuilds() []*poolBuild {
	getShare := func(perNode float64) int {
		return int(math.Ceil(perNode * float64(r.machineCount) / float64(r.buildCount)))
	}
	threadCount, rate := getShare(r.threadsPerNode), getShare(r.ratePerNode*r.loadFactor)
	nodeCount := min(r.env.maxNodeCount, r.machineCount, max(4, getShare(buildsPerNode)))
	fmt.Printf("%d builds of %s traffic for %d machines, at load %g: each has %d threads on up to %d nodes, and %d messages a second if it sends any\n",
		r.buildCount, r.traffic, r.machineCount, r.loadFactor, threadCount, nodeCount, rate)
	builds := make([]*poolBuild, r.buildCount)
	for index := range builds {
		build := &poolBuild{traffic: r.traffic, nodeCount: nodeCount, holdsPause: index < r.heldBuildCount}
		if mix := map[string][]string{mixedTraffic: trafficMix, coalescingTraffic: coalescingMix}[r.traffic]; mix != nil {
			build.traffic = mix[index%len(mix)]
		}
		if build.traffic != "compile" && build.traffic != "hung" && build.traffic != nativeTraffic {
			build.offeredRate = rate
		}
		build.params = parameters{
			"traffic": build.traffic, "threads": threadCount, "rate": rate, "duration_ms": r.duration.Milliseconds(), "seed": rand.Int64(),
			"compilers": getShare(r.compilersPerNode * r.loadFactor), "link_size": threadCount * linkBytesPerThread,
			"layer_jobs": getShare(r.threadsPerNode * r.loadFactor / threadsPerLayerJob),
		}
		builds[index] = build
	}
	return builds
}

func (r *poolRun) printProgress(ctx context.Context) {
	previousMessageCount := 0
	for wakeup.SleepFor(ctx, poolProgressInterval) {
		previousMessageCount = r.figures.printProgress(time.Since(r.startTime), previousMessageCount)
	}
}
