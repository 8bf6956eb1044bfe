package main

import (
	"context"
	"flag"
	"fmt"
)

const (
	makespanProgram = "makespan.star"
	falseMarker     = "# breakpoint if compile_ms < 0"
)

type makespanResult struct {
	DurationMs float64 `json:"duration_ms"`
	CPUMs      float64 `json:"cpu_ms"`
	ElapsedMs  float64 `json:"elapsed_ms"`
	PathMs     float64 `json:"path_ms"`
}

// defineMakespan measures target 9 on a job graph. Each repeat builds a new graph, once without and
// once with a debugger.
func defineMakespan(flags *flag.FlagSet) func(context.Context, *environment) error {
	jobCount := flags.Int("jobs", 10000, "jobs")
	depth := flags.Int("depth", 8, "layers of the graph")
	timePercent := flags.Int("time-percent", 100, "the scale of the jobs' durations; at 100 the median is 1.7 s and the maximum 59 s")
	coreCount := flags.Int("cores", 0, "the cores that the build has (default: the CPU slots of its nodes)")
	prints := flags.Bool("print", false, "each job prints a line before its command")
	repeatCount := defineRepeats(flags)
	return func(ctx context.Context, env *environment) (err error) {
		if *jobCount < *depth {
			return fmt.Errorf("--jobs is %d, expected at least one for each of the %d layers of --depth", *jobCount, *depth)
		}
		if *coreCount == 0 {
			if *coreCount, err = env.countSlots(ctx, env.maxNodeCount); err != nil {
				return err
			}
		}
		for index := range *repeatCount {
			params := parameters{"jobs": *jobCount, "depth": *depth, "time_percent": *timePercent, "seed": index + 1}
			if *prints {
				params["prints"] = 1
			}
			var plain, debugged makespanResult
			if err := env.runProgram(ctx, env.getProgramPath(makespanProgram), params, &plain); err != nil {
				return err
			}
			fmt.Printf("9  no debugger:     %s\n", plain.describeResult(*coreCount))
			client, err := env.launchProgram(ctx, makespanProgram, params, falseMarker)
			if err != nil {
				return err
			}
			err = waitForResult(ctx, client, &debugged)
			client.Close()
			if err != nil {
				return err
			}
			fmt.Printf("9  false condition: %s; %+.1f%%\n", debugged.describeResult(*coreCount), (debugged.DurationMs/plain.DurationMs-1)*100)
		}
		return nil
	}
}

func (r makespanResult) describeResult(coreCount int) string {
	shareMs := r.CPUMs / float64(coreCount)
	return fmt.Sprintf("%.2f s = %.2f x max(critical path %.2f s, CPU time / %d cores %.2f s); running jobs had %.0f%% of a core",
		r.DurationMs/1000, r.DurationMs/max(r.PathMs, shareMs), r.PathMs/1000, coreCount, shareMs/1000, 100*r.CPUMs/r.ElapsedMs)
}
