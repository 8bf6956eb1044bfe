//go:build linux

package suites_test

import (
	"os/exec"
	"testing"
)

func skipWithoutDiscoverTests(t *testing.T) {
	if exec.Command("cmake", "--help-command", "discover_tests").Run() != nil {
		t.Skip("discover_tests needs CMake 4.4")
	}
}

func TestDelegatedTestFromDiscoverTestsHasTheResultOfCTest(t *testing.T) {
	skipWithoutDiscoverTests(t)
	const definitions = `discover_tests(COMMAND /bin/sh -c DISCOVERY_ARGS "cat names" DISCOVERY_MATCH "^(.+)$" TEST_NAME [[\1]] TEST_ARGS [[test -f names && \1]]
  TEST_PROPERTIES TIMEOUT_SIGNAL_NAME SIGTERM)
discover_tests(COMMAND /bin/cat DISCOVERY_ARGS other_names DISCOVERY_PROPERTIES WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/data DISCOVERY_MATCH "^(.+)$"
  TEST_NAME [[\1]] TEST_ARGS names TEST_PROPERTIES TIMEOUT_SIGNAL_NAME SIGTERM)`
	newComparison(t).requireResultsOfCTest(definitions, `printf 'true\nfalse\n' >../build/names; echo other >other_names`, scriptTest{name: "unit", script: "true"})
}

func TestRelativeDiscoveryDirectoryChangesNoOutcome(t *testing.T) {
	skipWithoutDiscoverTests(t)
	const definitions = `discover_tests(COMMAND /bin/sh -c DISCOVERY_ARGS "cat names" DISCOVERY_PROPERTIES TIMEOUT 100 WORKING_DIRECTORY ../data
  DISCOVERY_MATCH "^(.+)$" TEST_NAME [[\1]] TEST_ARGS [[\1]] TEST_PROPERTIES WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} TIMEOUT_SIGNAL_NAME SIGTERM)`
	newComparison(t).requireResultsOfCTest(definitions, `printf 'true\nfalse\n' >names`, scriptTest{name: "unit", script: "true", properties: "TIMEOUT_SIGNAL_NAME SIGTERM"})
}
