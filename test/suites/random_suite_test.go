//go:build linux

package suites_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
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

// nodeProbes print what a test has on a node too, and clientProbes what only its client has.
var (
	nodeProbes = []string{
		`id -u; id -g; ls -lnd . | cut -d' ' -f3,4`, `echo "$TMPDIR"`, `eval "echo \$$(echo strict | tr a-z A-Z)"`, `env | grep -i ^editor=`,
		`d=$(mktemp -d) && echo 1 >"$d/a" && mv "$d/a" moved && rmdir "$d"`, `echo 1 >"$TMPDIR/${PWD##*/}.$STEP"`,
		`perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(Listen => 1, LocalAddr => "127.0.0.1"); print !!IO::Socket::INET->new("127.0.0.1:" . $s->sockport)'`,
	}
	clientProbes = []string{
		`echo "$DEPLOY_TOKEN"`, `cat "$TMPDIR/existing"`, `id -G`, fmt.Sprintf("cat /proc/%d/comm", os.Getpid()),
		`mkdir -p tree; perl -e 'open(D, "tree"); utime(86400, 86400, \*D)'`, `bash -c ': </dev/tcp/127.0.0.1/PORT'`,
	}
)

func TestRandomSuiteSeesTheMachineOfItsUser(t *testing.T) {
	const testCount = 32
	harness.SkipWithoutPrograms(t, "bash", "perl", "meson")
	for _, tool := range []string{"ctest", "meson"} {
		t.Run(tool, func(t *testing.T) {
			c, g := newComparison(t), newSuiteGenerator()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			temporaryDirectory := c.createProject(nil, "true")
			c.variables = append(c.variables, "TMPDIR="+temporaryDirectory, "STRICT=1", "EDITOR=vim -f", "DEPLOY_TOKEN=possibly-secret")
			// Each probe occurs at least once, and alone.
			probes, tests, needsClient := slices.Concat(nodeProbes, clientProbes), []scriptTest{}, map[string]bool{}
			for index := range testCount {
				name, selected := fmt.Sprint("test", index), []string{g.chooseText(probes...), g.chooseText(nodeProbes...), g.createFileOperations()}
				end := g.chooseText("", "", "exit 1", "exit 77", "test ! -d /allstop", "test ! -d /allstop || exit 77")
				if needsClient[name] = index >= len(nodeProbes); index < len(probes) {
					selected, end = probes[index:index+1], ""
				}
				script := fmt.Sprintf("cd %d\n", index)
				for step, probe := range selected {
					script += fmt.Sprintf("STEP=%d; { (%s); echo $?; } >probe$STEP 2>/dev/null\n", step, probe)
				}
				script = strings.ReplaceAll(script, "PORT", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
				tests = append(tests, scriptTest{name: name, script: script + end, properties: "SKIP_RETURN_CODE 77"})
			}
			setupScript := fmt.Sprintf("for index in $(seq 0 %d); do mkdir -p $index/tree; echo 1 >$index/first; done", testCount-1)
			createProject, runReference := c.createCMakeProject, func(directory string) map[string]string { return c.runCTest(directory, "-j4") }
			if tool == "meson" {
				createProject, runReference = c.createMesonProject, func(directory string) map[string]string { return c.runMesonTest(directory) }
			}
			// collectFiles describes what a suite has left, and resets TMPDIR.
			collectFiles := func(directory string) []any {
				defer func() {
					harness.RunCommand(t, c.newCommand(temporaryDirectory, "sh", "-c", "rm -rf ./* && echo 1 >existing")).RequireSuccess(t)
				}()
				oldPaths := harness.RunCommand(t, c.newCommand(directory, "sh", "-c", "find data -mtime +1 | sort")).RequireSuccess(t)
				return []any{describeTree(t, directory+"/data"), describeTree(t, temporaryDirectory), oldPaths}
			}
			reference, project := createProject("", setupScript, tests...), createProject("", setupScript, tests...)
			collectFiles(reference)
			expectedStatuses, expectedFiles := runReference(reference), collectFiles(reference)
			require.Len(t, expectedStatuses, testCount)

			result := harness.RunCommand(t, c.newTestCommand(project))
			actual := harness.DecodeJSON[summary](t, result.Stdout)
			require.Equal(t, expectedStatuses, actual.getStatuses(), result.Stderr)
			require.Equal(t, expectedFiles, collectFiles(project), result.Stderr)
			for _, test := range actual.Result.Tests {
				require.True(t, needsClient[test.Name] || test.Node != "", "%s has run on the client\n%s", test.Name, result.Stderr)
			}
		})
	}
}

// createMesonProject is createCMakeProject for Meson. It ignores the properties of tests.
func (c *comparison) createMesonProject(definitions, setupScript string, tests ...scriptTest) string {
	files := map[string]string{"meson.build": "project('p')\n" + definitions + "\n"}
	for _, test := range tests {
		files[test.name+".sh"] = "#!/bin/sh\n" + test.script + "\n"
		files["meson.build"] += fmt.Sprintf("test('%s', find_program('%[1]s.sh'), workdir: meson.project_source_root() / 'data')\n", test.name)
	}
	return c.createProject(files, "mkdir data; meson setup build; cd data; "+setupScript)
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
