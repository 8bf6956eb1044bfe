//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoriesGetTheTimesThatATestHasLeft(t *testing.T) {
	const setupScript = `for name in recreated visited appended; do mkdir $name; echo 1 >$name/file; touch -d 2020-01-01 $name; done; touch -d 2021-01-01 reference`
	const writerScript = `set -e; rm -r recreated; mkdir recreated; : >visited/temporary; rm visited/temporary; echo 2 >>appended/file
		: >first; sleep 0.05; mkdir second; sleep 0.05; : >third`
	log := newComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "writer", script: writerScript},
		scriptTest{name: "recreated", script: "test recreated -nt reference", properties: "DEPENDS writer"},
		scriptTest{name: "visited", script: "test visited -nt reference", properties: "DEPENDS writer"},
		scriptTest{name: "appended", script: "test appended -ot reference", properties: "DEPENDS writer"},
		scriptTest{name: "ordered", script: "test first -ot second && test second -ot third", properties: "DEPENDS writer"})
	require.NotContains(t, log, "it runs on this machine")
}

func TestDirectoryKeepsItsTimeIfATestChangesOnlyItsMode(t *testing.T) {
	log := newComparison(t).requireResultsOfCTest("", "mkdir same filled; touch -d 2020-01-01 same filled; touch -d 2021-01-01 reference",
		scriptTest{name: "writer", script: "chmod 700 same filled; : >filled/new"},
		scriptTest{name: "reader", script: "test same -ot reference && test filled -nt reference", properties: "DEPENDS writer"})
	require.NotContains(t, log, "it runs on this machine")
}
