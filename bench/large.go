package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/test/dapclient"
)

const (
	usageInterval = 200 * time.Millisecond
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick = 10 * time.Millisecond
)

// largeRun builds a largeProject, for target 22.
type largeRun struct {
	*poolRun
	project          largeProject
	hasDebugger      bool
	coreCount        int
	progressInterval time.Duration
}

func defineLarge(flags *flag.FlagSet) func(context.Context, *environment) error {
	setDefaults(flags, map[string]string{"nodes": "52", "slots": "125"})
	run := &largeRun{poolRun: &poolRun{operationTimeout: 30 * time.Second}}
	p := &run.project
	forms := flags.String("forms", "ninja,starlark", "the forms in which the graph is built, one after the other")
	flags.IntVar(&p.commandCount, "commands", 65000, "commands of the build; as many run at once as the nodes have slots")
	flags.IntVar(&p.librarySize, "library-size", 100, "commands of a library, with its link")
	flags.IntVar(&p.includeCount, "headers", 50, "headers that a compilation reads")
	flags.IntVar(&p.medianMs, "command-ms", 10000, "the median duration of a compilation")
	flags.BoolVar(&p.isBusy, "busy", false, "compute for about that long instead of sleeping")
	flags.IntVar(&run.coreCount, "cores", 0, "the cores of all nodes, for the bound with --busy (default: one for each slot)")
	flags.BoolVar(&p.hasHistory, "history", false, "give the Ninja build the log of an earlier build, whose durations differ by about 20%")
	flags.BoolVar(&run.hasDebugger, "debug", false, "attach a session, which pauses the build and lists its stacks")
	flags.DurationVar(&run.stopInterval, "stop-interval", 2*time.Second, "the mean time for which the session lets the build run")
	flags.IntVar(&run.stackCount, "stacks", 50, "threads whose stacks the session requests at each stop")
	flags.DurationVar(&run.progressInterval, "progress-interval", 10*time.Second, "the time between two lines of progress")
	flags.DurationVar(&run.timeout, "timeout", 15*time.Minute, "the time after which a build fails")
	return func(ctx context.Context, env *environment) error {
		if p.includeCount > largeHeaderCount/2 {
			return fmt.Errorf("--headers is %d, expected at most %d", p.includeCount, largeHeaderCount/2)
		}
		run.env, p.directory = env, filepath.Join(env.directory, "large")
		if err := p.generateFiles(rand.Uint64()); err != nil {
			return err
		}
		for form := range strings.SplitSeq(*forms, ",") {
			if err := run.measureForm(ctx, form); err != nil {
				return fmt.Errorf("%s: %w", form, err)
			}
		}
		return nil
	}
}

func (r *largeRun) measureForm(ctx context.Context, form string) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	p, buildDirectory := &r.project, filepath.Join(r.project.directory, "build")
	maxNodeCount := r.env.maxNodeCount
	if form == "ninja" {
		// This form does not pass --max-nodes, and so spreads over the whole pool.
		maxNodeCount = math.MaxInt
	}
	slotCount, err := r.env.countSlots(ctx, maxNodeCount)
	if err != nil {
		return err
	}
	var result string
	var elapsed time.Duration
	switch form {
	case "ninja":
		if _, elapsed, err = r.runBuild(ctx, buildDirectory, "ninja", "-C", buildDirectory, "--status", endMarker, "--workspace", p.directory); err == nil {
			content, readErr := os.ReadFile(filepath.Join(buildDirectory, "sum"))
			// The outputs would otherwise join the workspace of the build program.
			result, err = string(content), errors.Join(readErr, os.RemoveAll(buildDirectory))
		}
	case "starlark":
		var output []byte
		var build dapclient.Build
		params := parameters{"libraries": p.countLibraries(), "units": p.librarySize - 1}
		if output, elapsed, err = r.runBuild(ctx, largeProgram, listRunArguments(filepath.Join(p.directory, largeProgram), params, r.env.maxNodeCount)...); err == nil {
			err = cmp.Or(json.Unmarshal(output, &build), json.Unmarshal(build.Result, &result))
		}
	default:
		return errors.New("--forms has an unknown form, expected ninja or starlark")
	}
	if r.hasDebugger {
		// The stops of a build that has failed or timed out count too.
		err = errors.Join(err, r.figures.printStops())
	}
	if err != nil {
		return err
	}
	var sum, cpuMs uint64
	if _, err := fmt.Sscan(result, &sum, &cpuMs); err != nil || sum != p.expectedSum {
		return fmt.Errorf("the last output is %q, expected the sum %d and a CPU time", result, p.expectedSum)
	}
	fmt.Printf("22 %s: %d commands on %d slots in %.1f s; the sum is right\n", form, p.countLibraries()*p.librarySize+1, slotCount, elapsed.Seconds())
	r.printBounds(elapsed, time.Duration(cpuMs)*time.Millisecond, slotCount)
	return nil
}

