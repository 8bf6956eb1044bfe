// Command faults runs builds under a debugger while it injects faults, records what clients see, and checks
// the record against the guarantees. It uses only the public interface. README.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"allstop/test/faults/checker"
	"allstop/test/faults/record"
)

var errViolated = errors.New("a promise was violated")

type options struct {
	binary, outputDirectory, configPath, checkDirectory string
	seed                                                uint64
	faultCount, faultsPerCluster, parallelCount         int
	nodeCount, buildCount, peerCount                    int
	duration, buildTimeout, maxClockSkew                time.Duration
	// hasDepartures selects the faults of departures.go.
	hasDepartures                             bool
	stopsOnFailure, runsNinja, hitsNativeCode bool
	// networkKinds is nil for faults of processes and disks.
	networkKinds []string
	// hasMachineFaults means that networkKinds is from machineKinds.
	hasMachineFaults bool
	// hasGroupFaults means that networkKinds is from groupKinds.
	hasGroupFaults bool
}

func parseOptions(arguments []string) (*options, error) {
	var o options
	flags := flag.NewFlagSet("faults", flag.ExitOnError)
	flags.StringVar(&o.binary, "allstop", "", "`path` of the binary under test (default: built from this module)")
	flags.StringVar(&o.outputDirectory, "output-directory", "", "`directory` for records and member logs (default: a new temporary one)")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the faults and the debugger's actions")
	flags.IntVar(&o.faultCount, "faults", 20, "number of faults")
	flags.IntVar(&o.faultsPerCluster, "faults-per-cluster", 32, "most faults before a cluster is checked and replaced")
	flags.IntVar(&o.parallelCount, "parallel", 8, "most clusters at a time; each needs about one core")
	flags.IntVar(&o.nodeCount, "nodes", 6, "nodes of each local cluster, at least 4")
	flags.IntVar(&o.buildCount, "builds", 2, "concurrent builds on each cluster; every second one has no debugger")
	flags.IntVar(&o.peerCount, "peers", 6, "threads of each build that exchange messages, at least 4; as many run commands")
	flags.DurationVar(&o.buildTimeout, "build-timeout", 5*time.Minute, "time after which a build counts as hung")
	flags.BoolVar(&o.stopsOnFailure, "stop-on-failure", false, "also stop at the tasks' failures, and restart them there")
	flags.BoolVar(&o.hitsNativeCode, "native-hits", false, "also stop at a breakpoint in the commands, and step them")
	flags.BoolVar(&o.runsNinja, "ninja", false, "make the debugged builds Ninja builds with local and remote edges")
	flags.BoolVar(&o.hasDepartures, "departures", false, "end nodes with SIGTERM instead, some with a crash during the handover")
	flags.Func("network", "inject network faults of these `kinds` instead: all, or a list of "+strings.Join(networkKinds, ","), func(text string) (err error) {
		o.networkKinds, err = parseNetworkKinds(text, networkKinds)
		return err
	})
	var selectedMachineKinds []string
	flags.Func("machine", "inject machine faults of these `kinds` instead: all, or a list of "+strings.Join(machineKinds, ","), func(text string) (err error) {
		selectedMachineKinds, err = parseNetworkKinds(text, machineKinds)
		return err
	})
	var selectedGroupKinds []string
	flags.Func("group", "fail these `groups` of members instead: all, or a list of "+strings.Join(groupKinds, ","), func(text string) (err error) {
		selectedGroupKinds, err = parseNetworkKinds(text, groupKinds)
		return err
	})
	flags.StringVar(&o.configPath, "config", "", "external mode: client configuration `file` of a cluster whose faults somebody else injects")
	flags.DurationVar(&o.duration, "duration", time.Minute, "external mode: time during which builds are started")
	flags.DurationVar(&o.maxClockSkew, "max-clock-skew", 250*time.Millisecond, "external mode: most that a node's clock differs from this machine's")
	flags.StringVar(&o.checkDirectory, "check", "", "run nothing, and check the records in this output `directory`")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	if min(o.faultCount, o.faultsPerCluster, o.parallelCount, o.buildCount) < 1 || min(o.nodeCount, o.peerCount) < 4 {
		return nil, errors.New("--faults, --faults-per-cluster, --parallel and --builds must be at least 1, and --nodes and --peers at least 4")
	}
	if o.hasMachineFaults = selectedMachineKinds != nil; o.hasMachineFaults {
		if o.configPath != "" || o.networkKinds != nil {
			return nil, errors.New("--machine cannot be combined with --config or --network")
		}
		o.networkKinds = selectedMachineKinds
	}
	if o.hasGroupFaults = selectedGroupKinds != nil; o.hasGroupFaults {
		if o.configPath != "" || o.networkKinds != nil || o.nodeCount < minGroupNodeCount {
			return nil, fmt.Errorf("--group needs at least %d nodes, and cannot be combined with --config, --network or --machine", minGroupNodeCount)
		}
		o.networkKinds = selectedGroupKinds
	}
	if o.configPath != "" && o.networkKinds != nil {
		return nil, errors.New("--network needs clusters of its own, and cannot be combined with --config")
	}
	if o.hasDepartures && (o.configPath != "" || o.networkKinds != nil) {
		return nil, errors.New("--departures cannot be combined with --config, --network, --machine or --group")
	}
	if o.configPath == "" {
		o.duration, o.maxClockSkew = 0, 0
	}
	return &o, nil
}

