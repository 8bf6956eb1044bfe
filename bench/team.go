package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/wakeup"
	"allstop/test/dapclient"
)

const (
	teamProgram = "team.star"
	// shapeCount is the number of different builds that people run, and idleRunCount that of the runs of each on the idle pool.
	shapeCount, idleRunCount = 3, 3
)

// teamBenchmark runs the builds of people beside those of CI.
type teamBenchmark struct {
	env *environment
	// jobCount is the size of a person's build.
	jobCount int
}

// personBuild is one build of the schedule.
type personBuild struct {
	user, shape     int
	start, duration time.Duration
	// workMs is the nominal CPU time of its jobs.
	workMs int64
}

// defineTeam measures target 30, and the throughput of the pool meanwhile.
func defineTeam(flags *flag.FlagSet) func(context.Context, *environment) error {
	userCount := flags.Int("users", 80, "people, whose numbers of builds are Zipf-distributed")
	buildCount := flags.Int("builds", 9, "builds of people, at random times within --duration")
	jobCount := flags.Int("jobs", 50, "jobs of each of those")
	duration := flags.Duration("duration", 24*time.Second, "the time for which the throughput is measured, and in which people start builds")
	warmup := flags.Duration("warmup", 5*time.Second, "the time before that, in which CI submits its builds")
	ciBuildCount := flags.Int("ci-builds", 128, "builds of CI, which run until the end of --duration")
	ciWorkerCount := flags.Int("ci-workers", 2, "jobs that each of those runs at once")
	ciPriority := flags.String("ci-priority", "low", "the ALLSTOP_PRIORITY of CI")
	return func(ctx context.Context, env *environment) error {
		b := &teamBenchmark{env: env, jobCount: *jobCount}
		if err := b.issueCredentials(ctx, *userCount); err != nil {
			return err
		}
		idleTimes, err := b.measureIdleTimes(ctx)
		if err != nil {
			return err
		}
		random := rand.New(rand.NewPCG(1, 2))
		users, builds := rand.NewZipf(random, 1.1, 4, uint64(*userCount-1)), make([]*personBuild, *buildCount)
		for index := range builds {
			builds[index] = &personBuild{user: int(users.Uint64()), shape: random.IntN(shapeCount), start: time.Duration(random.Int64N(int64(*duration * 9 / 10)))}
		}
		startTime := time.Now().Add(*warmup)
		endTime := startTime.Add(*duration)
		ciBuilds, err := b.submitCIBuilds(ctx, *ciBuildCount, *ciPriority, parameters{"workers": *ciWorkerCount, "start_ms": startTime.UnixMilli(), "end_ms": endTime.UnixMilli()})
		if err != nil {
			return err
		}
		if time.Now().After(startTime) {
			fmt.Printf("30 CI has needed longer than the --warmup of %v to submit its builds, so the pool was not full\n", *warmup)
		}
		err = runConcurrently(builds, func(build *personBuild) error {
			if !wakeup.SleepFor(ctx, time.Until(startTime.Add(build.start))) {
				return ctx.Err()
			}
			return b.runPersonBuild(ctx, build)
		})
		if err != nil {
			return err
		}
		printRatios(builds, idleTimes)
		ciWorkMs, err := b.sumWork(ctx, ciBuilds)
		var peopleWorkMs int64
		for _, build := range builds {
			if build.start+build.duration <= *duration {
				peopleWorkMs += build.workMs
			}
		}
		if err == nil {
			fmt.Printf("30 throughput %.2f s of work a second: %.0f s of CI, and %.0f s in the builds of people that ended in time\n",
				float64(ciWorkMs+peopleWorkMs)/float64(duration.Milliseconds()), float64(ciWorkMs)/1000, float64(peopleWorkMs)/1000)
		}
		return err
	}
}

func (b *teamBenchmark) getConfigPath(user string) string {
	return filepath.Join(b.env.directory, user+".json")
}

func formatUser(index int) string { return fmt.Sprint("user-", index) }

