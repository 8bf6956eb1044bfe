//go:build linux

package suites_test

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// comparison runs the same project with its own tool and on a pool, as a user other than root.
type comparison struct {
	t          *testing.T
	configPath string
	// wrapper changes the account, and variables are added to the environment.
	wrapper, variables []string
}

func newComparison(t *testing.T) *comparison {
	t.Parallel()
	return newComparisonOn(t, harness.BorrowCluster(t))
}

func newComparisonOn(t *testing.T, cluster *harness.Cluster) *comparison {
	harness.SkipWithoutPrograms(t, "cmake", "ninja")
	if os.Geteuid() != 0 {
		return &comparison{t: t, configPath: cluster.ConfigPath}
	}
	c := &comparison{t: t, wrapper: harness.GetAccountChange(), variables: []string{"PATH=" + getUnprivilegedSearchPath(t)}}
	c.configPath = c.createProject(map[string]string{"client.json": harness.ReadFile(t, cluster.ConfigPath)}, "chmod 600 client.json") + "/client.json"
	return c
}

// getUnprivilegedSearchPath returns PATH without the directories that only root can search, for which a test would run on the client.
func getUnprivilegedSearchPath(t *testing.T) string {
	return strings.Join(slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(directory string) bool {
		return harness.WrapCommand(t, exec.Command("test", "-x", directory), harness.GetAccountChange()).Run() != nil
	}), ":")
}

func (c *comparison) newCommand(directory string, argv ...string) *exec.Cmd {
	command := exec.CommandContext(harness.NewContext(c.t), argv[0], argv[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), "HOME="+filepath.Dir(directory), "XDG_CACHE_HOME="+filepath.Dir(directory)+"/cache")
	command.Env = append(command.Env, c.variables...)
	return harness.WrapCommand(c.t, command, c.wrapper)
}

// createProject returns a source directory with files, in which script has run. Files whose names end in .sh are executable.
func (c *comparison) createProject(files map[string]string, script string) string {
	directory := filepath.Join(harness.CreateSearchableDirectory(c.t), "projet d'été")
	require.NoError(c.t, os.Mkdir(directory, 0o755))
	c.t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwX", directory).Run() })
	for name, content := range files {
		mode := map[bool]fs.FileMode{false: 0o644, true: 0o755}[strings.HasSuffix(name, ".sh")]
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, name), []byte(content), mode))
	}
	if os.Geteuid() == 0 && c.wrapper != nil {
		owner := strconv.Itoa(harness.UnprivilegedID)
		harness.RunCommand(c.t, exec.Command("chown", "-R", owner+":"+owner, filepath.Dir(directory))).RequireSuccess(c.t)
	}
	harness.RunCommand(c.t, c.newCommand(directory, "sh", "-ec", script)).RequireSuccess(c.t)
	return directory
}

// scriptTest is a test of CMake that runs script in the directory `data` of the project.
type scriptTest struct{ name, script, properties string }

// createCMakeProject runs setupScript in `data`. definitions precede the tests.
func (c *comparison) createCMakeProject(definitions, setupScript string, tests ...scriptTest) string {
	files, text := map[string]string{}, "cmake_minimum_required(VERSION 3.22)\nproject(p NONE)\nenable_testing()\n"+definitions+"\n"
	for _, test := range tests {
		files[test.name+".sh"] = "#!/bin/sh\n" + test.script + "\n"
		text += fmt.Sprintf("add_test(NAME %[1]s COMMAND ${CMAKE_SOURCE_DIR}/%[1]s.sh)\n", test.name)
		text += fmt.Sprintf("set_tests_properties(%s PROPERTIES WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/data %s)\n", test.name, test.properties)
	}
	files["CMakeLists.txt"] = text
	return c.createProject(files, "cmake -S . -B build -G Ninja; mkdir data; cd data; "+setupScript)
}

func (c *comparison) newTestCommand(directory string, arguments ...string) *exec.Cmd {
	return c.newCommand(directory, append([]string{harness.GetBinary(), "test", "-C", "build", "--json", "--explain", "--config", c.configPath}, arguments...)...)
}

// runOnPool returns the status of each test, and the output for people.
func (c *comparison) runOnPool(directory string, arguments ...string) (statuses map[string]string, log string) {
	result := harness.RunCommand(c.t, c.newTestCommand(directory, arguments...))
	require.NotEmpty(c.t, result.Stdout, result.Stderr)
	return harness.DecodeJSON[summary](c.t, result.Stdout).getStatuses(), result.Stderr
}

func (c *comparison) runCTest(directory string, arguments ...string) map[string]string {
	return parseCTestStatuses(harness.RunCommand(c.t, c.newCommand(directory, append([]string{"ctest", "--test-dir", "build"}, arguments...)...)).Stdout)
}

func parseCTestStatuses(output string) map[string]string {
	return parseStatuses(output, `Test +#\d+: (\S+) \.+[ *]*(\D+?) +(?:[^\n]*\n)??[^\n]*?[\d.]+ sec`, map[string]string{"Passed": "passed", "Skipped": "skipped"})
}

// describeTree returns the mode and the content of each path below directory.
func describeTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			content, _ := os.ReadFile(path)
			target, _ := os.Readlink(path)
			tree[strings.TrimPrefix(path, directory)] = fmt.Sprintf("%v %q %s", info.Mode(), content, target)
		}
		return err
	}))
	return tree
}

// requireResultsOfCTest compares the statuses and the directory `data`, and returns the output of allstop.
func (c *comparison) requireResultsOfCTest(definitions, setupScript string, tests ...scriptTest) string {
	reference, project := c.createCMakeProject(definitions, setupScript, tests...), c.createCMakeProject(definitions, setupScript, tests...)
	expected := c.runCTest(reference, "-j4")
	require.GreaterOrEqual(c.t, len(expected), len(tests))
	statuses, log := c.runOnPool(project)
	require.Equal(c.t, expected, statuses, log)
	require.Equal(c.t, describeTree(c.t, reference+"/data"), describeTree(c.t, project+"/data"), log)
	return log
}

// requireStatus requires expectedStatus of one test both from ctest and on the pool, and returns the output of allstop.
func (c *comparison) requireStatus(setupScript, script, expectedStatus string) string {
	directory := c.createCMakeProject("", setupScript, scriptTest{name: "unit", script: script})
	require.Equal(c.t, map[string]string{"unit": expectedStatus}, c.runCTest(directory))
	statuses, log := c.runOnPool(directory)
	require.Equal(c.t, map[string]string{"unit": expectedStatus}, statuses, log)
	return log
}

// parseStatuses takes a pattern with a name and a word of the tool. A word that statuses lacks is a failure.
func parseStatuses(output, pattern string, statuses map[string]string) map[string]string {
	parsed := map[string]string{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(output, -1) {
		parsed[match[1]] = cmp.Or(statuses[strings.TrimSpace(match[2])], "failed")
	}
	return parsed
}
