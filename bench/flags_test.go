package main

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The binary does not exist, so a scenario that starts fails with another error.
func TestInvalidFlagsAreRefusedBeforeAnyBuild(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing")
	for commandLine, expected := range map[string]string{
		"storms --snapshot-interval -1": "--snapshot-interval is -1, expected at least 0",
		"pool --load 0":                 "--load is 0, expected at least 0.001",
		"pool --traffic none":           `--traffic is "none", expected mixed, coalescing or one of [bursts compile hung labels messages native pipeline requests sleepers stall]`,
		"pool --timeout 1s":             "--timeout is 1s, expected more than the --duration of 1m0s",
		"pool --node-cpu-percent 15":    "--node-cpu-percent and --round-trip apply to a local cluster, expected no --config",
		"storms --storm-threads 0":      "--storm-threads is 0, expected at least 1",
		"storms --steps -1":             "--steps is -1, expected at least 0",
		"storms 5 --nodes 3":            `argument "5" is not a flag, expected only flags after the scenario`,
		"pool --builds -1":              "--builds is -1, expected at least 1",
		"memory --rate 0":               "--rate is 0, expected at least 1",
		"memory --duration 0":           "--duration is 0s, expected at least 1ms",
		"messages --threads 1":          "--threads is 1, expected at least 2",
		"overload --sessions 1":         "--sessions is 1, expected at least 2",
		"makespan --jobs 2 --depth 3":   "--jobs is 2, expected at least one for each of the 3 layers of --depth",
		"artifacts --network-mbit-s -1": "--network-mbit-s is -1, expected at least 0",
	} {
		fields := strings.Fields(commandLine)
		arguments := append([]string{"--allstop", missingPath, "--config", missingPath}, fields[1:]...)
		assert.EqualError(t, runScenario(fields[0], arguments), expected)
	}
}

func TestDefaultFlagsAreValid(t *testing.T) {
	for name, define := range scenarios {
		flags := flag.NewFlagSet(name, flag.ContinueOnError)
		defineEnvironment(flags)
		define(flags)
		require.NoError(t, checkFlags(flags), name)
	}
}