func (o *options) drawPlans() []plan {
	random := rand.New(rand.NewPCG(o.seed, 0))
	if o.hasDepartures {
		return drawDeparturePlans(random, o.faultCount)
	}
	if o.hasGroupFaults {
		return drawGroupPlans(random, o.faultCount, o.networkKinds)
	}
	if o.networkKinds != nil {
		return drawNetworkPlans(random, o.faultCount, o.networkKinds)
	}
	return drawPlans(random, o.faultCount)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	options, err := parseOptions(os.Args[1:])
	if err == nil {
		_, err = runSuite(ctx, options, os.Stdout)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		if errors.Is(err, errViolated) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

// runSuite prints violations as each cluster ends, and a summary after the last.
func runSuite(ctx context.Context, options *options, output io.Writer) (*checker.Report, error) {
	total := checker.NewReport()
	var mu sync.Mutex
	checkRecord := func(directory string) (isClean bool, err error) {
		entries, err := record.Read(filepath.Join(directory, recordName))
		if err != nil {
			return false, err
		}
		report := checker.CheckRecord(entries)
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintf(output, "%s: %d violations\n", directory, len(report.Violations))
		report.PrintViolations(output)
		total.MergeReport(report)
		return len(report.Violations) == 0, nil
	}
	var err error
	if options.checkDirectory == "" {
		err = runTrials(ctx, options, output, checkRecord)
	} else {
		paths, _ := filepath.Glob(filepath.Join(options.checkDirectory, "*", recordName))
		if len(paths) == 0 {
			return nil, fmt.Errorf("no subdirectory of %s has a %s", options.checkDirectory, recordName)
		}
		for _, path := range paths {
			_, checkErr := checkRecord(filepath.Dir(path))
			err = errors.Join(err, checkErr)
		}
	}
	total.PrintSummary(output)
	if len(total.Violations) > 0 {
		err = errors.Join(err, errViolated)
	}
	return total, err
}

// runTrials removes the members' disks, but not their logs, after a trial without a violation.
func runTrials(ctx context.Context, options *options, output io.Writer, checkRecord func(string) (bool, error)) error {
	if err := preparePaths(ctx, options); err != nil {
		return err
	}
	fmt.Fprintf(output, "seed %d, output directory %s\n", options.seed, options.outputDirectory)
	batches := [][]plan{nil}
	if options.configPath == "" {
		plans := options.drawPlans()
		batchSize := min(options.faultsPerCluster, (len(plans)+options.parallelCount-1)/options.parallelCount)
		batches = slices.Collect(slices.Chunk(plans, batchSize))
	}
	errs := make([]error, len(batches))
	slots := make(chan struct{}, options.parallelCount)
	var group sync.WaitGroup
	for index, plans := range batches {
		if slots <- struct{}{}; ctx.Err() != nil {
			break
		}
		group.Go(func() {
			defer func() { <-slots }()
			directory := filepath.Join(options.outputDirectory, fmt.Sprintf("trial-%02d", index))
			trialErr := recordTrial(ctx, options, directory, index, plans)
			isClean, err := checkRecord(directory)
			if err = errors.Join(trialErr, err); err != nil {
				errs[index] = fmt.Errorf("%s: %w", directory, err)
			} else if isClean {
				errs[index] = errors.Join(os.RemoveAll(filepath.Join(directory, "cluster", "data")), os.RemoveAll(filepath.Join(directory, "cluster", "backups")))
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// preparePaths creates an empty output directory, and builds the binary unless one is given.
func preparePaths(ctx context.Context, options *options) (err error) {
	if options.outputDirectory == "" {
		if options.outputDirectory, err = os.MkdirTemp("", "allstop-faults-"); err != nil {
			return err
		}
	}
	if options.outputDirectory, err = filepath.Abs(options.outputDirectory); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(options.outputDirectory); len(entries) > 0 {
		return fmt.Errorf("the output directory %s is not empty", options.outputDirectory)
	}
	if options.binary != "" {
		_, err := exec.LookPath(options.binary)
		return err
	}
	options.binary = filepath.Join(options.outputDirectory, "allstop")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", options.binary, "allstop/cmd/allstop").CombinedOutput(); err != nil {
		return fmt.Errorf("build allstop: %w: %s", err, output)
	}
	return nil
}
