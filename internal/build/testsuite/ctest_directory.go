package testsuite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// outputTimeout is how long a process that a hook has left may keep its output open.
const outputTimeout = time.Second

const (
	preTestVariable  = "CTEST_CUSTOM_PRE_TEST"
	postTestVariable = "CTEST_CUSTOM_POST_TEST"
	// nameNumberVariable tells the script of a delegated test which of the tests of its name runs.
	nameNumberVariable = "ALLSTOP_TEST_NUMBER"
	// ctestEnterScript runs its arguments in the build directory.
	ctestEnterScript  = `cd -P .allstop/build && exec "$@"`
	environmentScript = `execute_process(COMMAND env -0 OUTPUT_FILE "${ALLSTOP_RECORDS}/environment")
`
	// customRecordingScript follows CTestCustom.cmake.
	customRecordingScript = environmentScript + `get_cmake_property(names VARIABLES)
list(FILTER names INCLUDE REGEX ^CTEST_)
foreach(name IN LISTS names)
  file(APPEND "${ALLSTOP_RECORDS}/custom.cmake" "set(${name} [=========[\n${${name}}]=========])\n")
endforeach()
`
	// testRecordingScript precedes the project's scripts in a listing, and records each call of the command %[1]s.
	// The script %[2]s may append further arguments to values, the record of the call, or replace references, the arguments that ctest gets.
	testRecordingScript = `function(%[1]s)
  set(values "")
  set(references "")
  math(EXPR last_index "${ARGC} - 1")
  foreach(index RANGE ${last_index})
    string(APPEND values " [=========[\n${ARGV${index}}]=========]")
    string(APPEND references " \"\${ARGV${index}}\"")
  endforeach()
  %[2]s
  file(APPEND "${ALLSTOP_RECORDS}/tests.cmake" "%[1]s(${values})\n")
  cmake_language(EVAL CODE "_%[1]s(${references})")
endfunction()
`
	// unavailableTestScript keeps a test in the listing that a multi-config generator defines only for a configuration, which ctest would
	// omit. It is listed without a program, so ctest itself evaluates it.
	unavailableTestScript = `if(ARGV1 MATCHES "^NOT_AVAILABLE$")
    set(references "\"\${ARGV0}\" /dev/null/NOT_AVAILABLE")
  endif()`
	// discoveryDirectoryScript makes a recorded call of discover_tests run its command in the directory of the original call.
	// It appends that directory as an absolute path, since the last WORKING_DIRECTORY in DISCOVERY_PROPERTIES takes effect.
	discoveryDirectoryScript = `execute_process(COMMAND pwd -P OUTPUT_VARIABLE directory)
  string(REGEX REPLACE "\n$" "" directory "${directory}")
  set(keyword "")
  set(previous_argument "")
  set(working_directory "")
  foreach(index RANGE ${last_index})
    if(ARGV${index} MATCHES "^(COMMAND|CONFIGURATIONS|DISCOVERY_(ARGS|MATCH|PROPERTIES)|TEST_(NAME|ARGS|PROPERTIES))$")
      set(keyword "${ARGV${index}}")
    elseif(keyword MATCHES "^DISCOVERY_PROPERTIES$" AND previous_argument MATCHES "^WORKING_DIRECTORY$")
      set(working_directory "${ARGV${index}}")
    endif()
    set(previous_argument "${ARGV${index}}")
  endforeach()
  cmake_path(APPEND directory "${working_directory}")
  string(APPEND values " DISCOVERY_PROPERTIES WORKING_DIRECTORY [=========[\n${directory}]=========]")`
	// settingsRecordingScript follows the project's scripts in a listing.
	settingsRecordingScript = environmentScript + `file(WRITE "${ALLSTOP_RECORDS}/resource_file" "${CTEST_RESOURCE_SPEC_FILE}")
`
)

// ctestDirectory is a temporary directory from which ctest reads the scripts of a build directory. Those may have effects, so they are
// evaluated once, and what they define is recorded. Later runs of ctest read only the records.
type ctestDirectory struct {
	path, buildDirectory string
	// environment is that of ctest, with the changes of the scripts so far.
	environment []string
}

// quoteCMakeArgument returns text as a quoted argument of CMake's language.
func quoteCMakeArgument(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, `$`, `\$`, "\r", `\r`).Replace(text) + `"`
}

