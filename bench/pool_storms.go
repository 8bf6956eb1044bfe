package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	mergeCommand       = "merge"
	poolRecordsVersion = 1
)

// poolRecords is the content of a --samples file.
type poolRecords struct {
	Version int           `json:"version"`
	Builds  []buildRecord `json:"builds"`
}

// buildRecord holds the raw figures of one typical build, up to its failure if it has one.
type buildRecord struct {
	Error            string        `json:"error,omitempty"`
	StartTime        time.Time     `json:"start_time"`
	EndTime          time.Time     `json:"end_time"`
	ThreadCount      int           `json:"thread_count"`
	StormCount       int           `json:"storm_count"`
	SplitCount       int           `json:"split_count"`
	EpochCount       int           `json:"epoch_count"`
	IncompleteCount  int           `json:"incomplete_count"`
	NotStoppedCount  int           `json:"not_stopped_count"`
	UnconfirmedNodes counter       `json:"unconfirmed_nodes,omitempty"`
	Rows             []row         `json:"rows"`
	Result           typicalResult `json:"result"`
}

// definePoolStorms runs many typical builds at once, each under its own debug session.
func definePoolStorms(flags *flag.FlagSet) func(context.Context, *environment) error {
	options := defineStormOptions(flags)
	setDefaults(flags, map[string]string{"storms": "64", "storm-interval-ms": "1000", "steps": "10", "listings": "0"})
	buildCount := flags.Int("builds", 40, "builds; in turn they have 1, 2, 4 and 8 times the storm interval, and as many times fewer storms")
	samplesPath := flags.String("samples", "", "the file to write the raw samples to, for bench merge")
	timeout := flags.Duration("timeout", 8*time.Minute, "the time after which a build counts as failed")
	return func(ctx context.Context, env *environment) error {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		records := poolRecords{Version: poolRecordsVersion, Builds: make([]buildRecord, *buildCount)}
		var group sync.WaitGroup
		for index := range records.Builds {
			scaled, factor := *options, 1<<(index%4)
			scaled.stormIntervalMs *= factor
			scaled.stormCount = max(1, scaled.stormCount/factor)
			group.Go(func() { records.Builds[index] = recordBuild(ctx, &stormRun{stormOptions: &scaled, env: env}) })
		}
		group.Wait()
		err := printPoolFigures(records.Builds)
		if *samplesPath == "" {
			return err
		}
		content, marshalErr := json.Marshal(records)
		return errors.Join(err, marshalErr, os.WriteFile(*samplesPath, content, 0o644))
	}
}

func recordBuild(ctx context.Context, run *stormRun) buildRecord {
	err := run.driveBuild(ctx)
	record := buildRecord{
		StartTime: run.startTime, EndTime: time.Now(), ThreadCount: run.threadCount, StormCount: len(run.hitToStopped),
		SplitCount: run.splitCount, EpochCount: run.epochCount, IncompleteCount: run.incompleteCount, NotStoppedCount: run.notStoppedCount,
		UnconfirmedNodes: run.unconfirmedNodes, Rows: slices.Concat(run.listStopRows(), run.listInspectionRows()), Result: run.result,
	}
	if err != nil {
		record.Error = err.Error()
	}
	return record
}

// mergePoolRecords prints the figures of pool-storms runs that were made at the same time on several machines.
func mergePoolRecords(paths []string) error {
	var builds []buildRecord
	for _, path := range paths {
		var records poolRecords
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &records)
		}
		if err != nil {
			return fmt.Errorf("read the samples in %s: %w", path, err)
		}
		if records.Version != poolRecordsVersion {
			return fmt.Errorf("%s has version %d, expected %d", path, records.Version, poolRecordsVersion)
		}
		builds = append(builds, records.Builds...)
	}
	return printPoolFigures(builds)
}

// printPoolFigures returns the failures of builds as its error. Their stops count like any other.
func printPoolFigures(builds []buildRecord) error {
	if len(builds) == 0 {
		return errors.New("there are no builds, expected at least one")
	}
	var total buildRecord
	var succeeded []buildRecord
	var failures []error
	for index, build := range builds {
		total.StormCount += build.StormCount
		total.SplitCount += build.SplitCount
		total.EpochCount += build.EpochCount
		total.IncompleteCount += build.IncompleteCount
		total.NotStoppedCount += build.NotStoppedCount
		total.UnconfirmedNodes.addCounts(build.UnconfirmedNodes)
		total.Rows = mergeRows(total.Rows, build.Rows)
		if build.Error == "" {
			succeeded = append(succeeded, build)
		} else {
			failures = append(failures, fmt.Errorf("build %d, after %d storms: %.500s", index, build.StormCount, build.Error))
		}
	}
	fmt.Printf("%d builds and sessions: %d with the right result, %d failed\n", len(builds), len(succeeded), len(failures))
	printRows(total.Rows)
	printStopCounts(total.StormCount, total.SplitCount, total.EpochCount, total.IncompleteCount, total.NotStoppedCount, total.UnconfirmedNodes)
	if len(succeeded) > 0 {
		printPoolRates(succeeded)
	}
	return errors.Join(failures...)
}

func mergeRows(merged, rows []row) []row {
	for _, added := range rows {
		index := slices.IndexFunc(merged, func(other row) bool { return other.Label == added.Label })
		if index < 0 {
			index, merged = len(merged), append(merged, row{Label: added.Label})
		}
		merged[index].Samples = append(merged[index].Samples, added.Samples...)
	}
	return merged
}

func printPoolRates(builds []buildRecord) {
	var deliveries, spawnTimes samples
	var startTimes, runningTimes, endTimes []time.Time
	threadCount, messageCount, messageRate := 0, 0, 0.0
	for _, build := range builds {
		spawnTime := time.Duration(build.Result.SpawnMs) * time.Millisecond
		spawnTimes.addSample(spawnTime)
		deliveries = append(deliveries, build.Result.DeliveryMs.listSamples()...)
		startTimes, runningTimes, endTimes = append(startTimes, build.StartTime), append(runningTimes, build.StartTime.Add(spawnTime)), append(endTimes, build.EndTime)
		threadCount += build.ThreadCount
		messageCount += build.Result.ReceivedCount
		messageRate += build.Result.getMessageRate()
	}
	firstStart := slices.MinFunc(startTimes, time.Time.Compare)
	seconds := slices.MaxFunc(endTimes, time.Time.Compare).Sub(firstStart).Seconds()
	spawnSeconds := slices.MaxFunc(runningTimes, time.Time.Compare).Sub(firstStart).Seconds()
	overlap := slices.MinFunc(endTimes, time.Time.Compare).Sub(slices.MaxFunc(startTimes, time.Time.Compare))
	deliveries.printRow(deliveryLabel)
	fmt.Printf("7  %d messages: %.0f a second of build time, %.0f a second of the whole run\n", messageCount, messageRate, float64(messageCount)/seconds)
	spawnTimes.printRow("8  first spawn to all threads running, by build")
	fmt.Printf("8  %d threads running %.2f s after the first build's start: %.0f spawns a second\n", threadCount, spawnSeconds, float64(threadCount)/spawnSeconds)
	fmt.Printf("   the run took %.0f s, and all builds were live for %.0f s of it\n", seconds, max(0, overlap.Seconds()))
}
