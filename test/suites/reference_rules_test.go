//go:build linux

package suites_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func compileProgram(t *testing.T, path string) {
	harness.RunCommand(t, exec.Command("cc", "-g", "-o", path, path+".c")).RequireSuccess(t)
}

func TestPatternsAndPropertiesFollowCTest(t *testing.T) {
	const definitions = `file(WRITE ${CMAKE_BINARY_DIR}/inner/input "")
add_test(NAME relative_directory COMMAND test -f input WORKING_DIRECTORY inner)
add_test(NAME no_interpreter COMMAND ${CMAKE_SOURCE_DIR}/data/plain)
add_test(NAME built_later COMMAND ${CMAKE_SOURCE_DIR}/data/program)
set_tests_properties(built_later PROPERTIES FIXTURES_REQUIRED program)`
	newComparison(t).requireResultsOfCTest(definitions, "echo true >plain; chmod +x plain",
		scriptTest{name: "builds", script: "cp /bin/true program", properties: "FIXTURES_SETUP program"},
		scriptTest{name: "unterminated", script: "printf FAILED", properties: `FAIL_REGULAR_EXPRESSION "FAILED\n"`},
		scriptTest{name: "crlf", script: `printf 'OK\r\n'`, properties: `PASS_REGULAR_EXPRESSION "OK\n"`},
		scriptTest{name: "nul", script: `printf 'a\0b'`, properties: `FAIL_REGULAR_EXPRESSION "a\nb"`},
		scriptTest{name: "bytes", script: "echo aéb", properties: `PASS_REGULAR_EXPRESSION "a.b"`},
		scriptTest{name: "tag", script: "echo '<CTestDetails>good</CTestDetails>'", properties: "PASS_REGULAR_EXPRESSION good"},
		scriptTest{name: "after_match", script: "echo ready; sleep 5", properties: `TIMEOUT_AFTER_MATCH "1;ready"`},
		scriptTest{name: "invalid_operation", script: "true", properties: "ENVIRONMENT_MODIFICATION A=append:1"},
		scriptTest{name: "delegated_skip", script: "exit 3", properties: `TIMEOUT_AFTER_MATCH "60;ready" SKIP_RETURN_CODE 3`})
}

func TestScriptsOfTheProjectRunAsUnderCTest(t *testing.T) {
	const definitions = `file(WRITE ${CMAKE_BINARY_DIR}/CTestCustom.cmake "set(ENV{MODE} strict)
set(CTEST_CUSTOM_PRE_TEST \"sh -c 'echo before >>../data/log'\")
set(CTEST_CUSTOM_POST_TEST \"sh -c 'echo after >>../data/log'\")")
file(WRITE ${CMAKE_BINARY_DIR}/discover.cmake "execute_process(COMMAND echo Discovering)\nset(ENV{FOUND} 1)")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES discover.cmake)
file(WRITE ${CMAKE_BINARY_DIR}/resources.json [[{"version": {"major": 1, "minor": 0}, "local": [{"devices": [{"id": "7", "slots": 1}]}]}]])
set(CTEST_RESOURCE_SPEC_FILE ${CMAKE_BINARY_DIR}/resources.json)`
	const useDevice = "mkdir busy && echo $CTEST_RESOURCE_GROUP_0_DEVICES >>devices && sleep 0.5 && rmdir busy"
	newComparison(t).requireResultsOfCTest(definitions, "",
		scriptTest{name: "variables", script: "echo $MODE $FOUND >>log"},
		scriptTest{name: "invalid_pattern", script: "true", properties: `FAIL_REGULAR_EXPRESSION "*** smashed"`},
		scriptTest{name: "first", script: useDevice, properties: "RESOURCE_GROUPS devices:1"},
		scriptTest{name: "second", script: useDevice, properties: "RESOURCE_GROUPS devices:1"})
}

func TestParallelLevelOfOneKeepsTheOrderOfCTest(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "CTEST_PARALLEL_LEVEL=1")
	directory := c.createCMakeProject("", "", scriptTest{name: "a", script: "sleep 0.5; echo a >>log", properties: "DEPENDS c"},
		scriptTest{name: "b", script: "echo b >>log"}, scriptTest{name: "c", script: "echo c >>log"})
	c.runCTest(directory)
	c.runOnPool(directory)
	require.Equal(t, "c\na\nb\nc\na\nb\n", harness.ReadFile(t, directory+"/data/log"))
}

// runMesonTest returns the status of each test under `meson test`.
func (c *comparison) runMesonTest(directory string) map[string]string {
	harness.RunCommand(c.t, c.newCommand(directory, "meson", "test", "-C", "build", "--num-processes", "4"))
	statuses := map[string]string{}
	for line := range strings.Lines(harness.ReadFile(c.t, directory+"/build/meson-logs/testlog.json")) {
		test := harness.DecodeJSON[struct{ Name, Result string }](c.t, line)
		name := test.Name[strings.LastIndexAny(test.Name, " :")+1:]
		if statuses[name] = map[string]string{"OK": "passed", "EXPECTEDFAIL": "passed", "SKIP": "skipped"}[test.Result]; statuses[name] == "" {
			statuses[name] = "failed"
		}
	}
	return statuses
}