// createCTestDirectory also returns the directory with an error, so that the caller can remove it.
func createCTestDirectory(buildDirectory string) (*ctestDirectory, error) {
	// Tests may list TMPDIR, so it serves only an account without a cache directory.
	parent, err := os.UserCacheDir()
	if parent = filepath.Join(parent, "allstop"); err == nil {
		err = os.MkdirAll(parent, 0o700)
	}
	var path string
	if err == nil {
		path, err = os.MkdirTemp(parent, "ctest-")
	}
	if err != nil {
		path, err = os.MkdirTemp("", "allstop-ctest-")
	}
	if err != nil {
		return nil, err
	}
	// Tests rely on this directory of ctest, but a build directory may be read-only.
	_ = os.MkdirAll(filepath.Join(buildDirectory, "Testing/Temporary"), 0o777)
	d := &ctestDirectory{path, buildDirectory, os.Environ()}
	return d, cmp.Or(os.Mkdir(d.getRecordPath(""), 0o700), os.Symlink(buildDirectory, d.getRecordPath("build")),
		d.writeRecord("enter", ctestEnterScript), d.writeRecord("custom.cmake", ""), d.writeRecord("tests.cmake", ""))
}

func (d *ctestDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *ctestDirectory) getRecordPath(name string) string {
	return filepath.Join(d.path, ".allstop", name)
}

func (d *ctestDirectory) writeRecord(name, content string) error {
	return os.WriteFile(d.getRecordPath(name), []byte(content), 0o600)
}

func (d *ctestDirectory) formatPrologue() string {
	return fmt.Sprintf("set(ALLSTOP_RECORDS %s)\n", quoteCMakeArgument(d.getRecordPath("")))
}

// readEnvironment must follow environmentScript.
func (d *ctestDirectory) readEnvironment() error {
	entries, err := os.ReadFile(d.getRecordPath("environment"))
	if err = cmp.Or(err, os.Remove(d.getRecordPath("environment"))); err != nil || len(entries) == 0 {
		return fmt.Errorf("cannot read the variables that the scripts of %s set: %w", d.buildDirectory, cmp.Or(err, errors.New("`env -0` has failed")))
	}
	d.environment = strings.Split(strings.TrimSuffix(string(entries), "\x00"), "\x00")
	return nil
}

