package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"allstop/internal/net/identity"
)

const (
	// seriesLength is the number of measurements over a pause or a run.
	seriesLength = 6
	// memoryHistoryLength is the number of messages between two calls of continue_as.
	memoryHistoryLength = 64
)

// memoryUsage holds resident anonymous memory, in MB. It leaves out the executable, which all members share.
type memoryUsage struct {
	nodeTotal, largestNode, controllerTotal float64
}

type memoryRun struct {
	*stormOptions
	env                      *environment
	buildCount, blockedCount int
	duration                 time.Duration
}

// defineMemory measures target 12. Each measurement starts on new processes, since a heap shrinks slowly.
func defineMemory(flags *flag.FlagSet) func(context.Context, *environment) error {
	run := &memoryRun{stormOptions: defineStormOptions(flags)}
	setDefaults(flags, map[string]string{"storms": "20", "listings": "0"})
	flags.IntVar(&run.buildCount, "builds", 1, "typical builds at once")
	flags.IntVar(&run.blockedCount, "blocked", 100000, "blocked threads")
	flags.DurationVar(&run.duration, "duration", 30*time.Minute, "the duration of the pause and of the run")
	return func(ctx context.Context, env *environment) error {
		if env.clusterDirectory == "" {
			return errors.New("memory reads /proc, so it needs its own local cluster; remove --config")
		}
		run.env = env
		for _, measure := range []func(context.Context, memoryUsage) error{run.measureBlockedThreads, run.measurePause, run.measureRun} {
			if err := cmp.Or(env.stopCluster(ctx), env.startCluster(ctx)); err != nil {
				return err
			}
			idle, err := run.readUsage(ctx)
			if err == nil {
				err = measure(ctx, idle)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *memoryRun) readUsage(ctx context.Context) (usage memoryUsage, err error) {
	members, err := r.env.listMembers(ctx)
	for _, member := range members {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID))
		_, field, _ := strings.Cut(string(status), "RssAnon:")
		var kibibytes float64
		if _, scanErr := fmt.Sscan(field, &kibibytes); scanErr != nil {
			return usage, fmt.Errorf("read the memory of %s: %w", member.Name, cmp.Or(err, scanErr))
		}
		if megabytes := kibibytes * 1024 / 1e6; member.Role == identity.RoleNode {
			usage.nodeTotal, usage.largestNode = usage.nodeTotal+megabytes, max(usage.largestNode, megabytes)
		} else {
			usage.controllerTotal += megabytes
		}
	}
	return usage, err
}

func (r *memoryRun) measureBlockedThreads(ctx context.Context, idle memoryUsage) error {
	builds, err := launchBlockedBuilds(ctx, r.env, 1, r.blockedCount, parameters{})
	defer builds.close()
	if err != nil {
		return err
	}
	usage, err := r.readUsage(ctx)
	if err == nil {
		fmt.Printf("12 %.1f KB on nodes for each of %d blocked threads, with their log replicas and the build's fixed cost\n",
			(usage.nodeTotal-idle.nodeTotal)*1000/float64(r.blockedCount), r.blockedCount)
	}
	return err
}

// measurePause leaves typical builds stopped at their last storm.
func (r *memoryRun) measurePause(ctx context.Context, idle memoryUsage) error {
	runs := make([]*stormRun, r.buildCount)
	for index := range runs {
		runs[index] = &stormRun{stormOptions: r.stormOptions, env: r.env}
		if err := runs[index].launchBuild(ctx, stormMarker, immediateMarker); err != nil {
			return err
		}
		defer runs[index].client.Close()
	}
	stopErr := runConcurrently(runs, func(run *stormRun) error { _, err := run.driveStorms(ctx); return err })
	usage, err := r.readUsage(ctx)
	if err := cmp.Or(stopErr, err); err != nil {
		return err
	}
	fmt.Printf("12 %d typical builds: the largest node has %.1f MB (idle %.1f); controllers have grown by %.1f MB for each build\n",
		r.buildCount, usage.largestNode, idle.largestNode, (usage.controllerTotal-idle.controllerTotal)/float64(r.buildCount))
	if err := r.printSeries(ctx, "pause"); err != nil {
		return err
	}
	return runConcurrently(runs, func(run *stormRun) error {
		return cmp.Or(r.env.setBreakpoints(ctx, run.client, typicalProgram), run.client.ContinueBuild(ctx, mainThreadID), run.checkResult(ctx))
	})
}

// measureRun lets long-lived threads exchange messages for a little longer than the series takes.
func (r *memoryRun) measureRun(ctx context.Context, _ memoryUsage) error {
	roundMs := max(1, r.threadCount/2*streamsPerSender*1000/r.rate)
	client, err := r.env.launchProgram(ctx, messagesProgram, parameters{
		"threads": r.threadCount, "streams": streamsPerSender, "history": memoryHistoryLength,
		"round_ms": roundMs, "rounds": int((r.duration+2*time.Second).Milliseconds())/roundMs + 2,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	if err := r.printSeries(ctx, "run"); err != nil {
		return err
	}
	return waitForResult(ctx, client, &messagesResult{})
}

func (r *memoryRun) printSeries(ctx context.Context, phase string) error {
	var nodeTotals, controllerTotals []float64
	ticker := time.NewTicker(r.duration / seriesLength)
	defer ticker.Stop()
	for range seriesLength {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		usage, err := r.readUsage(ctx)
		if err != nil {
			return err
		}
		nodeTotals, controllerTotals = append(nodeTotals, usage.nodeTotal), append(controllerTotals, usage.controllerTotal)
	}
	fmt.Printf("12 MB over a %s of %s: all nodes %.0f, all controllers %.0f\n", phase, r.duration, nodeTotals, controllerTotals)
	return nil
}
