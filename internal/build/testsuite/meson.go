package testsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/exec/command"
)

// mesonDefaultTimeout is in seconds. Meson does not say whether a test has set it.
const mesonDefaultTimeout = 30

var mesonProtocols = []string{"exitcode", "gtest", "tap", "rust"}

// mesonHarnessScript defines create_runner, which returns the object with which `meson test` would run an element of tests.
const mesonHarnessScript = `
import argparse, asyncio, inspect, json, os, sys
from mesonbuild import mtest
parser = argparse.ArgumentParser()
mtest.add_arguments(parser)
harness = mtest.TestHarness(parser.parse_args(['--no-rebuild', '--logbase', '']))
harness.options.no_rebuild = False
tests = harness.tests
iteration = [0] if 'iteration' in inspect.signature(harness.get_test_runner).parameters else []
def create_runner(test):
    return harness.get_test_runner(test, *iteration)
`

// mesonDetailsScript prints a mesonDetails for each test. `meson introspect` omits wrappers, expected results, the default test setup
// and Meson's own variables. A runner in an empty environment has the names of all variables that a test sets.
const mesonDetailsScript = mesonHarnessScript + `
known_names = {
    'name', 'project_name', 'suite', 'fname', 'exe_fname', 'is_cross_built', 'exe_wrapper', 'needs_exe_wrapper', 'is_parallel', 'cmd_args', 'env',
    'should_fail', 'expected_fail', 'expected_exitcode', 'timeout', 'workdir', 'extra_paths', 'protocol', 'priority', 'cmd_is_built', 'cmd_is_exe',
    'cmd_has_interpreter', 'depends', 'version', 'verbose', 'timeout_multiplier', 'exclude_suites',
}
user_environment = dict(os.environ)
os.environ.clear()
os.environ['PATH'] = path_marker = '/unchanged'
own_environments = [create_runner(test).runobj.env for test in tests]
os.environ.clear()
os.environ.update(user_environment)
details = []
for test, own_environment in zip(tests, own_environments):
    runner, setup = create_runner(test), harness.options.setup and harness.get_test_setup(test)
    sources = [setup, test] if setup else [test]
    names = {name for name, value in own_environment.items() if value != path_marker and name != 'MALLOC_PERTURB_'}
    for source in sources:
        names.update(source.env.get_env({}), getattr(source.env, 'unset_vars', []))
    details.append({
        'name': test.name, 'argv': runner.cmd and runner.cmd + test.cmd_args, 'env': dict(zip(names, map(runner.runobj.env.get, names))),
        'should_fail': getattr(test, 'should_fail', False) or getattr(test, 'expected_fail', False),
        'expected_exit_code': getattr(test, 'expected_exitcode', None) or 0, 'timeout': runner.timeout or 0,
        'splits_output': runner.runobj.needs_parsing, 'excluded_suites': setup and getattr(setup, 'exclude_suites', None) or [],
        'unknown_settings': [name for source in sources for name, value in vars(source).items() if value and name not in known_names],
    })
print(json.dumps(details))
`

// mesonTest is an element of the output of meson introspect --tests.
type mesonTest struct {
	Name, Workdir, Protocol string
	Suite, Depends          []string
	Timeout, Priority       float64
	IsParallel              bool `json:"is_parallel"`
}

type mesonDetails struct {
	Name string
	Env  map[string]*string
	// Argv is empty for a program of another platform that has no wrapper.
	Argv             []string
	Timeout          float64
	ShouldFail       bool     `json:"should_fail"`
	ExpectedExitCode int      `json:"expected_exit_code"`
	SplitsOutput     bool     `json:"splits_output"`
	UnknownSettings  []string `json:"unknown_settings"`
	ExcludedSuites   []string `json:"excluded_suites"`
}

