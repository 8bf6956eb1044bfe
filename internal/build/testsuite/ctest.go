package testsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ctestListing is the output of ctest --show-only=json-v1.
type ctestListing struct {
	BacktraceGraph struct {
		Files []string
		Nodes []struct{ File, Line int }
	}
	Tests []struct {
		Name       string
		Command    []string
		Backtrace  *int
		Properties []struct {
			Name  string
			Value json.RawMessage
		}
	}
}

// ctestProperties has the properties of one test that affect its order, its run or its outcome.
type ctestProperties struct {
	Cost                    float64  `json:"COST"`
	Depends                 []string `json:"DEPENDS"`
	Disabled                bool     `json:"DISABLED"`
	Environment             []string `json:"ENVIRONMENT"`
	EnvironmentModification []string `json:"ENVIRONMENT_MODIFICATION"`
	FailPatterns            []string `json:"FAIL_REGULAR_EXPRESSION"`
	FixturesCleanup         []string `json:"FIXTURES_CLEANUP"`
	FixturesRequired        []string `json:"FIXTURES_REQUIRED"`
	FixturesSetup           []string `json:"FIXTURES_SETUP"`
	PassPatterns            []string `json:"PASS_REGULAR_EXPRESSION"`
	Processors              int      `json:"PROCESSORS"`
	RequiredFiles           []string `json:"REQUIRED_FILES"`
	ResourceLock            []string `json:"RESOURCE_LOCK"`
	RunSerial               bool     `json:"RUN_SERIAL"`
	SkipPatterns            []string `json:"SKIP_REGULAR_EXPRESSION"`
	SkipReturnCode          *int     `json:"SKIP_RETURN_CODE"`
	Timeout                 *float64 `json:"TIMEOUT"`
	WillFail                bool     `json:"WILL_FAIL"`
	WorkingDirectory        string   `json:"WORKING_DIRECTORY"`
}

func loadCTestTests(ctx context.Context, selection Selection) ([]*Test, error) {
	argv := []string{"ctest", "--show-only=json-v1"}
	if selection.Pattern != "" {
		argv = append(argv, "-R", selection.Pattern)
	}
	output, err := readToolOutput(ctx, selection.Directory, argv...)
	if err != nil {
		return nil, err
	}
	var listing ctestListing
	if err := json.Unmarshal(output, &listing); err != nil {
		return nil, fmt.Errorf("ctest cannot list the tests: %.300s", output)
	}
	defaultTimeout, durations := cmp.Or(selection.Timeout, readDashboardTimeout(selection.Directory)), readCostData(selection.Directory)
	tests, properties := make([]*Test, len(listing.Tests)), make([]ctestProperties, len(listing.Tests))
	for index, listed := range listing.Tests {
		test := &Test{Name: listed.Name, Argv: listed.Command, Directory: selection.Directory, Timeout: defaultTimeout, Duration: durations[listed.Name]}
		if graph := listing.BacktraceGraph; listed.Backtrace != nil {
			node := graph.Nodes[*listed.Backtrace]
			test.File, test.Line = graph.Files[node.File], node.Line
		}
		values := map[string]json.RawMessage{}
		for _, property := range listed.Properties {
			values[property.Name] = property.Value
		}
		encoded, err := json.Marshal(values)
		if err = cmp.Or(err, json.Unmarshal(encoded, &properties[index])); err == nil {
			err = properties[index].configureTest(test)
		}
		if err != nil {
			return nil, fmt.Errorf("test %s: %w", test.Name, err)
		}
		tests[index] = test
	}
	linkCTestTests(tests, properties)
	return tests, nil
}

// linkCTestTests relies on ctest, which has added the order that fixtures imply to DEPENDS.
func linkCTestTests(tests []*Test, properties []ctestProperties) {
	testsByName, setups := map[string][]*Test{}, map[string][]*Test{}
	for index, test := range tests {
		testsByName[test.Name] = append(testsByName[test.Name], test)
		for _, fixture := range properties[index].FixturesSetup {
			setups[fixture] = append(setups[fixture], test)
		}
	}
	for index, test := range tests {
		for _, name := range properties[index].Depends {
			test.predecessors = append(test.predecessors, testsByName[name]...)
		}
		for _, fixture := range properties[index].FixturesRequired {
			test.setups = append(test.setups, setups[fixture]...)
		}
	}
}

func (p *ctestProperties) configureTest(test *Test) (err error) {
	test.Directory, test.CPUCount, test.IsSetup = cmp.Or(p.WorkingDirectory, test.Directory), max(p.Processors, 1), len(p.FixturesSetup)+len(p.FixturesCleanup) > 0
	test.priority, test.locks, test.requiredFiles, test.isSerial, test.isDisabled = p.Cost, p.ResourceLock, p.RequiredFiles, p.RunSerial, p.Disabled
	if p.Timeout != nil {
		test.Timeout = max(convertSeconds(*p.Timeout), 0)
	}
	if err := p.modifyEnvironment(test); err != nil {
		return err
	}
	var patterns [3][]*regexp.Regexp
	for index, texts := range [][]string{p.PassPatterns, p.FailPatterns, p.SkipPatterns} {
		for _, text := range texts {
			pattern, err := compileCMakePattern(text)
			if err != nil {
				return err
			}
			patterns[index] = append(patterns[index], pattern)
		}
	}
	test.evaluateRun = func(run *Run) Outcome { return p.evaluateRun(run, patterns[0], patterns[1], patterns[2]) }
	return nil
}

