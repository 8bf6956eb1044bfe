// Command simulation builds the simulator with a deterministic Go runtime, and runs it on a range of seeds.
// README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Int("seeds", 1, "number of consecutive seeds; each boots one pool")
	scheduleCount   = flag.Int("schedules", 100, "number of schedules for each seed")
	failureInterval = flag.Int("failure-interval", 4, "one in this many schedules has a failure; the others have only disturbances")
	lastingKind     = flag.String("lasting", "", "make every failure one of this `kind`, such as \"cut from random members\", and let it last 45 s")
	hasGroups       = flag.Bool("groups", false, "make every failure that of two nodes, a zone or all spot nodes")
	isDifferential  = flag.Bool("differential", false, "make each schedule two debug sessions with the same actions, one without and one with faults")
	hasHandovers    = flag.Bool("handovers", false, "run only one schedule for each full disk or silent member at each step of a handover")
	parallelCount   = flag.Int("parallel", min(runtime.NumCPU(), 8), "most seeds at a time; each uses one core")
	isVerbose       = flag.Bool("verbose", false, "print the faults, the requests, the threads' effects and the daemons' logs")
	mutantName      = flag.String("mutant", "", "`name` of a defect to build in; \"all\" requires that each one is found")
	outputPath      = flag.String("output", "", "only build the simulator, to `path`, for a debugger or profiler")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulation:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context) error {
	if min(*seedCount, *scheduleCount, *failureInterval, *parallelCount) < 1 || flag.NArg() > 0 {
		return errors.New("expected no arguments, and at least 1 for --seeds, --schedules, --failure-interval and --parallel")
	}
	directory, err := os.MkdirTemp("", "allstop-simulation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	options := runOptions{scheduleCount: *scheduleCount, isVerbose: *isVerbose, hasGroups: *hasGroups, extraArguments: []string{fmt.Sprint("--failure-interval=", *failureInterval), "--lasting=" + *lastingKind}}
	options.extraArguments = append(options.extraArguments, fmt.Sprint("--differential=", *isDifferential), fmt.Sprint("--handovers=", *hasHandovers))
	if *mutantName == "all" {
		return checkMutants(ctx, directory, options)
	}
	patches, err := findMutantPatches(*mutantName)
	if err != nil {
		return err
	}
	if options.binaryPath, err = buildSimulator(ctx, directory, patches...); err != nil {
		return err
	}
	if *outputPath != "" {
		return os.Rename(options.binaryPath, *outputPath)
	}
	startTime, totals := time.Now(), map[string]int{}
	options.runSeeds(ctx, *firstSeed, *seedCount, *parallelCount, func(result seedResult) {
		for key, count := range result.Counts {
			totals[key] += count
		}
		totals["processor milliseconds"] += int(result.processorTime.Milliseconds())
		if totals["seeds"]++; result.Violation != "" {
			totals["seeds failed"]++
			fmt.Printf("seed %d: %s\n", result.seed, result.Violation)
		}
		if *seedCount == 1 {
			fmt.Printf("trace digest %016x\n", result.TraceDigest)
		}
	})
	for _, key := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("%10d %s\n", totals[key], key)
	}
	fmt.Println("elapsed", time.Since(startTime).Round(time.Millisecond))
	if totals["seeds failed"] > 0 {
		return errors.New("replay a failed seed by replacing --seeds with --seed N --verbose")
	}
	return ctx.Err()
}