// printBounds compares elapsed with the least time for commands that have used cpuTime.
func (r *largeRun) printBounds(elapsed, cpuTime time.Duration, slotCount int) {
	printRatio := func(name string, bound time.Duration) {
		fmt.Printf("22   %.2f x %.1f s, %s\n", elapsed.Seconds()/bound.Seconds(), bound.Seconds(), name)
	}
	var totalDuration time.Duration
	for _, duration := range r.project.durations {
		totalDuration += duration
	}
	longestDuration := slices.Max(r.project.durations)
	if r.project.isBusy {
		longestCPUTime := time.Duration(float64(longestDuration) * cpuTime.Seconds() / totalDuration.Seconds())
		printRatio("max(longest command, CPU time / cores)", max(longestCPUTime, cpuTime/time.Duration(cmp.Or(r.coreCount, slotCount))))
		return
	}
	printRatio("max(longest command, total / slots)", max(longestDuration, totalDuration/time.Duration(slotCount)))
	printRatio("the order of the manifest without any overhead", r.project.simulateSchedule(slotCount))
}

// runBuild runs the client with arguments, and prints what it and the members of a local cluster have used.
func (r *largeRun) runBuild(ctx context.Context, nameSuffix string, arguments ...string) (output []byte, elapsed time.Duration, err error) {
	pidsByRole := map[string][]int{}
	if r.env.clusterDirectory != "" {
		members, err := r.env.listMembers(ctx)
		if err != nil {
			return nil, 0, err
		}
		for _, member := range members {
			pidsByRole[string(member.Role)] = append(pidsByRole[string(member.Role)], member.PID)
		}
	}
	var stdout, stderr strings.Builder
	command := r.env.newCommand(ctx, arguments...)
	var progress progressMeter
	command.Stdout, command.Stderr = progress.filterOutput(&stdout), progress.filterOutput(&stderr)
	r.figures, r.startTime, r.duration = newPoolFigures(), time.Now(), r.timeout
	if err := command.Start(); err != nil {
		return nil, 0, err
	}
	pidsByRole["client"] = []int{command.Process.Pid}
	var observers sync.WaitGroup
	observerCtx, endObservers := context.WithCancel(ctx)
	for role, pids := range pidsByRole {
		observers.Go(func() { r.reportUsage(observerCtx, role, pids) })
	}
	observers.Go(func() { progress.reportProgress(observerCtx, r.progressInterval) })
	if r.hasDebugger {
		observers.Go(func() { r.debugBuild(observerCtx, nameSuffix) })
	}
	err = command.Wait()
	elapsed = time.Since(r.startTime)
	endObservers()
	observers.Wait()
	if text := stderr.String(); err == nil && text != "" {
		fmt.Println(strings.TrimSpace(text[max(len(text)-2000, 0):]))
	}
	if _, isExit := errors.AsType[*exec.ExitError](err); isExit {
		text := stdout.String() + stderr.String()
		err = fmt.Errorf("after %.1f s: %w\n%s", elapsed.Seconds(), err, text[max(len(text)-2000, 0):])
	}
	return []byte(stdout.String()), elapsed, err
}

// reportUsage samples the processes with pids until ctx ends. Their commands and other children do not count.
func (r *largeRun) reportUsage(ctx context.Context, role string, pids []int) {
	startTicks, ticks, maxPageCount := map[int]int{}, map[int]int{}, 0
	for isRunning := true; isRunning; isRunning = wakeup.SleepFor(ctx, usageInterval) {
		for _, pid := range pids {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // A process that has ended keeps its last sample.
			if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 21 {
				parseField := func(index int) int { value, _ := strconv.Atoi(fields[index]); return value }
				total := parseField(11) + parseField(12)
				if _, isKnown := startTicks[pid]; !isKnown {
					startTicks[pid] = total
				}
				ticks[pid], maxPageCount = total-startTicks[pid], max(maxPageCount, parseField(21))
			}
		}
	}
	var cpuTime time.Duration
	for _, count := range ticks {
		cpuTime += time.Duration(count) * clockTick
	}
	fmt.Printf("22   %-10s %6.2f ms of CPU time for each command; at most %d MiB resident in one process\n",
		role, cpuTime.Seconds()*1000/float64(r.project.commandCount), maxPageCount*os.Getpagesize()>>20)
}
