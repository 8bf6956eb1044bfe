package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
)

const (
	nativeStormProgram  = "native_storms.star"
	nativeStormFunction = "pass_storm"
	// maxWarmupStopCount bounds the stops before the first one at which all processes hit.
	maxWarmupStopCount = 300
)

// driveNativeStorms is `storms --native`. Each storm thread runs a C program, and the real-time clock makes all of them hit together.
func (r *stormRun) driveNativeStorms(ctx context.Context) (err error) {
	params := parameters{"storm_threads": r.stormThreadCount, "storm_interval_ms": r.stormIntervalMs, "steps": r.stepCount}
	if r.client, err = r.env.launchProgram(ctx, nativeStormProgram, params); err != nil {
		return err
	}
	defer r.client.Close()
	if err := r.client.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: nativeStormFunction}}}, nil); err != nil {
		return err
	}
	stopped, err := r.client.WaitForStop(ctx)
	for stopCount := 1; err == nil && stopped.HitCount < r.stormThreadCount; stopCount++ {
		fmt.Fprintf(os.Stderr, "warmup: %d of %d processes have hit\n", stopped.HitCount, r.stormThreadCount)
		if stopCount == maxWarmupStopCount {
			return fmt.Errorf("none of %d stops had the hits of all %d processes, each of which needs a slot", stopCount, r.stormThreadCount)
		}
		stopped, err = r.continueToNativeStorm(ctx, stopped)
	}
	for err == nil && r.epochCount < r.stormCount {
		if stopped, err = r.continueToNativeStorm(ctx, stopped); err == nil {
			err = r.measureNativeStorm(ctx, stopped)
		}
	}
	for index := 0; err == nil && index < r.stepCount; index++ {
		stopped, err = r.measureNativeStep(ctx, stopped)
	}
	fmt.Printf("storms of %d native processes\n", r.stormThreadCount)
	printRows(append(r.listStopRows(), row{"3  first hit to the native stack", r.hitToShown}, row{"6  native step to stopped", r.steps}))
	printStopCounts(r.stormCount, r.splitCount, r.epochCount, r.incompleteCount, r.notStoppedCount, r.unconfirmedNodes)
	return err
}

// continueToNativeStorm resumes the build after the first quarter of an interval, so that all processes choose the same next deadline.
func (r *stormRun) continueToNativeStorm(ctx context.Context, stopped dapclient.Stopped) (dapclient.Stopped, error) {
	interval := int64(max(r.stormIntervalMs, 1))
	time.Sleep(time.Duration(interval-(time.Now().UnixMilli()-interval/4)%interval) * time.Millisecond)
	r.client.TakeEvents()
	if err := r.client.ContinueBuild(ctx, stopped.ThreadId); err != nil {
		return stopped, err
	}
	return r.client.WaitForStop(ctx)
}

func (r *stormRun) measureNativeStorm(ctx context.Context, stopped dapclient.Stopped) error {
	hitTime := r.addStopSamples(stopped)
	if r.epochCount++; stopped.HitCount != r.stormThreadCount {
		r.splitCount++
		fmt.Fprintf(os.Stderr, "epoch %d: %d of %d processes have hit; coalescing limit %q\n", stopped.Epoch, stopped.HitCount, r.stormThreadCount, stopped.Timing.CoalescingLimit)
	}
	if !stopped.Complete {
		r.incompleteCount++
	}
	if err := r.checkNativeFrame(ctx, stopped); err != nil {
		return err
	}
	r.hitToShown.addSample(time.Since(hitTime))
	snapshot, err := r.client.GetSnapshot(ctx)
	r.countThreads(snapshot.Threads)
	return err
}

func (r *stormRun) measureNativeStep(ctx context.Context, stopped dapclient.Stopped) (next dapclient.Stopped, err error) {
	start := time.Now()
	if err = r.client.CallAdapter(ctx, "next", dapclient.Object{"threadId": stopped.ThreadId}, nil); err == nil {
		next, err = r.client.WaitForStop(ctx)
	}
	if err != nil {
		return next, err
	}
	r.steps.addSample(next.Time.Sub(start))
	return next, r.checkNativeFrame(ctx, next)
}

func (r *stormRun) checkNativeFrame(ctx context.Context, stopped dapclient.Stopped) error {
	frames, err := r.client.GetStack(ctx, stopped.ThreadId)
	if err = checkStack(frames, err); err == nil && frames[0].Name != nativeStormFunction {
		err = fmt.Errorf("epoch %d: thread %d is in %s, expected %s", stopped.Epoch, stopped.ThreadId, frames[0].Name, nativeStormFunction)
	}
	return err
}