// runTool returns the stdout of argv.
func (d *ctestDirectory) runTool(ctx context.Context, directory string, argv ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	// A server that a script starts may keep the output open.
	command.Dir, command.Env, command.Stdout, command.Stderr, command.WaitDelay = directory, d.environment, &stdout, &stderr, outputTimeout
	if err := command.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return nil, fmt.Errorf("%s: %w\n%s", argv[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.Bytes(), nil
}

// findCustomFile returns the project's CTestCustom.cmake, or "".
func (d *ctestDirectory) findCustomFile() string {
	for _, name := range []string{"CTestCustom.cmake", "CTestCustom.ctest"} {
		if path := filepath.Join(d.buildDirectory, name); isPresent(path) {
			return path
		}
	}
	return ""
}

// evaluateCustomFile does so in the build directory, and then runs the commands that precede the tests.
func (d *ctestDirectory) evaluateCustomFile(ctx context.Context) error {
	path := d.findCustomFile()
	if path == "" {
		return nil
	}
	if err := d.writeRecord("evaluate.cmake", fmt.Sprintf("%sinclude(%s)\n%s", d.formatPrologue(), quoteCMakeArgument(path), customRecordingScript)); err != nil {
		return err
	}
	if _, err := d.runTool(ctx, d.buildDirectory, "cmake", "-P", d.getRecordPath("evaluate.cmake")); err != nil {
		return fmt.Errorf("cannot evaluate %s: %w", path, err)
	}
	if err := d.readEnvironment(); err != nil {
		return err
	}
	return d.runHook(ctx, preTestVariable)
}

// writeScripts makes ctest run the commands in hookVariable, if that is not empty, and read testScript as the list of tests.
func (d *ctestDirectory) writeScripts(hookVariable, testScript string) error {
	custom := d.formatPrologue() + "include(\"${ALLSTOP_RECORDS}/custom.cmake\")\n"
	for _, variable := range []string{preTestVariable, postTestVariable} {
		if variable == hookVariable {
			custom += fmt.Sprintf("list(FILTER %[1]s INCLUDE REGEX .)\nlist(TRANSFORM %[1]s PREPEND \"/bin/sh .allstop/enter \")\n", variable)
		} else {
			custom += fmt.Sprintf("unset(%s)\n", variable)
		}
	}
	return cmp.Or(os.WriteFile(d.getPath("CTestCustom.cmake"), []byte(custom), 0o600), os.WriteFile(d.getPath("CTestTestfile.cmake"), []byte(d.formatPrologue()+testScript), 0o600))
}

// listTests evaluates the project's scripts, and returns the output of ctest with arguments.
func (d *ctestDirectory) listTests(ctx context.Context, arguments ...string) ([]byte, error) {
	if err := d.evaluateCustomFile(ctx); err != nil {
		return nil, err
	}
	script := fmt.Sprintf(testRecordingScript, "add_test", unavailableTestScript) + fmt.Sprintf(testRecordingScript, "set_tests_properties", "") +
		"if(COMMAND discover_tests)\n" + fmt.Sprintf(testRecordingScript, "discover_tests", discoveryDirectoryScript) + "endif()\n"
	if err := d.writeScripts("", fmt.Sprintf("%ssubdirs(%s)\n%s", script, quoteCMakeArgument(d.buildDirectory), settingsRecordingScript)); err != nil {
		return nil, err
	}
	output, err := d.runTool(ctx, d.path, append([]string{"ctest"}, arguments...)...)
	if err != nil {
		return nil, fmt.Errorf("ctest cannot list the tests: %w", err)
	}
	return output, d.readEnvironment()
}

// ctestSettings is what the project's scripts have set besides tests.
type ctestSettings struct {
	// environment has the variables that differ from the user's, with nil for one that is unset.
	environment  map[string]*string
	resourceFile string
}

// readSettings must follow a listing.
func (d *ctestDirectory) readSettings() (*ctestSettings, error) {
	resourceFile, err := os.ReadFile(d.getRecordPath("resource_file"))
	if err != nil {
		return nil, err
	}
	settings := &ctestSettings{environment: map[string]*string{}, resourceFile: string(resourceFile)}
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		settings.environment[name] = nil
	}
	for _, entry := range d.environment {
		name, value, _ := strings.Cut(entry, "=")
		settings.environment[name] = &value
		if usersValue, isSet := os.LookupEnv(name); isSet && usersValue == value {
			delete(settings.environment, name)
		}
	}
	return settings, nil
}

// runHook runs the commands that CTestCustom.cmake has in hookVariable.
func (d *ctestDirectory) runHook(ctx context.Context, hookVariable string) error {
	if err := d.writeScripts(hookVariable, ""); err != nil {
		return err
	}
	if _, err := d.runTool(ctx, d.path, "ctest", "--no-tests=ignore"); err != nil {
		return fmt.Errorf("%s has failed: %w", hookVariable, err)
	}
	return nil
}

var (
	cmakePatternOperator = regexp.MustCompile(`[\\^$.|?*+()\[\]]`)
	ctestStatusPattern   = regexp.MustCompile(`(?m)^\s*\d+ - .* \(([^()]+)\)[^()\n]*$`)
)

// delegateTest makes ctest itself run and evaluate test, on the client. reason says why. resourceFile may be empty.
// nameNumber is the position of test among those of its name. The returned script must follow the records.
func (d *ctestDirectory) delegateTest(test *Test, settings *ctestSettings, reason, resourceFile string, nameNumber int) (script string) {
	// The property applies to all tests of the name.
	script = fmt.Sprintf("if(\"$ENV{%s}\" STREQUAL \"%d\")\nset_tests_properties(%s PROPERTIES WORKING_DIRECTORY %s)\nendif()\n",
		nameNumberVariable, nameNumber, quoteCMakeArgument(test.Name), quoteCMakeArgument(test.Directory))
	pattern := "^" + cmakePatternOperator.ReplaceAllString(test.Name, `\$0`) + "$"
	test.Argv = []string{"ctest", "--verbose", "--no-tests=error", "-j1", "-R", pattern, "-I", fmt.Sprintf("%d,%[1]d", nameNumber), "--fixture-exclude-any", ".*"}
	if test.defaultTimeout > 0 {
		test.Argv = append(test.Argv, "--timeout", fmt.Sprint(test.defaultTimeout.Seconds()))
	}
	if resourceFile != "" {
		test.Argv = append(test.Argv, "--resource-spec-file", resourceFile)
	}
	test.Directory, test.Env, test.UnsetNames, test.Timeout, test.requiredFiles = d.path, nil, nil, 0, nil
	test.setEnvironment(settings.environment)
	test.Env = append(test.Env, fmt.Sprintf("%s=%d", nameNumberVariable, nameNumber))
	test.LocalReason, test.evaluateRun = "only ctest can run it: "+reason, evaluateCTestRun
	return script
}

// evaluateCTestRun reads the summary of ctest, which follows the output of the test.
func evaluateCTestRun(run *Run) Outcome {
	status := run.describeExit()
	if start := bytes.LastIndex(run.Output, []byte("\nThe following tests ")); start >= 0 {
		if match := ctestStatusPattern.FindSubmatch(run.Output[start:]); match != nil {
			status = string(match[1])
		}
	}
	switch {
	case run.ExitCode != 0:
		return newFailure("ctest reports: %s", status)
	case strings.HasPrefix(status, "Skipped"):
		return Outcome{StatusSkipped, "ctest has skipped it"}
	}
	return Outcome{Status: StatusPassed}
}