func (b *teamBenchmark) issueCredentials(ctx context.Context, userCount int) error {
	if b.env.clusterDirectory == "" {
		return errors.New("the scenario issues credentials, so it needs a local cluster; expected no --config")
	}
	members, err := b.env.listMembers(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, member := range members {
		if member.Role == "controller" {
			addresses = append(addresses, member.Address)
		}
	}
	users := []string{"ci"}
	for index := range userCount {
		users = append(users, formatUser(index))
	}
	return runConcurrently(users, func(user string) error {
		return b.env.runClient(ctx, nil, "credentials", "issue", "user", user, "--authority", filepath.Join(b.env.clusterDirectory, "credentials"),
			"--controllers", strings.Join(addresses, ","), "--output", b.getConfigPath(user))
	})
}

// runPersonBuild sets build.duration, from the start of the client to its exit.
func (b *teamBenchmark) runPersonBuild(ctx context.Context, build *personBuild) error {
	startTime := time.Now()
	err := b.env.runProgram(ctx, b.env.getProgramPath(teamProgram), parameters{"seed": build.shape, "jobs": b.jobCount}, &build.workMs,
		"--config", b.getConfigPath(formatUser(build.user)))
	build.duration = time.Since(startTime)
	return err
}

// measureIdleTimes returns the median time of each shape.
func (b *teamBenchmark) measureIdleTimes(ctx context.Context) (medians []time.Duration, err error) {
	for shape := range shapeCount {
		var durations []time.Duration
		for range idleRunCount {
			build := &personBuild{shape: shape}
			if err := b.runPersonBuild(ctx, build); err != nil {
				return nil, err
			}
			durations = append(durations, build.duration)
		}
		slices.Sort(durations)
		medians = append(medians, durations[idleRunCount/2].Round(time.Millisecond))
	}
	fmt.Println("30 idle times:", medians)
	return medians, nil
}

func (b *teamBenchmark) submitCIBuilds(ctx context.Context, buildCount int, priority string, params parameters) ([]dapclient.Build, error) {
	const submitterCount = 8
	builds := make([]dapclient.Build, buildCount)
	var group errgroup.Group
	group.SetLimit(submitterCount)
	for index := range builds {
		group.Go(func() error {
			// A release without priorities ignores the variable, and would refuse the flag.
			ci := *b.env
			ci.configPath, ci.variables = b.getConfigPath("ci"), []string{"ALLSTOP_PRIORITY=" + priority}
			arguments := listRunArguments(ci.getProgramPath(teamProgram), params, ci.maxNodeCount)
			return ci.runClient(ctx, &builds[index], append(arguments, "--detach", "--param", fmt.Sprint("seed=", index))...)
		})
	}
	return builds, group.Wait()
}

// sumWork waits for builds, and adds up their results.
func (b *teamBenchmark) sumWork(ctx context.Context, builds []dapclient.Build) (totalMs int64, err error) {
	for _, build := range builds {
		var workMs int64
		if err := b.env.runClient(ctx, &build, "wait", build.Build, "--json"); err != nil {
			return 0, err
		}
		if err := decodeResult(build, &workMs); err != nil {
			return 0, err
		}
		totalMs += workMs
	}
	return totalMs, nil
}

// printRatios prints the times of builds over their idle times. A build that overlaps that of another person also waits for that one.
func printRatios(builds []*personBuild, idleTimes []time.Duration) {
	var all, solitary []float64
	for _, build := range builds {
		ratio := build.duration.Seconds() / idleTimes[build.shape].Seconds()
		if all = append(all, ratio); !slices.ContainsFunc(builds, func(other *personBuild) bool {
			return other != build && other.start < build.start+build.duration && build.start < other.start+other.duration
		}) {
			solitary = append(solitary, ratio)
		}
	}
	printRow := func(label string, ratios []float64) {
		if slices.Sort(ratios); len(ratios) > 0 {
			fmt.Printf("30 time / idle time, %-22s p50 %.2f  p90 %.2f  max %.2f  (n=%d)\n", label, ratios[len(ratios)/2], ratios[len(ratios)*9/10], ratios[len(ratios)-1], len(ratios))
		}
	}
	printRow("beside CI alone:", solitary)
	printRow("all builds of people:", all)
}
