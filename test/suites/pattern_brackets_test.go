//go:build linux

package suites_test

import (
	"fmt"
	"testing"
)

func TestHyphenInABracketMatchesAsInCTest(t *testing.T) {
	var tests []scriptTest
	for _, bracket := range []string{"[a-z0-9-_]", "[^a-z0-9-_]", "[a-z0-9_-]", "[--Z]", "[0-9-A-Z]"} {
		for _, character := range []string{"P", "-"} {
			tests = append(tests, scriptTest{name: fmt.Sprint("unit", len(tests)), script: "echo leak" + character, properties: `FAIL_REGULAR_EXPRESSION "leak` + bracket + `"`})
		}
	}
	newComparison(t).requireResultsOfCTest("", "", tests...)
}
