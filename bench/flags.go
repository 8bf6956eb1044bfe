package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"
)

// flagsAcceptingZero lists the numeric flags for which 0 is valid. All others must be positive.
var flagsAcceptingZero = []string{
	"barrier-processes", "compilers", "compilers-per-node", "cores", "edits", "ended", "fault-interval", "held-builds", "listings", "machines", "network-mbit-s",
	"node-cpu-percent", "round-trip", "sleepers", "snapshot-interval", "stacks", "steps", "stops", "storm-interval-ms", "time-percent", "warmup-ms",
}

// minimumsOfScenarios holds, by scenario and flag, the minimums above 1.
var minimumsOfScenarios = map[string]map[string]int{
	"messages": {"threads": 2},
	"overload": {"sessions": 2},
}

// fractionalMinimums holds the minimums between 0 and 1, by flag.
var fractionalMinimums = map[string]float64{"load": 0.001}

// checkFlags refuses positional arguments, which end the parsing of flags, and numbers that are out of range.
func checkFlags(flags *flag.FlagSet) error {
	if flags.NArg() > 0 {
		return fmt.Errorf("argument %q is not a flag, expected only flags after the scenario", flags.Arg(0))
	}
	var errs []error
	flags.VisitAll(func(f *flag.Flag) {
		minimum := max(1, minimumsOfScenarios[flags.Name()][f.Name])
		if slices.Contains(flagsAcceptingZero, f.Name) {
			minimum = 0
		}
		switch value := f.Value.(flag.Getter).Get().(type) {
		case int:
			errs = append(errs, checkMinimum(f.Name, value, minimum))
		case float64:
			errs = append(errs, checkMinimum(f.Name, value, cmp.Or(fractionalMinimums[f.Name], float64(minimum))))
		case time.Duration:
			errs = append(errs, checkMinimum(f.Name, value, time.Duration(minimum)*time.Millisecond))
		}
	})
	return errors.Join(errs...)
}

func checkMinimum[T int | float64 | time.Duration](name string, value, minimum T) error {
	if value >= minimum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected at least %v", name, value, minimum)
}

// setDefaults changes the default values of flags that shared code has declared.
func setDefaults(flags *flag.FlagSet, values map[string]string) {
	for name, value := range values {
		flags.Lookup(name).DefValue = value
		if err := flags.Set(name, value); err != nil {
			panic(err)
		}
	}
}

func defineRepeats(flags *flag.FlagSet) *int {
	return flags.Int("repeats", 3, "repetitions of the measurement")
}
