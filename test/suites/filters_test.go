package suites_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// listSelectedNames returns the sorted names of the tests that allstop test runs with arguments.
func listSelectedNames(t *testing.T, directory string, arguments ...string) []string {
	result := harness.RunAllstop(t, append([]string{"test", "--json", "-C", directory}, arguments...)...)
	if result.ExitCode == 2 {
		require.Regexp(t, "no tests? ", result.Stderr)
		return nil
	}
	return slices.Sorted(maps.Keys(harness.DecodeJSON[summary](t, result.Stdout).getStatuses()))
}

func listCTestNames(t *testing.T, directory string, arguments ...string) []string {
	return slices.Sorted(maps.Keys(readReference(t, directory, `Test +#\d+: (\S+) (\.)`, nil, append([]string{"ctest"}, arguments...)...)))
}

const labelledTests = `
set_directory_properties(PROPERTIES LABELS everything)
script(unit_a true)
set_tests_properties(unit_a PROPERTIES LABELS "unit;fast")
script(unit_b false LABELS unit)
script(setup true FIXTURES_SETUP database)
script(query false FIXTURES_REQUIRED database LABELS slow)
script(plain true)
script(cleanup true FIXTURES_CLEANUP database)`

func TestFiltersSelectWhatCTestSelects(t *testing.T) {
	t.Parallel()
	directory := configureCMake(t, labelledTests)
	selections := map[string]bool{}
	for _, filters := range []string{
		"-E unit", "-E setup", "-R query -E setup", "-R u -E _b$", "-E .", "-L unit", "-L unit -L fast", "-L ^s", "-L absent", "-L everything",
		"-L unit -E _a", "-L unit|slow -R q", "-LE unit", "-LE unit -LE fast", "-L unit -LE fast",
	} {
		expected := listCTestNames(t, directory, strings.Fields(filters)...)
		require.Equal(t, expected, listSelectedNames(t, directory, strings.Fields(strings.ReplaceAll(filters, "-LE", "--label-exclude"))...), filters)
		selections[strings.Join(expected, " ")] = true
	}
	require.Greater(t, len(selections), 6)
	require.Contains(t, harness.RunAllstop(t, "test", "-C", directory, "--suite", "unit").Stderr, "select their labels with -L")
}

func TestEitherToolRerunsTheFailuresOfTheOther(t *testing.T) {
	t.Parallel()
	for _, steps := range [][]string{{}, {""}, {"-R query"}, {"-L unit"}, {"-R query", "-R plain"}, {"-R query", "-R unit"}} {
		for _, filters := range []string{"--rerun-failed", "--rerun-failed -R plain"} {
			reference, ownFailures, foreignFailures := configureCMake(t, labelledTests), configureCMake(t, labelledTests), configureCMake(t, labelledTests)
			for _, step := range steps {
				listCTestNames(t, reference, strings.Fields(step)...)
				listCTestNames(t, foreignFailures, strings.Fields(step)...)
				listSelectedNames(t, ownFailures, strings.Fields(step)...)
			}
			arguments := strings.Fields(filters)
			expected := listCTestNames(t, reference, arguments...)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, listSelectedNames(t, foreignFailures, arguments...), "%q, %s", steps, filters)
			require.Equal(t, expected, listCTestNames(t, ownFailures, arguments...), "%q, %s", steps, filters)
		}
	}
}

func TestSuitesSelectWhatMesonSelects(t *testing.T) {
	t.Parallel()
	directory := configureProject(t, "meson.build", `project('p')
sh = find_program('sh')
add_test_setup('default', is_default: true, exclude_suites: ['flaky'])
test('plain', sh, args: ['-c', 'true'])
test('unit_a', sh, args: ['-c', 'true'], suite: ['unit', 'fast'])
test('unit_b', sh, args: ['-c', 'false'], suite: 'unit')
test('unstable', sh, args: ['-c', 'true'], suite: ['flaky', 'fast'])
`, "meson", "setup", "build")
	for _, filters := range []string{
		"--suite unit", "--suite fast", "--suite flaky", "--suite p", "--suite p:unit", "--suite :fast", "--suite other:unit", "--suite unit --suite flaky",
		"--no-suite unit", "--suite fast --no-suite unit",
	} {
		arguments := strings.Fields(filters)
		expected := readReference(t, directory, `(?m)^ *\d+/\d+ (?:\S+ (?:/|-) )?(?:p:)?(\w+) +([A-Z]+) `, nil, append([]string{"meson", "test"}, arguments...)...)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), listSelectedNames(t, directory, arguments...), filters)
	}
	require.Equal(t, []string{"plain", "unit_b"}, listSelectedNames(t, directory, "-E", "_a"))
	require.Equal(t, []string{"unit_b"}, listSelectedNames(t, directory, "--rerun-failed"))
	require.Contains(t, harness.RunAllstop(t, "test", "-C", directory, "-L", "unit").Stderr, "select their suites with --suite")
}

func TestJobCountBoundsAndOrdersTestsAsUnderCTest(t *testing.T) {
	t.Parallel()
	const ordered = `
script(first "echo first >>order" DEPENDS third)
script(second "echo second >>order")
script(third "echo third >>order")`
	reference, directory := configureCMake(t, ordered), configureCMake(t, ordered)
	listCTestNames(t, reference, "-j1")
	harness.BorrowCluster(t).RunAllstop("test", "-C", directory, "-j1").RequireSuccess(t)
	require.Equal(t, harness.ReadFile(t, reference+"/order"), harness.ReadFile(t, directory+"/order"))

	// Each test waits until 40 have started, and fails if it sees more than 40 that have not ended.
	directory = configureCMake(t, `foreach(index RANGE 1 50)
 script(t${index} "touch started/${index} running/${index} && test $(ls running | wc -l) -le 40 && until test $(ls started | wc -l) -ge 40\n do sleep 0.1\n done && rm running/${index}" TIMEOUT 60)
endforeach()`)
	for _, name := range []string{"started", "running"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	harness.RunAllstop(t, "test", "-C", directory, "-j", "40").RequireSuccess(t)
}
