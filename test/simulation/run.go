package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/test/simulation/report"
)

// scheduleTimeout bounds the real time of a seed, for each of its schedules. Only a goroutine that never blocks reaches it.
const scheduleTimeout = 3 * time.Second

// groupCostFactor covers the larger pools and longer repairs of --groups.
const groupCostFactor = 5

var crashPattern = regexp.MustCompile(`(?ms)^(panic|fatal error): .{0,1000}`)

type runOptions struct {
	binaryPath    string
	scheduleCount int
	isVerbose     bool
	hasGroups     bool
	// extraArguments go to the simulator.
	extraArguments []string
}

type seedResult struct {
	report.Report
	seed          uint64
	processorTime time.Duration
}

// runSeeds passes handle one result at a time, until all seeds have run or ctx has ended.
func (o runOptions) runSeeds(ctx context.Context, firstSeed uint64, seedCount, parallelCount int, handle func(seedResult)) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelCount)
	for index := 0; index < seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			result := o.runSeed(ctx, firstSeed+uint64(index))
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() == nil {
				handle(result)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// runSeed runs the simulator in an empty directory. A crash counts as a violation.
func (o runOptions) runSeed(ctx context.Context, seed uint64) seedResult {
	result := seedResult{seed: seed}
	directory, err := os.MkdirTemp("", "allstop-seed-")
	if err != nil {
		result.Violation = err.Error()
		return result
	}
	defer os.RemoveAll(directory)
	timeout := time.Minute + time.Duration(o.scheduleCount)*scheduleTimeout
	if o.hasGroups {
		timeout *= groupCostFactor
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	arguments := []string{fmt.Sprint("--seed=", seed), fmt.Sprint("--schedules=", o.scheduleCount), fmt.Sprint("--verbose=", o.isVerbose), fmt.Sprint("--groups=", o.hasGroups)}
	command := exec.CommandContext(ctx, o.binaryPath, append(arguments, o.extraArguments...)...)
	var log bytes.Buffer
	command.Dir, command.Env, command.Stderr = directory, []string{"GOMAXPROCS=1", "GOGC=off"}, &log
	if o.isVerbose {
		command.Stderr = os.Stdout
	}
	output, err := command.Output()
	if err == nil {
		result.processorTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		err = json.Unmarshal(output, &result.Report)
	}
	if err != nil {
		result.Violation = fmt.Sprintf("P0 crash: %v: %s", err, crashPattern.Find(log.Bytes()))
	}
	return result
}
