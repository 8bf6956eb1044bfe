package testsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/durablefile"
)

// The last run with a failure has left one line NUMBER:NAME for each failed test. The file of a CMake directory is that of
// ctest, so either tool can rerun the failures of the other.
const (
	ctestFailuresFile = "Testing/Temporary/LastTestsFailed.log"
	mesonFailuresFile = ".allstop/LastTestsFailed.log"
)

// prepareFilters returns the arguments with which ctest lists selection.
func (d *ctestDirectory) prepareFilters(selection Selection) (arguments []string, err error) {
	if len(selection.Suites)+len(selection.ExcludedSuites) > 0 {
		return nil, fmt.Errorf("%s is a CMake directory, whose tests have no suites; select their labels with -L", selection.Directory)
	}
	addOption := func(name string, values ...string) {
		for _, value := range values {
			if value != "" {
				arguments = append(arguments, name, value)
			}
		}
	}
	addOption("-R", selection.Pattern)
	addOption("-E", selection.ExcludedPattern)
	addOption("-L", selection.Labels...)
	addOption("-LE", selection.ExcludedLabels...)
	if !selection.RerunsFailed {
		return arguments, nil
	}
	// ctest reads the newest such file, whose name has a tag after a dashboard run.
	failures := filepath.Dir(ctestFailuresFile)
	entries, _ := os.ReadDir(filepath.Join(d.buildDirectory, failures)) // It may be absent.
	err = os.MkdirAll(d.getPath(failures), 0o700)
	for _, entry := range entries {
		if name := filepath.Join(failures, entry.Name()); strings.HasPrefix(entry.Name(), "LastTestsFailed") {
			err = cmp.Or(err, os.Symlink(filepath.Join(d.buildDirectory, name), d.getPath(name)))
		}
	}
	return append(arguments, "--rerun-failed"), err
}

// listDefinedNames must follow loadCTestTests.
func (d *ctestDirectory) listDefinedNames(ctx context.Context) (names []string, err error) {
	if err := d.writeScripts("", "include(\"${ALLSTOP_RECORDS}/tests.cmake\")\n"); err != nil {
		return nil, err
	}
	output, err := d.runTool(ctx, d.path, "ctest", "--show-only=json-v1")
	if err != nil {
		return nil, err
	}
	var listing ctestListing
	err = json.Unmarshal(output[findCTestListing(output):], &listing)
	for _, test := range listing.Tests {
		names = append(names, test.Name)
	}
	return names, err
}

// selectMesonTests returns the indexes of the tests of selection.
func selectMesonTests(listing *mesonListing, selection Selection) (indexes []int, err error) {
	if len(selection.Labels)+len(selection.ExcludedLabels) > 0 {
		return nil, fmt.Errorf("%s is a Meson directory, whose tests have no labels; select their suites with --suite", selection.Directory)
	}
	pattern, patternErr := regexp.Compile(selection.Pattern)
	excludedPattern, excludedErr := regexp.Compile(selection.ExcludedPattern)
	if err := errors.Join(patternErr, excludedErr); err != nil {
		return nil, err
	}
	var failures []byte
	if selection.RerunsFailed {
		failures, _ = os.ReadFile(filepath.Join(selection.Directory, mesonFailuresFile)) // Without it the filters apply.
	}
	failureLines := slices.Collect(strings.Lines(string(failures)))
	for index, test := range listing.Tests {
		isSelected := pattern.MatchString(test.Name) && (selection.ExcludedPattern == "" || !excludedPattern.MatchString(test.Name))
		switch {
		case len(failureLines) > 0:
			isSelected = slices.Contains(failureLines, formatFailureLine(index, test.Name))
		case slices.ContainsFunc(selection.ExcludedSuites, test.isInSuite):
			isSelected = false
		case len(selection.Suites) > 0:
			// This overrides the exclusions of the test setup.
			isSelected = isSelected && slices.ContainsFunc(selection.Suites, test.isInSuite)
		default:
			isSelected = isSelected && !slices.ContainsFunc(listing.Details[index].ExcludedSuites, test.isInSuite)
		}
		if isSelected {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

func formatFailureLine(index int, name string) string {
	return fmt.Sprintf("%d:%s\n", index+1, strings.ReplaceAll(name, "\n", " "))
}

// saveFailures replaces the list of failed tests, unless none of results has failed.
func (s *Suite) saveFailures(ctx context.Context, results []*Result) error {
	hasFailed := map[*Test]bool{}
	for _, result := range results {
		if result.Status == StatusFailed {
			hasFailed[result.Test] = true
		}
	}
	if len(hasFailed) == 0 {
		return nil
	}
	indexes, err := s.listDefinitionIndexes(ctx)
	if err != nil {
		return err
	}
	var content []byte
	for _, test := range s.Tests {
		if index, isKnown := indexes[test]; isKnown && hasFailed[test] {
			content = append(content, formatFailureLine(index, test.Name)...)
		}
	}
	path := filepath.Join(s.Directory, mesonFailuresFile)
	if s.ctestDirectory != nil {
		path = filepath.Join(s.Directory, ctestFailuresFile)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return durablefile.ReplaceFile(path, content, 0o644)
}

// listDefinitionIndexes returns the position of each test among all of the directory, selected or not.
func (s *Suite) listDefinitionIndexes(ctx context.Context) (map[*Test]int, error) {
	indexes := map[*Test]int{}
	if s.ctestDirectory == nil {
		for _, test := range s.Tests {
			indexes[test] = test.listedIndex
		}
		return indexes, nil
	}
	// A listing of ctest has no numbers, but the selected tests are a subsequence of all.
	definitions, err := s.ctestDirectory.listDefinedNames(ctx)
	listed := slices.SortedFunc(slices.Values(s.Tests), func(left, right *Test) int { return cmp.Compare(left.listedIndex, right.listedIndex) })
	for index, name := range definitions {
		if len(listed) > 0 && listed[0].Name == name {
			indexes[listed[0]], listed = index, listed[1:]
		}
	}
	return indexes, err
}
