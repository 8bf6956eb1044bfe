// Command simulator runs one seed of the simulation: a pool, its client and a number of fault schedules.
// It logs to stderr and prints a report.Report to stdout. test/simulation builds and starts it.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"time"

	"allstop/test/simulation/kernel"
	"allstop/test/simulation/report"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of all randomness")
	scheduleCount   = flag.Int("schedules", 100, "number of schedules")
	failureInterval = flag.Int("failure-interval", 4, "one in this many schedules has a failure")
	lastingKind     = flag.String("lasting", "", "kind of every failure, which then lasts 45 s")
	hasGroups       = flag.Bool("groups", false, "every failure is that of two nodes, a zone or all spot nodes")
	isDifferential  = flag.Bool("differential", false, "each schedule debugs one program without and with faults")
	hasHandovers    = flag.Bool("handovers", false, "run one schedule for each lasting fault at each step of a handover, and no others")
	heapGrowthSize  = flag.Uint64("heap-growth", 96<<20, "bytes of allocation between garbage collections")
	isVerbose       = flag.Bool("verbose", false, "also log every effect of every thread")

	startTime = time.Now()
	counts    = map[string]int{}
)

func main() {
	flag.Parse()
	clientHost := kernel.NewHost("client")
	if err := kernel.StartSimulation(*seed, clientHost, *heapGrowthSize); err != nil {
		fmt.Fprintln(os.Stderr, "simulator:", err)
		os.Exit(2)
	}
	slog.SetDefault(slog.New(logHandler{}))
	if *isDifferential {
		compareSessions(startPool(clientHost))
		exitWithReport("")
	}
	installWorkload()
	d := &driver{pool: startPool(clientHost), failureInterval: *failureInterval}
	if *hasHandovers {
		d.checkHandoverFaults()
		exitWithReport("")
	}
	for counts[report.Schedules] < *scheduleCount {
		d.runSchedule()
	}
	d.finishBuild()
	d.checkStopsWithoutFaults()
	d.checkStopsBesideDepartures()
	d.checkFailovers()
	d.checkAgentSuspension()
	d.checkHandoverInAStop()
	d.checkUnsavedStop()
	d.checkStorms()
	exitWithReport("")
}

func exitWithReport(violation string) {
	counts[report.VirtualSeconds] = int(time.Since(startTime).Seconds())
	requireSuccess(json.NewEncoder(os.Stdout).Encode(report.Report{Violation: violation, TraceDigest: kernel.GetTraceDigest(), Counts: counts}))
	os.Exit(0)
}

// reportViolation ends the simulation. rule starts with the number of a promise.
func reportViolation(rule, format string, arguments ...any) {
	text := rule + ": " + fmt.Sprintf(format, arguments...)
	logEvent("VIOLATION %s", text)
	exitWithReport(fmt.Sprintf("%s (schedule %d, at %.6f s)", text, counts[report.Schedules]+1, time.Since(startTime).Seconds()))
}

// requireSuccess is for errors of the simulator itself.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}
