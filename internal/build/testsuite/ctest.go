package testsuite

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"allstop/internal/exec/command"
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
	GeneratedResourceFile   string   `json:"GENERATED_RESOURCE_SPEC_FILE"`
	ResourceGroups          []any    `json:"RESOURCE_GROUPS"`
	// unknownName is one of the test's other properties, unless all are harmless.
	unknownName string
}

// harmlessCTestProperties affect no outcome, or only through the selection of ctest or an option that allstop test lacks.
var harmlessCTestProperties = []string{
	"ATTACHED_FILES", "ATTACHED_FILES_ON_FAIL", "DEF_SOURCE_LINE", "FIXTURE_REPEAT_MODE", "LABELS", "MEASUREMENT",
}

// isKnownProperty is false for one that a project or a later version of CMake has added.
func isKnownProperty(name string) bool {
	return slices.Contains(harmlessCTestProperties, name) ||
		slices.ContainsFunc(reflect.VisibleFields(reflect.TypeFor[ctestProperties]()), func(field reflect.StructField) bool { return field.Tag.Get("json") == name })
}

// listCTestTests also runs the project's commands that precede its tests. hasInvalidPattern is set if ctest cannot compile some pattern.
func listCTestTests(ctx context.Context, directory *ctestDirectory, filters []string) (listing ctestListing, hasInvalidPattern bool, err error) {
	output, err := directory.listTests(ctx, append([]string{"--show-only=json-v1"}, filters...)...)
	if err != nil {
		return listing, false, err
	}
	start := findCTestListing(output)
	if err := json.Unmarshal(output[start:], &listing); err != nil {
		return listing, false, fmt.Errorf("ctest cannot list the tests: %.300s", output)
	}
	return listing, bytes.Contains(output[:start], []byte("RegularExpression::compile")), nil
}

// findCTestListing returns the offset of the listing in output. The project's scripts may print before it.
func findCTestListing(output []byte) int {
	return max(bytes.LastIndex(output, []byte("{\n  \"backtraceGraph\"")), 0)
}

func (s *Suite) loadCTestTests(ctx context.Context, selection Selection) (err error) {
	if s.ctestDirectory, err = createCTestDirectory(selection.Directory); err != nil {
		return err
	}
	filters, err := s.ctestDirectory.prepareFilters(selection)
	if err != nil {
		return err
	}
	listing, hasInvalidPattern, err := listCTestTests(ctx, s.ctestDirectory, filters)
	if err != nil {
		return err
	}
	settings, err := s.ctestDirectory.readSettings()
	if err != nil {
		return err
	}
	records, err := s.ctestDirectory.readRecords()
	if err != nil {
		return err
	}
	// Tests in different directories may have the same name. nameNumbers has the position of each among those, from 1.
	listedCounts, nameNumbers := map[string]int{}, make([]int, len(listing.Tests))
	defaultTimeout, durations := cmp.Or(selection.Timeout, readDashboardTimeout(selection.Directory)), readCostData(selection.Directory)
	tests, properties := make([]*Test, len(listing.Tests)), make([]ctestProperties, len(listing.Tests))
	for index, listed := range listing.Tests {
		tests[index] = &Test{Name: listed.Name, Argv: listed.Command, Directory: selection.Directory, defaultTimeout: defaultTimeout, Duration: durations[listed.Name], listedIndex: index}
		listedCounts[listed.Name]++
		if err := records.checkListedName(listed.Name, listedCounts[listed.Name]); err != nil {
			return err
		}
		nameNumbers[index] = listedCounts[listed.Name]
		if graph := listing.BacktraceGraph; listed.Backtrace != nil {
			node := graph.Nodes[*listed.Backtrace]
			tests[index].File, tests[index].Line = graph.Files[node.File], node.Line
		}
		values := map[string]json.RawMessage{}
		for _, property := range listed.Properties {
			if isKnownProperty(property.Name) {
				values[property.Name] = property.Value
			} else {
				properties[index].unknownName = property.Name
			}
		}
		encoded, err := json.Marshal(values)
		if err = cmp.Or(err, json.Unmarshal(encoded, &properties[index])); err != nil {
			return fmt.Errorf("test %s: %w", listed.Name, err)
		}
		settings.resourceFile = cmp.Or(settings.resourceFile, properties[index].GeneratedResourceFile)
	}
	var finalScript strings.Builder
	for index, test := range tests {
		reason, resourceFile := properties[index].configureTest(test, settings, hasInvalidPattern), ""
		if properties[index].ResourceGroups != nil && settings.resourceFile != "" {
			// Each ctest process assumes that all resources are free.
			reason, resourceFile = "it has the property RESOURCE_GROUPS", resolvePath(selection.Directory, settings.resourceFile)
			test.locks = append(test.locks, resourceFile)
		}
		if records.hasInvalidText[test.Name] {
			reason, test.Directory = "its definition is not UTF-8", cmp.Or(records.directories[test.Name], test.Directory)
		}
		if reason == "" {
			continue
		}
		if count := records.definitionCounts[test.Name]; count > listedCounts[test.Name] {
			return fmt.Errorf("only ctest can run the test %s, because %s, but it is unknown which of the %d tests of that name is selected", test.Name, reason, count)
		}
		finalScript.WriteString(s.ctestDirectory.delegateTest(test, settings, reason, resourceFile, nameNumbers[index]))
	}
	fmt.Fprintf(&finalScript, "unset(ENV{%s})\n", nameNumberVariable)
	linkCTestTests(tests, properties)
	s.Tests = tests
	return s.ctestDirectory.writeScripts("", "include(\"${ALLSTOP_RECORDS}/tests.cmake\")\n"+finalScript.String())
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
		for _, predecessor := range test.predecessors {
			predecessor.HasDependents = true
		}
		for _, fixture := range properties[index].FixturesRequired {
			test.setups = append(test.setups, setups[fixture]...)
		}
	}
}

