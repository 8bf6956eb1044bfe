package testsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// mesonDefaultTimeout is in seconds. Meson does not say whether a test has set it.
	mesonDefaultTimeout = 30
	mesonSkipCode       = 77
	mesonErrorCode      = 99
)

// mesonDetailsScript prints a mesonDetails for each test. `meson introspect` omits should_fail and the default test setup,
// and applies additions to a variable to an empty environment.
const mesonDetailsScript = `
import json, os, pickle
from mesonbuild import build
project = build.load('.')
details = []
for test in pickle.load(open('meson-private/meson_test_setup.dat', 'rb')):
    name = project.test_setup_default_name
    setup = name and project.test_setups.get(name if ':' in name else test.project_name + ':' + name)
    env, names = dict(os.environ), set()
    for source in [setup, test] if setup else [test]:
        env = source.env.get_env(env)
        names.update(source.env.get_env({}), getattr(source.env, 'unset_vars', []))
    details.append({
        'name': test.name, 'should_fail': getattr(test, 'should_fail', False) or getattr(test, 'expected_fail', False),
        'env': dict(zip(names, map(env.get, names))),
        'timeout_multiplier': setup.timeout_multiplier if setup else 1, 'wrapper': setup and setup.exe_wrapper or [],
        'excluded_suites': setup and getattr(setup, 'exclude_suites', None) or [],
    })
print(json.dumps(details))
`

// mesonTest is an element of the output of meson introspect --tests.
type mesonTest struct {
	Name, Workdir, Protocol string
	Cmd, Suite              []string
	Timeout, Priority       float64
	IsParallel              bool `json:"is_parallel"`
}

type mesonDetails struct {
	Name              string
	Env               map[string]*string
	Wrapper           []string
	ShouldFail        bool     `json:"should_fail"`
	TimeoutMultiplier float64  `json:"timeout_multiplier"`
	ExcludedSuites    []string `json:"excluded_suites"`
}

// readMesonSourceDirectory returns "" if Meson has not recorded it.
func readMesonSourceDirectory(directory string) string {
	var info struct{ Directories struct{ Source string } }
	content, _ := os.ReadFile(filepath.Join(directory, "meson-info", "meson-info.json"))
	_ = json.Unmarshal(content, &info)
	return info.Directories.Source
}

func loadMesonTests(ctx context.Context, selection Selection) (tests []*Test, err error) {
	pattern, err := regexp.Compile(selection.Pattern)
	if err != nil {
		return nil, err
	}
	listing, err := loadMesonListing(ctx, selection.Directory)
	if err != nil {
		return nil, err
	}
	durations := readMesonDurations(selection.Directory)
	for index, listed := range listing.Tests {
		if details := listing.Details[index]; pattern.MatchString(listed.Name) && !slices.ContainsFunc(details.ExcludedSuites, listed.isInSuite) {
			test := newMesonTest(listed, details, selection)
			test.Duration, tests = durations[joinArguments(test.Argv)], append(tests, test)
		}
	}
	return tests, nil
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
		Name: listed.Name, Argv: slices.Concat(details.Wrapper, listed.Cmd), Directory: cmp.Or(listed.Workdir, selection.Directory), CPUCount: 1,
		Timeout: convertSeconds(max(listed.Timeout, 0) * max(details.TimeoutMultiplier, 0)), priority: listed.Priority, isSerial: !listed.IsParallel,
	}
	if selection.Timeout > 0 && listed.Timeout == mesonDefaultTimeout {
		test.Timeout = selection.Timeout
	}
	// Meson makes the C library fill allocated and freed memory, so that a use of it fails.
	if _, isSet := details.Env["MALLOC_PERTURB_"]; !isSet && os.Getenv("MALLOC_PERTURB_") == "" {
		details.Env["MALLOC_PERTURB_"] = new(strconv.Itoa(1 + rand.IntN(255)))
	}
	test.setEnvironment(details.Env)
	test.evaluateRun = func(run *Run) Outcome {
		outcome, isError := evaluateMesonRun(run, listed.Protocol)
		if details.ShouldFail && !isError {
			return invertOutcome(outcome)
		}
		return outcome
	}
	return test
}

// evaluateMesonRun also reports an error, which is a failure that should_fail does not cover.
func evaluateMesonRun(run *Run, protocol string) (outcome Outcome, isError bool) {
	switch {
	case protocol == "tap":
		if outcome, isError = evaluateTAPOutput(string(run.Output)); run.ExitCode != 0 && outcome.Status != StatusFailed {
			return newFailure("%s", run.describeExit()), true
		}
		return outcome, isError
	case run.ExitCode == 0:
		return Outcome{Status: StatusPassed}, false
	case run.ExitCode == mesonSkipCode:
		return Outcome{StatusSkipped, run.describeExit()}, false
	}
	return newFailure("%s", run.describeExit()), run.ExitCode == mesonErrorCode
}

var (
	tapResultPattern = regexp.MustCompile(`^(not )?ok\b[^#]*(?:#\s*((?i:skip|todo)))?`)
	tapPlanPattern   = regexp.MustCompile(`^1\.\.(\d+)`)
)

// evaluateTAPOutput reads the Test Anything Protocol, and ignores other lines.
func evaluateTAPOutput(output string) (outcome Outcome, isError bool) {
	outcome = Outcome{StatusSkipped, "it has skipped all its cases"}
	resultCount, plannedCount := 0, -1
	for line := range strings.Lines(output) {
		line = strings.TrimRight(line, "\r\n")
		if plan := tapPlanPattern.FindStringSubmatch(line); plan != nil {
			plannedCount, _ = strconv.Atoi(plan[1])
		} else if strings.HasPrefix(line, "Bail out!") {
			return newFailure("%s", line), true
		} else if result := tapResultPattern.FindStringSubmatch(line); result != nil {
			resultCount++
			isOK, directive := result[1] == "", strings.ToLower(result[2])
			if outcome.Status != StatusFailed && isOK == (directive == "todo") {
				outcome = newFailure("%s", line)
			} else if outcome.Status == StatusSkipped && directive != "skip" {
				outcome = Outcome{Status: StatusPassed}
			}
		}
	}
	if plannedCount >= 0 && plannedCount != resultCount {
		return newFailure("it has reported %d cases, expected the %d of its plan", resultCount, plannedCount), true
	}
	return outcome, false
}
