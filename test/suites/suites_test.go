// Package suites_test compares allstop test with ctest and meson test.
package suites_test

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

type summary struct {
	State  string
	Result struct {
		Flaky []string
		Tests []struct {
			Name, Status, Node string
			RunCount           int `json:"run_count"`
		}
	}
}

func (s summary) getStatuses() map[string]string {
	statuses := map[string]string{}
	for _, test := range s.Result.Tests {
		statuses[test.Name] = test.Status
	}
	return statuses
}

// configureProject writes one file, runs argv beside it, and returns the build directory.
func configureProject(t *testing.T, name, content string, argv ...string) string {
	if _, err := exec.LookPath(argv[0]); err != nil {
		t.Skip(err)
	}
	directory := filepath.Join(harness.CreateSearchableDirectory(t), "projet d'été")
	require.NoError(t, os.Mkdir(directory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = directory
	harness.RunCommand(t, command).RequireSuccess(t)
	return filepath.Join(directory, "build")
}

func configureCMake(t *testing.T, tests string) string {
	const header = "cmake_minimum_required(VERSION 3.22)\nproject(p NONE)\nenable_testing()\n" +
		"function(script name text)\n add_test(NAME ${name} COMMAND sh -c \"${text}\")\n if(ARGN)\n  set_tests_properties(${name} PROPERTIES ${ARGN})\n endif()\nendfunction()\n"
	return configureProject(t, "CMakeLists.txt", header+tests, "cmake", "-S", ".", "-B", "build", "-G", "Ninja")
}

// forEachMode calls test with a function that runs allstop test --json, once without a pool and once with one.
func forEachMode(t *testing.T, test func(t *testing.T, runTests func(arguments ...string) harness.Result)) {
	t.Parallel()
	for _, mode := range []string{"local", "pool"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			prefix := []string{"test", "--json"}
			if mode == "pool" {
				prefix = append(prefix, "--config", harness.BorrowCluster(t).ConfigPath)
			}
			test(t, func(arguments ...string) harness.Result {
				return harness.RunAllstop(t, append(prefix, arguments...)...)
			})
		})
	}
}

// readReference runs the tool of argv, and returns the status of each test that pattern finds, as a name and a word of the tool.
func readReference(t *testing.T, directory, pattern string, statuses map[string]string, argv ...string) map[string]string {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = directory
	expected := map[string]string{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(harness.RunCommand(t, command).Stdout, -1) {
		if expected[match[1]] = statuses[strings.TrimSpace(match[2])]; expected[match[1]] == "" {
			expected[match[1]] = "failed"
		}
	}
	return expected
}

func TestOutcomesEqualThoseOfCTest(t *testing.T) {
	forEachMode(t, func(t *testing.T, runTests func(...string) harness.Result) {
		directory := configureCMake(t, `
script(passes true)
script(fails "exit 3")
script(crashes "kill -SEGV $$")
script(hangs "sleep 100" TIMEOUT 0.5)
script(child_keeps_output "sleep 100 & true" TIMEOUT 2)
script(child_writes_late "(sleep 1.5 && echo late) & true" PASS_REGULAR_EXPRESSION late)
script(expected_failure false WILL_FAIL ON)
script(unexpected_pass true WILL_FAIL ON)
script(crash_is_no_expected_failure "kill -SEGV $$" WILL_FAIL ON)
script(high_code_is_no_crash "exit 139" WILL_FAIL ON)
script(skip_code "exit 42" SKIP_RETURN_CODE 42)
script(skip_pattern "echo no GPU" SKIP_REGULAR_EXPRESSION "no G.U")
script(pass_pattern "echo 'a{2}' && echo b && false" PASS_REGULAR_EXPRESSION "a{2}.b")
script(missing_pattern "echo bad" PASS_REGULAR_EXPRESSION good)
script(fail_pattern "echo leak >&2" FAIL_REGULAR_EXPRESSION "l[aeiou]+k")
script(disabled false DISABLED ON)
script(required_file true REQUIRED_FILES absent)
script(directory "test -f CMakeLists.txt" WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
script(environment "test $A-$B-$HOME = x:1-2-")
set_tests_properties(environment PROPERTIES ENVIRONMENT "A=1;B=2" ENVIRONMENT_MODIFICATION "A=path_list_prepend:x;B=set:3;B=reset:;HOME=unset:")
add_test(NAME no_program COMMAND no-such-program)
script(cleanup "rm database" FIXTURES_CLEANUP database)
script(query "grep -q row database" FIXTURES_REQUIRED database)
script(setup "sleep 0.1 && echo row >database" FIXTURES_SETUP database)
script(broken_setup false FIXTURES_SETUP server)
script(needs_broken_setup true FIXTURES_REQUIRED server)
script(reader "rm message" DEPENDS writer)
script(writer "sleep 0.1 && touch message")
foreach(index 1 2 3)
 script(locked${index} "test ! -e busy${index} && touch busy${index} && sleep 0.1 && rm busy${index}" RESOURCE_LOCK device)
endforeach()
script(serial true RUN_SERIAL ON)`)
		expected := readReference(t, directory, `Test +#\d+: (\S+) \.+[ *]*(\D+?) +[\d.]+ sec`,
			map[string]string{"Passed": "passed", "Skipped": "skipped", "Not Run (Disabled)": "skipped"}, "ctest")
		require.Len(t, expected, 31)
		result := runTests("-C", directory)
		require.Equal(t, 1, result.ExitCode, result.Stderr)
		require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)

		selected := harness.DecodeJSON[summary](t, runTests("-C", directory, "-R", "^query$").RequireSuccess(t))
		require.Equal(t, map[string]string{"setup": "passed", "query": "passed", "cleanup": "passed"}, selected.getStatuses())
	})
}