// configureTest returns the reason if only ctest itself can run the test.
func (p *ctestProperties) configureTest(test *Test, settings *ctestSettings, hasInvalidPattern bool) (delegationReason string) {
	test.Directory, test.CPUCount, test.IsSetup = resolvePath(test.Directory, p.WorkingDirectory), max(p.Processors, 1), len(p.FixturesSetup)+len(p.FixturesCleanup) > 0
	test.priority, test.locks, test.requiredFiles, test.Timeout = p.Cost, p.ResourceLock, p.RequiredFiles, test.defaultTimeout
	test.Convention, test.ExpectsFailure = command.ConventionCTest, p.WillFail
	if test.isSerial = p.RunSerial; p.Disabled {
		test.skipReason = "it is disabled"
	}
	if p.Timeout != nil && *p.Timeout >= 0 {
		test.Timeout = convertSeconds(*p.Timeout)
	}
	if err := p.modifyEnvironment(test, settings.environment); err != nil {
		return err.Error()
	}
	var patterns [3][]*regexp.Regexp
	for index, texts := range [][]string{p.PassPatterns, p.FailPatterns, p.SkipPatterns} {
		for _, text := range texts {
			pattern, err := compileCMakePattern(text)
			if err != nil || hasInvalidPattern {
				return fmt.Sprintf("its pattern %q may be invalid", text)
			}
			patterns[index] = append(patterns[index], pattern)
		}
	}
	test.evaluateRun = func(run *Run) Outcome { return p.evaluateRun(run, patterns[0], patterns[1], patterns[2]) }
	switch {
	case p.unknownName != "":
		return "it has the property " + p.unknownName
	case p.WorkingDirectory != "" && !filepath.IsAbs(p.WorkingDirectory):
		// The listing has run in another directory, from which ctest may have found another program.
		return "its WORKING_DIRECTORY is relative"
	case len(test.Argv) == 0:
		return "its program has not been built yet"
	case isScriptWithoutInterpreter(resolvePath(test.Directory, test.Argv[0])):
		return "its script does not begin with #!"
	}
	return ""
}

// isScriptWithoutInterpreter reports whether ctest passes the program at path to /bin/sh.
func isScriptWithoutInterpreter(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, 64))
	return err == nil && !bytes.HasPrefix(head, []byte("#!")) && !bytes.Contains(head, []byte{0})
}

var ctestTagPattern = regexp.MustCompile(`<CTestDetails>.*</CTestDetails>|<CTestLabel>.*</CTestLabel>`)

// normalizeOutput returns the text that ctest matches with patterns. A NUL also ends a line there.
func normalizeOutput(output []byte) string {
	var text strings.Builder
	for line := range bytes.Lines(bytes.ReplaceAll(output, []byte{0}, []byte("\n"))) {
		if body, isComplete := bytes.CutSuffix(line, []byte("\n")); isComplete {
			line = bytes.TrimRight(body, "\r")
		}
		if !bytes.Contains(line, []byte("<CTest")) || !ctestTagPattern.Match(line) {
			text.Write(line)
			text.WriteByte('\n')
		}
	}
	return widenBytes(text.String())
}

// widenBytes turns each byte into one character, because CMake's patterns match bytes.
func widenBytes(text string) string {
	var widened strings.Builder
	for index := range len(text) {
		widened.WriteRune(rune(text[index]))
	}
	return widened.String()
}

func (p *ctestProperties) evaluateRun(run *Run, passPatterns, failPatterns, skipPatterns []*regexp.Regexp) Outcome {
	getOutput := sync.OnceValue(func() string { return normalizeOutput(run.Output) })
	findMatch := func(patterns []*regexp.Regexp) int {
		return slices.IndexFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.MatchString(getOutput()) })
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
	return regexp.Compile("(?s)" + cmakePatternToken.ReplaceAllStringFunc(widenBytes(text), func(token string) string {
		if body, isBracket := strings.CutPrefix(token, "["); isBracket {
			return translateBracket(strings.TrimSuffix(body, "]"))
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	}))
}

// translateBracket returns Go's form of the bracket expression with body. In CMake, the end of a range can also start another, as in [0-9-_].
func translateBracket(body string) string {
	class := []byte("[")
	body, isNegated := strings.CutPrefix(body, "^")
	if isNegated {
		class = append(class, '^')
	}
	characters := []rune(body)
	for index := 0; index < len(characters); index++ {
		if characters[index] == '-' && index > 0 && index+1 < len(characters) {
			class = fmt.Appendf(class, `\x{%x}-`, characters[index-1])
			index++
		}
		class = fmt.Appendf(class, `\x{%x}`, characters[index])
	}
	return string(class) + "]"
}

// modifyEnvironment applies inherited, ENVIRONMENT, and then ENVIRONMENT_MODIFICATION.
func (p *ctestProperties) modifyEnvironment(test *Test, inherited map[string]*string) error {
	// A nil value is an unset variable.
	initial, values := maps.Clone(inherited), maps.Clone(inherited)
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
	content, err := os.ReadFile(filepath.Join(directory, "CTestConfiguration.ini"))
	if err != nil {
		content, _ = os.ReadFile(filepath.Join(directory, "DartConfiguration.tcl")) // Most projects have neither.
	}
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
