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
	"slices"
	"strings"
)

const (
	preTestVariable  = "CTEST_CUSTOM_PRE_TEST"
	postTestVariable = "CTEST_CUSTOM_POST_TEST"
	// ctestEnterScript runs its arguments in the build directory.
	ctestEnterScript = `cd -P .build && exec "$@"`
	// ctestRecordingScript follows the project's scripts in a listing, and records what they have set.
	ctestRecordingScript = `execute_process(COMMAND env -0 OUTPUT_FILE "${ALLSTOP_DIRECTORY}/.environment")
file(WRITE "${ALLSTOP_DIRECTORY}/.resource_file" "${CTEST_RESOURCE_SPEC_FILE}")
`
)

// ctestOwnNames are the entries of a build directory that ctest itself reads or writes.
var ctestOwnNames = []string{"CTestTestfile.cmake", "CTestCustom.cmake", "CTestCustom.ctest", "CTestConfiguration.ini", "DartConfiguration.tcl", "Testing"}

// ctestDirectory is a temporary directory from which ctest reads the scripts of a build directory. Its own scripts record what those
// set besides tests, and select which of the project's commands before and after the tests run. Links make relative paths resolve.
type ctestDirectory struct {
	path, buildDirectory string
}

// quoteCMakeArgument returns text as a quoted argument of CMake's language.
func quoteCMakeArgument(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, `$`, `\$`, "\r", `\r`).Replace(text) + `"`
}

// createCTestDirectory also returns the directory with an error, so that the caller can remove it.
func createCTestDirectory(buildDirectory string) (*ctestDirectory, error) {
	path, err := os.MkdirTemp("", "allstop-ctest-")
	if err != nil {
		return nil, err
	}
	d := &ctestDirectory{path, buildDirectory}
	entries, err := os.ReadDir(buildDirectory)
	err = cmp.Or(err, os.Symlink(buildDirectory, d.getPath(".build")), os.WriteFile(d.getPath(".enter"), []byte(ctestEnterScript), 0o600))
	for _, entry := range entries {
		if name := entry.Name(); !slices.Contains(ctestOwnNames, name) && !strings.HasPrefix(name, ".") {
			err = cmp.Or(err, os.Symlink(filepath.Join(buildDirectory, name), d.getPath(name)))
		}
	}
	return d, err
}

func (d *ctestDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// findCustomFile returns the project's CTestCustom.cmake, or "".
func (d *ctestDirectory) findCustomFile() string {
	for _, name := range []string{"CTestCustom.cmake", "CTestCustom.ctest"} {
		if path := filepath.Join(d.buildDirectory, name); isPresent(path) {
			return path
		}
	}
	return ""
}

// writeScripts makes ctest run the commands in hookVariable, if that is not empty, and read testScript as the list of tests.
func (d *ctestDirectory) writeScripts(hookVariable, testScript string) error {
	prologue, custom := fmt.Sprintf("set(ALLSTOP_DIRECTORY %s)\n", quoteCMakeArgument(d.path)), ""
	for _, name := range []string{"CMAKE_BINARY_DIR", "CMAKE_SOURCE_DIR", "CMAKE_CURRENT_BINARY_DIR", "CMAKE_CURRENT_SOURCE_DIR"} {
		prologue += fmt.Sprintf("set(%s %s)\n", name, quoteCMakeArgument(d.buildDirectory))
	}
	if path := d.findCustomFile(); path != "" {
		custom = fmt.Sprintf("include(%s NO_POLICY_SCOPE)\n", quoteCMakeArgument(path))
	}
	for _, variable := range []string{preTestVariable, postTestVariable} {
		if variable == hookVariable {
			custom += fmt.Sprintf("list(FILTER %[1]s INCLUDE REGEX .)\nlist(TRANSFORM %[1]s PREPEND \"/bin/sh .enter \")\n", variable)
		} else {
			custom += fmt.Sprintf("unset(%s)\n", variable)
		}
	}
	return cmp.Or(os.WriteFile(d.getPath("CTestCustom.cmake"), []byte(prologue+custom), 0o600), os.WriteFile(d.getPath("CTestTestfile.cmake"), []byte(prologue+testScript), 0o600))
}

// includeTests makes ctest read the project's tests, and then finalScript.
func (d *ctestDirectory) includeTests(finalScript string) error {
	return d.writeScripts("", fmt.Sprintf("subdirs(%s)\n%s", quoteCMakeArgument(d.buildDirectory), finalScript))
}

// ctestSettings is what the project's scripts have set besides tests.
type ctestSettings struct {
	// environment has the variables that differ from the user's, with nil for one that is unset.
	environment  map[string]*string
	resourceFile string
}

// readSettings must follow a listing.
func (d *ctestDirectory) readSettings() (*ctestSettings, error) {
	entries, err := os.ReadFile(d.getPath(".environment"))
	resourceFile, resourceErr := os.ReadFile(d.getPath(".resource_file"))
	if err := cmp.Or(err, resourceErr, os.Remove(d.getPath(".environment"))); err != nil {
		return nil, fmt.Errorf("ctest cannot read the settings of %s: %w", d.buildDirectory, err)
	} else if len(entries) == 0 {
		return nil, fmt.Errorf("ctest cannot read the settings of %s: `env -0` has failed", d.buildDirectory)
	}
	settings := &ctestSettings{environment: map[string]*string{}, resourceFile: string(resourceFile)}
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		settings.environment[name] = nil
	}
	for entry := range strings.SplitSeq(strings.TrimSuffix(string(entries), "\x00"), "\x00") {
		name, value, _ := strings.Cut(entry, "=")
		settings.environment[name] = &value
		// os/exec sets PWD for ctest.
		if usersValue, isSet := os.LookupEnv(name); isSet && usersValue == value || name == "PWD" {
			delete(settings.environment, name)
		}
	}
	return settings, nil
}

// runHook runs the commands that CTestCustom.cmake has in hookVariable.
func (d *ctestDirectory) runHook(ctx context.Context, hookVariable string) error {
	if d.findCustomFile() == "" {
		return nil
	}
	if err := d.writeScripts(hookVariable, ""); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "ctest", "--no-tests=ignore")
	// A server that a command starts may keep the output open.
	command.Dir, command.WaitDelay = d.path, outputTimeout
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("%s has failed: %w: %s", hookVariable, err, bytes.TrimSpace(output))
	}
	return nil
}

var (
	cmakePatternOperator = regexp.MustCompile(`[\\^$.|?*+()\[\]]`)
	ctestStatusPattern   = regexp.MustCompile(`(?m)^\s*\d+ - .* \(([^()]+)\)[^()\n]*$`)
)

// delegateTest makes ctest itself run and evaluate test, on the client. reason says why. resourceFile may be empty.
func (d *ctestDirectory) delegateTest(test *Test, reason, resourceFile string) {
	pattern := "^" + cmakePatternOperator.ReplaceAllString(test.Name, `\$0`) + "$"
	test.Argv = []string{"ctest", "--verbose", "--no-tests=error", "-j1", "-R", pattern, "--fixture-exclude-any", ".*"}
	if test.defaultTimeout > 0 {
		test.Argv = append(test.Argv, "--timeout", fmt.Sprint(test.defaultTimeout.Seconds()))
	}
	if resourceFile != "" {
		test.Argv = append(test.Argv, "--resource-spec-file", resourceFile)
	}
	test.Directory, test.Env, test.UnsetNames, test.Timeout, test.requiredFiles = d.path, nil, nil, 0, nil
	test.LocalReason, test.evaluateRun = "only ctest can run it: "+reason, evaluateCTestRun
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
