package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"allstop/test/dapclient"
)

const (
	replayProgram = "replay.star"
	// stepsPerIteration is the number of steps through the last loop of the program.
	stepsPerIteration    = 4
	pauseRequestInterval = 20 * time.Millisecond
)

// defineReplay measures target 15: the opening of a failed build and of its dump, and steps back through a long history.
func defineReplay(flags *flag.FlagSet) func(context.Context, *environment) error {
	threadCount := flags.Int("threads", 4000, "threads of the build that is opened")
	eventCount := flags.Int("events", 1_000_000, "recorded calls of the thread that steps back")
	stepCount := flags.Int("steps", 1000, "steps back")
	pauseMs := flags.Int("pause-ms", 5000, "time between the second live stop and its first step back")
	repeatCount := defineRepeats(flags)
	return func(ctx context.Context, env *environment) error {
		if *stepCount > *eventCount {
			return fmt.Errorf("--steps is %d, expected at most --events, which is %d", *stepCount, *eventCount)
		}
		if err := measureOpening(ctx, env, *threadCount, *repeatCount); err != nil {
			return err
		}
		params := parameters{"threads": 0, "events": *eventCount}
		build, err := runToFailure(ctx, env, params)
		if err != nil {
			return err
		}
		err = measureStepsBack(ctx, "ended build", *eventCount, *stepCount, 0, func() (*dapclient.Client, error) {
			return env.beginSession(ctx, "attach", dapclient.Object{"build": build}, replayProgram)
		})
		if err != nil {
			return err
		}
		launchBuild := func() (*dapclient.Client, error) { return env.launchProgram(ctx, replayProgram, params) }
		if err := measureStepsBack(ctx, "live stop", *eventCount, *stepCount, 0, launchBuild); err != nil {
			return err
		}
		pause := time.Duration(*pauseMs) * time.Millisecond
		return measureStepsBack(ctx, fmt.Sprintf("live stop of %v", pause), *eventCount, *stepCount, pause, launchBuild)
	}
}

func runToFailure(ctx context.Context, env *environment, params parameters) (id string, err error) {
	output, runErr := env.newCommand(ctx, listRunArguments(env.getProgramPath(replayProgram), params, env.maxNodeCount)...).Output()
	var build dapclient.Build
	if json.Unmarshal(output, &build) != nil || !strings.Contains(build.Error, "the benchmark ends") {
		return "", fmt.Errorf("the build has the outcome %q (%w), expected the failure of main", output, runErr)
	}
	return build.Build, nil
}

// measureOpening times from the start of an adapter until an editor has the threads, the failed stack and its locals.
func measureOpening(ctx context.Context, env *environment, threadCount, repeatCount int) error {
	path := filepath.Join(env.directory, "dump")
	var openings, dumps, fileOpenings samples
	openSession := func(times *samples, arguments dapclient.Object) error {
		start := time.Now()
		client, err := env.beginSession(ctx, "attach", arguments, replayProgram)
		if err != nil {
			return err
		}
		defer client.Close()
		stopped, err := client.WaitForStop(ctx)
		if err != nil {
			return err
		}
		err = showStop(ctx, client, stopped)
		times.addSample(time.Since(start))
		_, snapshotErr := getCheckedSnapshot(ctx, client, stopped, threadCount+1)
		return errors.Join(err, snapshotErr, listStacks(ctx, client, threadCount+1, true))
	}
	for range repeatCount {
		build, err := runToFailure(ctx, env, parameters{"threads": threadCount})
		if err != nil {
			return err
		}
		err = errors.Join(openSession(&openings, dapclient.Object{"build": build}),
			dumps.measureOperation(func() error { return env.runClient(ctx, nil, "dump", build, "--output", path) }),
			openSession(&fileOpenings, dapclient.Object{"core": path}))
		if err != nil {
			return err
		}
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	printRows([]row{
		{fmt.Sprintf("15 open an ended build of %d threads", threadCount), openings},
		{fmt.Sprintf("15 write its dump of %d KB", info.Size()/1000), dumps}, {"15 open the dump", fileOpenings},
	})
	return nil
}

// measureStepsBack times each step until an editor has the new stack and locals.
func measureStepsBack(ctx context.Context, label string, eventCount, stepCount int, pause time.Duration, openSession func() (*dapclient.Client, error)) error {
	client, err := openSession()
	if err != nil {
		return err
	}
	defer client.Close()
	stopped, err := client.WaitForStop(ctx)
	if err != nil {
		return err
	}
	var firstLocals, laterLocals, steps samples
	if err := firstLocals.measureOperation(func() error { return showStop(ctx, client, stopped) }); err != nil {
		return err
	}
	// The adapter prepares the step meanwhile, which must not delay other requests.
	for deadline := time.Now().Add(pause); time.Now().Before(deadline); time.Sleep(pauseRequestInterval) {
		if err := laterLocals.measureOperation(func() error { return showStop(ctx, client, stopped) }); err != nil {
			return err
		}
	}
	if len(laterLocals) > 0 {
		printRows([]row{{"15 " + label + ": locals meanwhile", laterLocals}})
	}
	for index := range stepCount {
		err := steps.measureOperation(func() error {
			if err := client.CallAdapter(ctx, "stepBack", dapclient.Object{"threadId": stopped.ThreadId}, nil); err != nil {
				return err
			}
			_, err := client.WaitForStop(ctx)
			return errors.Join(err, showStop(ctx, client, stopped))
		})
		length, evaluationErr := client.EvaluateExpression(ctx, 0, "len(log)")
		if err := errors.Join(err, evaluationErr); err != nil {
			return err
		}
		// The third step is the first to undo an append.
		if expected := strconv.Itoa(eventCount/2 - (index+2)/stepsPerIteration); length != expected {
			return fmt.Errorf("after %d steps back len(log) is %s, expected %s", index+1, length, expected)
		}
	}
	printRows([]row{{"15 " + label + ": first locals", firstLocals}, {"15 " + label + ": first step back", steps[:1]}, {"15 " + label + ": later steps back", steps[1:]}})
	return nil
}