// readMesonSourceDirectory returns "" if Meson has not recorded it.
func readMesonSourceDirectory(directory string) string {
	var info struct{ Directories struct{ Source string } }
	content, _ := os.ReadFile(filepath.Join(directory, "meson-info", "meson-info.json"))
	_ = json.Unmarshal(content, &info)
	return info.Directories.Source
}

func loadMesonTests(ctx context.Context, selection Selection) (tests []*Test, err error) {
	listing, err := loadMesonListing(ctx, selection.Directory)
	if err != nil {
		return nil, err
	}
	indexes, err := selectMesonTests(listing, selection)
	if err != nil {
		return nil, err
	}
	durations := readMesonDurations(selection.Directory)
	for _, index := range indexes {
		listed, details := listing.Tests[index], listing.Details[index]
		if !slices.Contains(mesonProtocols, listed.Protocol) {
			return nil, fmt.Errorf("test %s has the protocol %q, expected one of %q", listed.Name, listed.Protocol, mesonProtocols)
		} else if len(details.UnknownSettings) > 0 {
			return nil, fmt.Errorf("test %s has the setting %q, which allstop test does not support", listed.Name, details.UnknownSettings[0])
		}
		test := newMesonTest(listed, details, selection)
		test.evaluateRun = func(run *Run) Outcome {
			return evaluateMesonRun(ctx, selection.Directory, index, listed.Protocol, details, run)
		}
		test.Duration, test.listedIndex, tests = durations[joinArguments(test.Argv)], index, append(tests, test)
	}
	linkSerialTests(tests)
	return tests, nil
}

// linkSerialTests makes a serial test follow all that precede it in tests, and precede all others.
func linkSerialTests(tests []*Test) {
	var lastSerial, sinceSerial []*Test
	for _, test := range tests {
		if test.predecessors = lastSerial; test.isSerial {
			test.predecessors, lastSerial, sinceSerial = slices.Concat(lastSerial, sinceSerial), []*Test{test}, nil
		} else {
			sinceSerial = append(sinceSerial, test)
		}
	}
}

// isInSuite takes NAME, which is a project or a suite, or PROJECT:SUITE, where either may be empty.
func (m mesonTest) isInSuite(selector string) bool {
	expectedProject, expectedSuite, _ := strings.Cut(selector, ":")
	return slices.ContainsFunc(m.Suite, func(name string) bool {
		project, suite, _ := strings.Cut(name, ":")
		if expectedSuite == "" {
			return expectedProject == project || expectedProject == suite
		}
		return expectedSuite == suite && cmp.Or(expectedProject, project) == project
	})
}

func newMesonTest(listed mesonTest, details mesonDetails, selection Selection) *Test {
	test := &Test{
		Name: listed.Name, Argv: details.Argv, Directory: cmp.Or(listed.Workdir, selection.Directory), CPUCount: 1,
		Timeout: convertSeconds(details.Timeout), priority: listed.Priority, isSerial: !listed.IsParallel, HasDependents: !listed.IsParallel,
		SplitsOutput: details.SplitsOutput, Convention: command.ConventionMeson, ExpectsFailure: details.ShouldFail,
	}
	if len(test.Argv) == 0 {
		test.skipReason = "its program is for another platform, and has no exe_wrapper"
	} else if listed.Protocol == "gtest" {
		test.Argv = append(slices.Clip(test.Argv), "--gtest_output=xml:"+filepath.Join(listed.Workdir, listed.Name)+".xml")
	}
	if selection.Timeout > 0 && listed.Timeout == mesonDefaultTimeout {
		test.Timeout = selection.Timeout
	}
	// Meson makes the C library fill allocated and freed memory, so that a use of it fails.
	perturbation, isSet := details.Env["MALLOC_PERTURB_"]
	if !isSet {
		perturbation = new(os.Getenv("MALLOC_PERTURB_"))
	}
	details.Env["MALLOC_PERTURB_"] = new(cmp.Or(*perturbation, strconv.Itoa(1+rand.IntN(255))))
	test.setEnvironment(details.Env)
	return test
}
