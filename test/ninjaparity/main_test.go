//go:build linux

// Package ninjaparity_test checks through the command line that `allstop ninja` does what Ninja would do on the user's machine.
package ninjaparity_test

import (
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// mode selects the tool that builds a project, and where its commands may run.
type mode string

const (
	// underNinja runs Ninja itself, which proves that the expected values of a test are Ninja's.
	underNinja mode = "ninja"
	// withoutPool runs `allstop ninja` without a client configuration.
	withoutPool mode = "local"
	// withPool runs it with a cluster, to which it sends compilers only.
	withPool mode = "pool"
	// withRemoteScripts also sends the scripts of addEdge to the cluster, with --remote.
	withRemoteScripts mode = "remote"
)

var (
	allModes = []mode{underNinja, withoutPool, withPool, withRemoteScripts}
	// defaultModes are for compilers, and for scripts whose result depends on more than their arguments and files.
	defaultModes = []mode{underNinja, withoutPool, withPool}
	// allstopModes are for what Allstop promises beyond Ninja.
	allstopModes = []mode{withoutPool, withPool, withRemoteScripts}
)

// runInModes runs scenario in parallel subtests, with a new project for each of modes.
// A pool costs ten times the CPU time, so only withoutPool is a quick test.
func runInModes(t *testing.T, modes []mode, scenario func(*testing.T, *project)) {
	runInQuickAndLongModes(t, modes, []mode{withoutPool}, scenario)
}

func runInQuickAndLongModes(t *testing.T, modes, quickModes []mode, scenario func(*testing.T, *project)) {
	t.Parallel()
	for _, mode := range modes {
		t.Run(string(mode), func(t *testing.T) {
			if !slices.Contains(quickModes, mode) {
				harness.SkipUnlessLong(t)
			}
			t.Parallel()
			scenario(t, newProject(t, mode))
		})
	}
}

// runCases is runInModes for each element of cases.
func runCases[Case any](t *testing.T, modes []mode, cases map[string]Case, scenario func(*testing.T, *project, Case)) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		t.Run(name, func(t *testing.T) {
			runInModes(t, modes, func(t *testing.T, p *project) { scenario(t, p, cases[name]) })
		})
	}
}

// ninjaVersions maps each version with a log format of its own to the name under which .ci/run installs it.
var ninjaVersions = map[string]string{"1.11": "ninja", "1.12": "ninja-1.12", "1.13": "ninja-1.13"}

// findProgram returns the resolved path of the program called name, and skips the test if it is not installed.
func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed; .ci/run installs it", name)
	}
	path, err = filepath.EvalSymlinks(path)
	require.NoError(t, err)
	return path
}