func TestOutcomesEqualThoseOfMeson(t *testing.T) {
	forEachMode(t, func(t *testing.T, runTests func(...string) harness.Result) {
		directory := configureProject(t, "meson.build", `project('p')
sh = find_program('sh')
add_test_setup('default', is_default: true, env: ['FROM_SETUP=1'], exclude_suites: ['flaky'])
path = environment()
path.prepend('PATH', '/opt/tools')
data = custom_target('data', output: 'data.txt', command: [sh, '-c', 'echo 1 >@OUTPUT@'], build_by_default: false)
test('built_first', sh, args: ['-c', 'test -f data.txt'], depends: data)
test('fails', sh, args: ['-c', 'exit 1'])
test('skip_code', sh, args: ['-c', 'exit 77'])
test('expected_failure', sh, args: ['-c', 'kill -SEGV $$'], should_fail: true)
test('unexpected_pass', sh, args: ['-c', 'true'], should_fail: true)
test('hard_error', sh, args: ['-c', 'exit 99'], should_fail: true)
test('hangs', sh, args: ['-c', 'sleep 100'], timeout: 1)
test('environment', sh, args: ['-c', 'test $FROM_SETUP = 1 && test -n $MALLOC_PERTURB_ && echo $PATH | grep -q ^/opt/tools:.*/bin'], env: path)
test('directory', sh, args: ['-c', 'test -f meson.build'], workdir: meson.project_source_root(), is_parallel: false)
test('excluded', sh, args: ['-c', 'false'], suite: 'flaky')
foreach name, lines : {
  'tap_passes': '1..3,ok 1,not ok 2 # TODO later,ok 3 # SKIP', 'tap_fails': '1..2,ok 1,not ok 2', 'tap_skips': '1..1,ok 1 # skip no GPU',
  'tap_is_short': '1..2,ok 1', 'tap_bails_out': '1..1,ok 1,Bail out!',
}
  test(name, sh, args: ['-c', 'echo "$0" | tr , "\n"', lines], protocol: 'tap')
endforeach
`, "meson", "setup", "build")
		result := runTests("-C", directory)
		require.Equal(t, 1, result.ExitCode, result.Stderr)
		expected := readReference(t, directory, `(?m)^ *\d+/\d+ (?:p / |p:)?(\w+) +([A-Z]+) `, map[string]string{"OK": "passed", "EXPECTEDFAIL": "passed", "SKIP": "skipped"}, "meson", "test")
		require.Len(t, expected, 14)
		require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
	})
}

