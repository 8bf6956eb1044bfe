// Command bench measures Allstop through its public interface, and checks every answer.
//
//	go run ./bench SCENARIO [flags]
//
// Without --config it starts a local cluster and removes it afterwards.
package main

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
)

//go:embed *.star
var programs embed.FS

// scenario declares its flags, and returns the function that runs it.
type scenario func(flags *flag.FlagSet) func(ctx context.Context, env *environment) error

var scenarios = map[string]scenario{
	"storms":      defineStorms,
	"pool":        definePool,
	"pool-storms": definePoolStorms,
	"silent":      defineSilent,
	"overload":    defineOverload,
	"messages":    defineMessages,
	"round-trips": defineRoundTrips,
	"spawns":      defineSpawns,
	"makespan":    defineMakespan,
	"compile":     defineCompile,
	"ninja":       defineNinja,
	"artifacts":   defineArtifacts,
	"replay":      defineReplay,
	"team":        defineTeam,
	"memory":      defineMemory,
	"distance":    defineDistance,
	"large":       defineLarge,
}

func main() {
	if len(os.Args) < 2 || scenarios[os.Args[1]] == nil && os.Args[1] != mergeCommand && os.Args[1] != responderCommand {
		fmt.Fprintf(os.Stderr, "usage: bench SCENARIO [flags]\n       bench merge FILE...\n       bench responder ADDRESS\nscenarios: %v\n", slices.Sorted(maps.Keys(scenarios)))
		os.Exit(2)
	}
	if err := runScenario(os.Args[1], os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func runScenario(name string, arguments []string) error {
	if name == mergeCommand {
		return mergePoolRecords(arguments)
	}
	if name == responderCommand {
		return runResponder(arguments)
	}
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	env, barrier := defineEnvironment(flags), defineBarrier(flags)
	run := scenarios[name](flags)
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if err := checkFlags(flags); err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	defer env.close()
	if err := env.openEnvironment(ctx); err != nil {
		return err
	}
	return barrier.measureBeside(ctx, func() error { return run(ctx, env) })
}

// runConcurrently calls operation for each element, and returns all errors.
func runConcurrently[T any](elements []T, operation func(T) error) error {
	errs := make([]error, len(elements))
	var group sync.WaitGroup
	for index, element := range elements {
		group.Go(func() { errs[index] = operation(element) })
	}
	group.Wait()
	return errors.Join(errs...)
}
