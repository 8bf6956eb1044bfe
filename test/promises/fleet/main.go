// Command fleet audits an existing pool. It runs typical builds under breakpoint storms, and prints
// "HOLDING BUILD coordinator=NAME" whenever it holds a stop, so that an operator can fail a machine
// during it. The exit code is 1 if a promise was broken.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"time"

	"allstop/test/dapclient"
	"allstop/test/promises/probe"
)

const (
	maxPrintedViolations = 30
	buildTimeout         = 15 * time.Minute
)

func main() {
	var p probe.Probe
	flag.StringVar(&p.Binary, "allstop", "allstop", "the binary")
	flag.StringVar(&p.ConfigPath, "config", os.Getenv("ALLSTOP_CONFIG"), "the client configuration")
	flag.IntVar(&p.WorkerCount, "threads", 4000, "threads of a build, at least 16; each sends 5 messages a second")
	flag.IntVar(&p.RoundCount, "rounds", 75, "rounds of a build; each takes 400 ms of build time, and every third has a storm")
	flag.DurationVar(&p.HoldDuration, "hold", 8*time.Second, "duration of a held stop")
	flag.DurationVar(&p.HoldInterval, "hold-interval", 12*time.Second, "time between held stops")
	duration := flag.Duration("duration", time.Minute, "start no further build after this time")
	flag.Parse()

	violationCount := 0
	p.OnViolation = func(text string) {
		if violationCount++; violationCount <= maxPrintedViolations {
			fmt.Println("VIOLATION", time.Now().Format(time.TimeOnly), text)
		}
	}
	p.OnHold = func(snapshot dapclient.Snapshot, coordinator string) {
		fmt.Printf("HOLDING %s coordinator=%s\n", snapshot.Build, coordinator)
	}
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	for start := time.Now(); time.Since(start) < *duration && interrupted.Err() == nil; {
		ctx, cancel := context.WithTimeout(interrupted, buildTimeout)
		if err := p.RunBuild(ctx); err != nil {
			p.OnViolation(err.Error())
			time.Sleep(time.Second)
		}
		cancel()
		fmt.Printf("after %v: %+v\n", time.Since(start).Round(time.Second), p.Counts)
	}
	stop()
	printPercentiles("epoch opened to published", p.StopDurations)
	printPercentiles("first hit to stopped event (two clocks)", p.HitLatencies)
	if violationCount > 0 || p.Counts.Links == 0 {
		fmt.Printf("FAIL: %d violations, %d links checked\n", violationCount, p.Counts.Links)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func printPercentiles(name string, durations []time.Duration) {
	if count := len(durations); count > 0 {
		slices.Sort(durations)
		fmt.Printf("%s: p50 %v, p99 %v, max %v (%d stops)\n", name, durations[count/2], durations[count*99/100], durations[count-1], count)
	}
}
