package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
)

const (
	distanceProgram = "distance.star"
	hitMarker       = "# breakpoint"
	stepMarker      = "# after the step"
)

// distanceRun measures what an engineer waits for in a debugger, for target 25.
type distanceRun struct {
	env         *environment
	threadCount int
	build       string
	rows        []row
}

func defineDistance(flags *flag.FlagSet) func(context.Context, *environment) error {
	setDefaults(flags, map[string]string{"nodes": "8"})
	run := &distanceRun{}
	flags.IntVar(&run.threadCount, "threads", 4000, "threads of the build")
	intervalMs := flags.Int("interval-ms", 1000, "build time between two hits, in which the connection is idle")
	repeatCount := defineRepeats(flags)
	return func(ctx context.Context, env *environment) (err error) {
		run.env = env
		var build dapclient.Build
		params := parameters{"threads": run.threadCount, "interval_ms": *intervalMs}
		if err := env.runClient(ctx, &build, append(listRunArguments(env.getProgramPath(distanceProgram), params, env.maxNodeCount), "--detach")...); err != nil {
			return err
		}
		run.build = build.Build
		for index := 0; index < *repeatCount && err == nil; index++ {
			err = run.measureSession(ctx)
		}
		printRows(run.rows)
		return errors.Join(err, env.runClient(context.WithoutCancel(ctx), nil, "kill", run.build))
	}
}

func (r *distanceRun) addSample(label string, start time.Time) {
	r.rows = mergeRows(r.rows, []row{{"25 " + label, samples{time.Since(start)}}})
}

func (r *distanceRun) measureSession(ctx context.Context) error {
	start := time.Now()
	client, err := r.env.beginSession(ctx, "attach", dapclient.Object{"build": r.build, "workspace": r.env.getProgramPath("")}, distanceProgram, hitMarker)
	if err != nil {
		return err
	}
	defer client.Close()
	r.addSample("attach with a breakpoint", start)
	stopped, err := client.WaitForStop(ctx)
	if err != nil {
		return err
	}
	if err := r.measureStop(ctx, client, "hit", time.Unix(0, stopped.Timing.FirstHitUnixNs), stopped, hitMarker); err != nil {
		return err
	}
	requestStop := func(command, marker string) error {
		start := time.Now()
		response := client.SendRequest(command, dapclient.Object{"threadId": mainThreadID})
		stopped, err := client.WaitForStop(ctx)
		if err != nil {
			return err
		}
		return errors.Join(r.measureStop(ctx, client, command, start, stopped, marker), response.WaitForResponse(ctx, nil))
	}
	if err := errors.Join(requestStop("next", stepMarker), r.env.setBreakpoints(ctx, client, distanceProgram), client.ContinueBuild(ctx, mainThreadID)); err != nil {
		return err
	}
	return requestStop("pause", "")
}

// measureStop asks for the stack and locals of main, and only then for the thread list. Main must be on the line of marker, unless that is empty.
func (r *distanceRun) measureStop(ctx context.Context, client *dapclient.Client, cause string, start time.Time, stopped dapclient.Stopped, marker string) error {
	r.addSample(cause+" to stopped", start)
	frames, err := client.GetStack(ctx, mainThreadID)
	if err := checkStack(frames, err); err != nil {
		return err
	}
	if marker != "" && frames[0].Line != findLine(distanceProgram, marker) {
		return fmt.Errorf("main is on line %d after the %s, expected the line of %q", frames[0].Line, cause, marker)
	}
	variables, err := client.GetScope(ctx, frames[0].Id, "Locals")
	if err != nil {
		return err
	}
	r.addSample(cause+" to stack and locals", start)
	var list dap.ThreadsResponseBody
	if err := client.CallAdapter(ctx, "threads", nil, &list); err != nil {
		return err
	}
	r.addSample(cause+" to the thread list", start)
	if !stopped.Complete || len(variables) == 0 || len(list.Threads) != r.threadCount {
		return fmt.Errorf("the stop after the %s has complete=%t, %d locals and %d threads, expected true, some and %d",
			cause, stopped.Complete, len(variables), len(list.Threads), r.threadCount)
	}
	return nil
}
