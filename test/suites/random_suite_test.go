//go:build linux

package suites_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var suiteSeed = flag.Uint64("seed", 1, "for the tests of random suites: the seed")

// suiteGenerator draws the parts of a random suite.
type suiteGenerator struct{ *rand.Rand }

func newSuiteGenerator() suiteGenerator { return suiteGenerator{rand.New(rand.NewPCG(*suiteSeed, 0))} }

func (g suiteGenerator) chooseText(texts ...string) string { return texts[g.IntN(len(texts))] }

// createFileOperations returns a script that changes the current directory, and records whether each operation succeeds.
func (g suiteGenerator) createFileOperations() (script string) {
	for range 1 + g.IntN(5) {
		operation := g.chooseText("echo new >$a", "echo more >>$a", "cp $a $b", "cp -p $a $b", "mv $a $b", "rm $a", "rm -r $a", "mkdir $a", "rmdir $a",
			"ln -s $a $b", "chmod 700 $a", "gzip -n $a", "mkdir $a && echo 1 >$a/file && chmod 555 $a && rm $b", "cat $a >>results", ": >$a")
		names := []string{"first", "second", "absent", "tree", "tree/file", "tree/absent"}
		script += fmt.Sprintf("a=%s b=%s; (%s) 2>/dev/null; echo $? >>results\n", g.chooseText(names...), g.chooseText(names...), operation)
	}
	return script
}

func TestRandomSuiteHasTheResultsOfCTestDespiteANodeFailure(t *testing.T) {
	const chainCount, chainLength = 16, 3
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	c, g := newComparisonOn(t, cluster), newSuiteGenerator()
	// The node fails while this test runs.
	blocked := newBlockedCommand()
	tests := []scriptTest{{name: "slow", script: "echo run >>slow; " + blocked.formatScript()}}
	for index := range chainCount * chainLength {
		test := scriptTest{name: fmt.Sprint("test", index), script: fmt.Sprintf("cd %d\n", index%chainCount) + g.createFileOperations()}
		test.script += g.chooseText("echo good", "printf good", `printf 'good\r\n'`, "echo bad >&2", "true") + "\n" + g.chooseText("exit 0", "exit 0", "exit 1", "exit 3")
		test.properties = g.chooseText("", "WILL_FAIL ON", "SKIP_RETURN_CODE 3", `TIMEOUT_AFTER_MATCH "60;good"`, "RESOURCE_LOCK device") + " " +
			g.chooseText("", `PASS_REGULAR_EXPRESSION "good\n"`, `FAIL_REGULAR_EXPRESSION "d\n$"`, "SKIP_REGULAR_EXPRESSION ^ba")
		if index >= chainCount {
			test.properties += fmt.Sprint(" DEPENDS test", index-chainCount)
		}
		tests = append(tests, test)
	}
	setupScript := fmt.Sprintf("for index in $(seq 0 %d); do mkdir -p $index/tree; echo 1 >$index/first; echo 2 >$index/second; echo 3 >$index/tree/file; done", chainCount-1)
	project := c.createCMakeProject("", setupScript, tests...)
	tests[0].script = "echo run >>slow"
	reference := c.createCMakeProject("", setupScript, tests...)
	expected := c.runCTest(reference, "-j4")
	require.Len(t, expected, len(tests))

	var stdout, log strings.Builder
	command := c.newTestCommand(project)
	command.Stdout, command.Stderr = &stdout, &log
	require.NoError(t, command.Start())
	blocked.waitForProcesses(t, 1)
	cluster.KillMember(fmt.Sprint("node-", g.IntN(3)))
	_ = blocked.releaseUntilExit(t, command) // Some tests fail.
	require.Equal(t, expected, harness.DecodeJSON[summary](t, stdout.String()).getStatuses(), &log)
	require.Equal(t, describeTree(t, reference+"/data"), describeTree(t, project+"/data"), &log)
}

func TestRandomSuiteHasTheResultsOfMeson(t *testing.T) {
	g, files := newSuiteGenerator(), map[string]string{"meson.build": "project('p')\n"}
	for index := range 24 {
		script := "#!/bin/sh\n"
		for range g.IntN(4) {
			script += fmt.Sprintf("echo '%s'%s\n", g.chooseText("1..1", "1..2", "1..0 # SKIP", "ok", "ok 1", "ok 1", "ok 2", "not ok 1", "not ok 1 # TODO", "ok 1 # SKIP",
				"Bail out!", "# note", "TAP version 13", "test a ... ok", "test a ... FAILED"), g.chooseText("", "", "", " >&2"))
		}
		files[fmt.Sprintf("test%d.sh", index)] = script + g.chooseText("exit 0", "exit 0", "exit 0", "exit 1", "exit 77", "exit 99")
		files["meson.build"] += fmt.Sprintf("test('test%d', find_program('test%[1]d.sh'), protocol: '%s', should_fail: %t, is_parallel: %t)\n",
			index, g.chooseText("exitcode", "tap", "tap", "rust"), g.IntN(4) == 0, g.IntN(8) > 0)
	}
	newComparison(t).requireResultsOfMeson(files, "")
}