// requireResultsOfMeson compares the statuses and the directory `data`, with a pool and without one.
func (c *comparison) requireResultsOfMeson(files map[string]string, setupArguments string) {
	harness.SkipWithoutPrograms(c.t, "meson")
	script := "mkdir data; meson setup build " + setupArguments
	reference := c.createProject(files, script)
	expected := c.runMesonTest(reference)
	project := c.createProject(files, script)
	statuses, log := c.runOnPool(project)
	require.Equal(c.t, expected, statuses, log)
	require.Equal(c.t, describeTree(c.t, reference+"/data"), describeTree(c.t, project+"/data"), log)
	local := harness.RunCommand(c.t, c.newCommand(project, harness.GetBinary(), "test", "-C", "build", "--json"))
	require.Equal(c.t, expected, harness.DecodeJSON[summary](c.t, local.Stdout).getStatuses(), local.Stderr)
}

func TestProtocolsAndVariablesFollowMeson(t *testing.T) {
	project := `project('p')
sh = find_program('sh')
test('generate', sh, args: ['-c', 'sleep 0.5; echo 1 >generated'])
test('serial', sh, args: ['-c', 'mv generated compared'], is_parallel: false)
test('after_serial', sh, args: ['-c', 'rm compared'])
test('variables', sh, args: ['-c', 'env | grep -e SAN_OPT -e MESON_TEST | sort >../data/variables'])
test('gtest', sh, args: ['-c', 'echo $0 >../data/argument'], protocol: 'gtest')
test('rust', sh, args: ['-c', 'echo "test parser ... FAILED"'], protocol: 'rust')
`
	for name, script := range map[string]string{
		"stderr_hides_failure": "echo ok 1; printf note >&2; echo not ok 2", "stderr_has_failure": "echo 1..1; echo not ok 1 >&2; echo ok 1",
		"duplicate": "echo 1..2; echo ok 1; echo ok 1", "second_plan": "echo 1..3; echo ok 1; echo 1..1", "inner_plan": "echo ok 1; echo 1..2; echo ok 2",
		"directive_prefix": `echo 1..1; echo "not ok 1 # todos"`,
	} {
		project += fmt.Sprintf("test('%s', sh, args: ['-c', '%s'], protocol: 'tap')\n", name, script)
	}
	newComparison(t).requireResultsOfMeson(map[string]string{"meson.build": project}, "")
}

func TestCrossCompiledTestRunsBelowItsWrapper(t *testing.T) {
	newComparison(t).requireResultsOfMeson(map[string]string{
		"meson.build": "project('p', 'c')\ntest('program', executable('program', 'program.c'))\n", "program.c": "int main(void) { return 0; }\n",
		"emulator.sh": "#!/bin/sh\ncase $1 in */program) exit 1; esac; exec \"$@\"\n",
		"cross.ini": "[binaries]\nc = 'cc'\nexe_wrapper = 'emulator.sh'\n[properties]\nneeds_exe_wrapper = true\n" +
			"[host_machine]\nsystem = 'linux'\ncpu_family = 'x86_64'\ncpu = 'x86_64'\nendian = 'little'\n",
	}, `--cross-file "$(sed -i "s|'emulator.sh'|'''$PWD/emulator.sh'''|" cross.ini; echo cross.ini)"`)
}

func TestMesonBuildsWithTheVariablesOfTheTests(t *testing.T) {
	t.Parallel()
	directory := configureProject(t, "meson.build", `project('p')
sh = find_program('sh')
data = custom_target('data', output: 'data.txt', command: [sh, '-c', 'printenv MODE >@OUTPUT@ || true'])
test('reads', sh, args: ['-c', '! grep strict data.txt'], depends: data)
`, "meson", "setup", "build")
	result := harness.RunAllstop(t, "test", "-C", directory, "--env", "MODE=strict")
	require.Equal(t, 1, result.ExitCode, result.Stdout+result.Stderr)
	require.Equal(t, "strict\n", harness.ReadFile(t, directory+"/data.txt"))
}

func TestWaitReturnsOnceTheReportIsWritten(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	directory := configureCMake(t, "foreach(index RANGE 9)\nscript(verbose${index} \"seq 300000\")\nendforeach()")
	for reportPath, expectedCode := range map[string]int{filepath.Join(directory, "results.xml"): 0, "/dev/full": 1} {
		started := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--detach", "--junit", reportPath).RequireSuccess(t)
		result := runOnPool(t, cluster, directory, "", "wait", harness.DecodeJSON[struct{ Build string }](t, started).Build)
		require.Equal(t, expectedCode, result.ExitCode, result.Stderr)
		if expectedCode == 0 {
			report, err := os.ReadFile(reportPath)
			require.NoError(t, err)
			require.True(t, strings.HasSuffix(string(report), "</testsuite>\n"))
		}
	}
}

func TestScriptsOfTheProjectAreEvaluatedBeforeTheTestsInTheBuildDirectory(t *testing.T) {
	const definitions = `file(WRITE ${CMAKE_BINARY_DIR}/CTestCustom.cmake "file(REMOVE \"${CMAKE_SOURCE_DIR}/data/result\")\nexecute_process(COMMAND touch by_custom)")
file(WRITE ${CMAKE_BINARY_DIR}/.discover.cmake "file(REMOVE \"${CMAKE_BINARY_DIR}/state\")\nexecute_process(COMMAND touch by_include)")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES .discover.cmake)`
	newComparison(t).requireResultsOfCTest(definitions, "",
		scriptTest{name: "writes", script: "cat ../build/by_custom ../build/by_include >result && echo | tee ../build/state ../build/Testing/Temporary/log"},
		scriptTest{name: "delegated", script: "test -e ../build/state", properties: `DEPENDS writes TIMEOUT_AFTER_MATCH "60;a"`})
}
