//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnavailableTestOfAMultiConfigProjectFails(t *testing.T) {
	c := newComparison(t)
	directory := c.createProject(map[string]string{"CMakeLists.txt": `cmake_minimum_required(VERSION 3.22)
project(p NONE)
enable_testing()
add_test(NAME unavailable COMMAND true)
add_test(plain true)
add_test(dependent true)
set_tests_properties(unavailable PROPERTIES FIXTURES_SETUP f)
set_tests_properties(dependent PROPERTIES FIXTURES_REQUIRED f)
`}, "cmake -S . -B build -G 'Ninja Multi-Config'")
	require.Equal(t, "failed", c.runCTest(directory)["unavailable"])
	for _, pattern := range []string{".", "plain", "dependent", "unavailable"} {
		statuses, log := c.runOnPool(directory, "-R", pattern)
		require.Equal(t, c.runCTest(directory, "-R", pattern), statuses, log)
	}
}
