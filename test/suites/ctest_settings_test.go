//go:build linux

package suites_test

import "testing"

func TestDefaultTimeoutOfTheNewConfigurationFormatApplies(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "echo 'TimeOut: 1' >../build/CTestConfiguration.ini", scriptTest{name: "unit", script: "exec sleep 20"})
}

func TestProgramIsFoundInARelativeWorkingDirectory(t *testing.T) {
	const setupScript = `cd ../build; mkdir bin; printf '#!/bin/sh\nexit 1\n' >bin/true; chmod +x bin/true`
	newComparison(t).requireResultsOfCTest("add_test(NAME unit COMMAND true WORKING_DIRECTORY bin)", setupScript)
}