func (p *ctestProperties) evaluateRun(run *Run, passPatterns, failPatterns, skipPatterns []*regexp.Regexp) Outcome {
	findMatch := func(patterns []*regexp.Regexp) int {
		return slices.IndexFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.Match(run.Output) })
	}
	outcome := Outcome{Status: StatusPassed}
	switch {
	case run.IsSignaled:
		// WILL_FAIL does not cover a crash.
		return newFailure("%s", run.describeExit())
	case p.SkipReturnCode != nil && run.ExitCode == *p.SkipReturnCode:
		return Outcome{StatusSkipped, run.describeExit()}
	case findMatch(skipPatterns) >= 0:
		return Outcome{StatusSkipped, fmt.Sprintf("its output matches %q", p.SkipPatterns[findMatch(skipPatterns)])}
	case findMatch(failPatterns) >= 0:
		outcome = newFailure("its output matches %q", p.FailPatterns[findMatch(failPatterns)])
	case len(passPatterns) > 0 && findMatch(passPatterns) < 0:
		outcome = newFailure("its output matches none of %q", p.PassPatterns)
	case len(passPatterns) == 0 && run.ExitCode != 0:
		outcome = newFailure("%s", run.describeExit())
	}
	if p.WillFail {
		return invertOutcome(outcome)
	}
	return outcome
}

// cmakePatternToken matches an escape, a bracket expression or a brace of CMake's regular expressions.
var cmakePatternToken = regexp.MustCompile(`(?s)\\.|\[\^?\]?[^\]]*\]|[{}]`)

// compileCMakePattern translates CMake's syntax, in which a dot matches a line end, and braces, any escaped character and a backslash in brackets are literal.
func compileCMakePattern(text string) (*regexp.Regexp, error) {
	return regexp.Compile("(?s)" + cmakePatternToken.ReplaceAllStringFunc(text, func(token string) string {
		if body, isBracket := strings.CutPrefix(token, "["); isBracket {
			return "[" + strings.NewReplacer(`\`, `\\`, "[", `\[`).Replace(body)
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	}))
}

// modifyEnvironment applies ENVIRONMENT, and then ENVIRONMENT_MODIFICATION.
func (p *ctestProperties) modifyEnvironment(test *Test) error {
	// A nil value is an unset variable.
	initial, values := map[string]*string{}, map[string]*string{}
	for _, entry := range p.Environment {
		name, value, isSet := strings.Cut(entry, "=")
		if initial[name], values[name] = &value, &value; !isSet {
			initial[name], values[name] = nil, nil
		}
	}
	for _, entry := range p.EnvironmentModification {
		name, rest, _ := strings.Cut(entry, "=")
		operation, operand, _ := strings.Cut(rest, ":")
		current := os.Getenv(name)
		if value, isChanged := values[name]; isChanged {
			current = *cmp.Or(value, new(""))
		}
		kind, position, _ := strings.Cut(strings.Replace(operation, "_list_", "_", 1), "_")
		separator, isKnown := map[string]string{"string": "", "path": ":", "cmake": ";"}[kind]
		if current == "" {
			separator = ""
		}
		switch {
		case operation == "set":
			values[name] = &operand
		case operation == "unset":
			values[name] = nil
		case operation == "reset":
			delete(values, name)
			if value, isChanged := initial[name]; isChanged {
				values[name] = value
			}
		case isKnown && position == "append":
			values[name] = new(current + separator + operand)
		case isKnown && position == "prepend":
			values[name] = new(operand + separator + current)
		default:
			return fmt.Errorf("ENVIRONMENT_MODIFICATION %q has the unknown operation %q", entry, operation)
		}
	}
	test.setEnvironment(values)
	return nil
}

var dashboardTimeoutPattern = regexp.MustCompile(`(?m)^TimeOut: *(\d+)`)

// readDashboardTimeout returns the default that include(CTest) configures, or 0.
func readDashboardTimeout(directory string) time.Duration {
	content, _ := os.ReadFile(filepath.Join(directory, "DartConfiguration.tcl")) // Most projects have none.
	if match := dashboardTimeoutPattern.FindSubmatch(content); match != nil {
		seconds, _ := strconv.ParseFloat(string(match[1]), 64)
		return convertSeconds(seconds)
	}
	return 0
}

var costLinePattern = regexp.MustCompile(`(?m)^(.+) \d+ (\S+)$`)

// readCostData returns the mean durations that ctest has measured, if it has run.
func readCostData(directory string) map[string]time.Duration {
	content, _ := os.ReadFile(filepath.Join(directory, "Testing/Temporary/CTestCostData.txt"))
	durations := map[string]time.Duration{}
	for _, match := range costLinePattern.FindAllStringSubmatch(string(content), -1) {
		seconds, _ := strconv.ParseFloat(match[2], 64)
		durations[match[1]] = convertSeconds(seconds)
	}
	return durations
}
