//go:build linux

package suites_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDefinitionsThatAreNotUTF8HaveTheResultsOfCTest(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "",
		scriptTest{name: "pattern", script: `printf 'ung\374ltig\n'`, properties: "FAIL_REGULAR_EXPRESSION ung\xfcltig"},
		scriptTest{name: "variable", script: `echo "$UNIT" >unit`, properties: "ENVIRONMENT UNIT=gr\xf6sse"})
}

func TestDelegatedTestsWithEqualNamesRunOnceInTheirDirectories(t *testing.T) {
	c := newComparison(t)
	directory := c.createProject(map[string]string{
		"CMakeLists.txt": "cmake_minimum_required(VERSION 3.22)\nproject(p NONE)\nenable_testing()\nadd_test(NAME first COMMAND true)\nadd_subdirectory(a)\nadd_subdirectory(b)\n",
		"inner.txt":      "add_test(NAME smoke COMMAND ${CMAKE_SOURCE_DIR}/smoke.sh)\nset_tests_properties(smoke PROPERTIES TIMEOUT_AFTER_MATCH \"60;x\")\n",
		"smoke.sh":       "#!/bin/sh\necho run $ALLSTOP_TEST_NUMBER >>runs\ntest $(basename \"$(pwd -P)\") = b\n",
	}, "mkdir a b; cp inner.txt a/CMakeLists.txt; cp inner.txt b/CMakeLists.txt; cmake -S . -B build -G Ninja")
	_, log := c.runOnPool(directory)
	require.Contains(t, log, "2 passed, 1 failed")
	require.Equal(t, "run\n", harness.ReadFile(t, directory+"/build/a/runs"))
	require.Equal(t, "run\n", harness.ReadFile(t, directory+"/build/b/runs"))
}

func TestDependentsSeeHardLinksFIFOsAndStickyBits(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "echo 1 >file",
		scriptTest{name: "link", script: "ln file other"}, scriptTest{name: "reads_link", script: "test -f other", properties: "DEPENDS link"},
		scriptTest{name: "fifo", script: "mkfifo ../pipe"}, scriptTest{name: "reads_fifo", script: "test -p ../pipe", properties: "DEPENDS fifo"},
		scriptTest{name: "sticky", script: "mkdir -m 1777 spool"}, scriptTest{name: "reads_sticky", script: "test -k spool", properties: "DEPENDS sticky"},
		scriptTest{name: "compares_links", script: "test file -ef other", properties: "DEPENDS link"})
}

func TestExistingHardLinksAreOneFile(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "echo 1 >file; ln file other", scriptTest{name: "unit", script: "test file -ef other"})
}

func TestInstalledFilesHaveTheGroupOfALocalWrite(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to any group")
	}
	const groupID = 50
	c := newComparison(t)
	directory := c.createCMakeProject("", "mkdir team; echo 1 >log", scriptTest{name: "appends", script: "echo 2 >>log"}, scriptTest{name: "creates", script: "echo 1 >team/new"})
	require.NoError(t, os.Chown(directory+"/data/log", -1, groupID))
	require.NoError(t, os.Chown(directory+"/data/team", -1, groupID))
	require.NoError(t, os.Chmod(directory+"/data/team", os.ModeSetgid|0o770))
	statuses, log := c.runOnPool(directory)
	require.Equal(t, map[string]string{"appends": "passed", "creates": "passed"}, statuses, log)
	for _, name := range []string{"log", "team/new"} {
		info, err := os.Stat(directory + "/data/" + name)
		require.NoError(t, err)
		require.EqualValues(t, groupID, info.Sys().(*syscall.Stat_t).Gid, name)
	}
}