func TestMesonListingFollowsTheProjectAndTheEnvironment(t *testing.T) {
	t.Parallel()
	const project = `project('p')
variables = environment({'COLOR': 'blue'})
variables.prepend('SHAPES', 'square')
test('first', find_program('sh'), args: ['-c', 'echo "<$COLOR $SHAPES>"; false'], env: variables)
`
	directory, cluster := configureProject(t, "meson.build", project, "meson", "setup", "build"), harness.BorrowCluster(t)
	runTests := func(variables ...string) string {
		command := cluster.NewCommand("test", "-C", directory)
		command.Env = append(command.Environ(), variables...)
		return harness.RunCommand(t, command).Stdout
	}
	// A node must also get a variable whose value the client already has.
	require.Contains(t, runTests("COLOR=blue"), "<blue square>")
	listingPath := filepath.Join(directory, ".allstop/meson-tests.json")
	stored, err := os.Stat(listingPath)
	require.NoError(t, err)
	require.Contains(t, runTests("COLOR=blue", "UNRELATED=1"), "<blue square>")
	reused, err := os.Stat(listingPath)
	require.NoError(t, err)
	require.True(t, os.SameFile(stored, reused), "an unrelated variable has replaced the listing")

	require.Contains(t, runTests("SHAPES=circle"), "<blue square:circle>")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "../meson.build"), []byte(strings.Replace(project, "blue", "red", 1)), 0o644))
	harness.RunCommand(t, exec.Command("meson", "setup", "--reconfigure", directory, filepath.Dir(directory))).RequireSuccess(t)
	require.Contains(t, runTests("SHAPES=circle"), "<red square:circle>")
}

func TestRetriesNameFlakyTestsAndReachJUnit(t *testing.T) {
	forEachMode(t, func(t *testing.T, runTests func(...string) harness.Result) {
		directory := configureCMake(t, `
script(flaky "test -e marker || ! touch marker")
script(broken "echo '<b>E[2J' | tr -d '\n' | tr E '`+"\x1b"+`' && false")
script(slow "sleep 100")`)
		junitPath := filepath.Join(directory, "results.xml")
		result := runTests("-C", directory, "--retries", "1", "--timeout", "2s", "--junit", junitPath)
		require.Equal(t, []string{"flaky"}, harness.DecodeJSON[summary](t, result.Stdout).Result.Flaky, result.Stderr)
		require.Contains(t, result.Stderr, "slow: timed out after 2s")
		require.NotContains(t, result.Stderr, "\x1b")

		var document struct {
			Failures int `xml:"failures,attr"`
			Cases    []struct {
				Name   string     `xml:"name,attr"`
				Flaky  []struct{} `xml:"flakyFailure"`
				Output string     `xml:"system-out"`
			} `xml:"testcase"`
		}
		content, err := os.ReadFile(junitPath)
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(content, &document))
		require.Equal(t, 2, document.Failures)
		require.Len(t, document.Cases[0].Flaky, harness.DecodeJSON[summary](t, result.Stdout).Result.Tests[0].RunCount-1)
		require.Equal(t, "<b>\uFFFD[2J", document.Cases[1].Output)
	})
}

func TestDirectoryWithoutTestsIsRefused(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"has neither CTestTestfile.cmake nor meson-info": {"-C", t.TempDir()},
		`matches "other"`: {"-C", configureCMake(t, "script(only true)"), "-R", "other"},
	} {
		result := harness.RunAllstop(t, append([]string{"test"}, arguments...)...)
		require.Equal(t, 2, result.ExitCode)
		require.Contains(t, result.Stderr, expected)
	}
}
