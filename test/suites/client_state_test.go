//go:build linux

package suites_test

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestVariableThatAnOptimizedProgramNamesChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT=1")
	const setupScript = `compile() { echo "$2" | cc -O2 -include stdlib.h -xc -o ../$1 -; }
compile merged 'int main(void) { return getenv("RESTRICT") || getenv("STRICT"); }'
compile immediate 'int main(void) { char name[] = "STRICT"; return getenv(name) != 0; }'`
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "suffix", script: "../merged"}, scriptTest{name: "operands", script: "../immediate"})
}

func TestDependentsSeeTheTemporaryFilesOfAFixture(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(map[string]string{"unused": ""}, "true"))
	const script = `! test -e "$TMPDIR/$(cat ../log_name)"`
	log := c.requireResultsOfCTest("", "", scriptTest{name: "setup", script: `basename "$(mktemp)" >../log_name`, properties: "FIXTURES_SETUP f"},
		scriptTest{name: "direct", script: script, properties: "FIXTURES_REQUIRED f"},
		scriptTest{name: "unrelated", script: "true", properties: "FIXTURES_REQUIRED f"},
		scriptTest{name: "indirect", script: script, properties: "DEPENDS unrelated"})
	require.Contains(t, log, "unrelated: it ran on node-")
}

func TestReadingAFileKeepsTheTimeOfItsDirectory(t *testing.T) {
	log := newComparison(t).requireResultsOfCTest("", "mkdir old; echo 1 >old/file; touch -d @1000000000 old",
		scriptTest{name: "unit", script: "cat old/file; stat -c %Y old >time"})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestTestsOnNodesGetTheVariablesOfTheTerminalAndTheShell(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TERM=vt100", "COLUMNS=91", "OLDPWD=/usr")
	log := c.requireResultsOfCTest("add_test(NAME directory COMMAND printenv PWD)", "", scriptTest{name: "unit", script: "printenv TERM COLUMNS OLDPWD >values"})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestVeryLargeTimeoutDoesNotExpire(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "", scriptTest{name: "unit", script: "sleep 0.2", properties: "TIMEOUT 9999999999"})
}

func TestChildThatKeepsOnlyStderrOpenTimesOutATAPTest(t *testing.T) {
	newComparison(t).requireResultsOfMeson(map[string]string{"meson.build": `project('p')
test('unit', find_program('sh'), args: ['-c', 'echo 1..1; echo ok 1; sleep 100 >/dev/null &'], protocol: 'tap', timeout: 2)
`}, "")
}

func TestMesonBuildsExactlyTheDependenciesOfItsTests(t *testing.T) {
	for name, definitions := range map[string]string{
		"indexedTarget": "test('unit', find_program('cat'), args: [generated[0]])",
		"brokenTarget":  "test('unit', find_program('cat'), args: [generated])\ncustom_target('broken', output: 'broken', command: ['false'], build_by_default: true)",
	} {
		t.Run(name, func(t *testing.T) {
			const prologue = "project('p')\ngenerated = custom_target('generated', output: ['first', 'second'], command: ['touch', '@OUTPUT@'])\n"
			newComparison(t).requireResultsOfMeson(map[string]string{"meson.build": prologue + definitions + "\n"}, "")
		})
	}
}

func TestHardLinkIntoTheTemporaryDirectoryWorks(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(map[string]string{"unused": ""}, "true"))
	c.requireResultsOfCTest("", "echo 1 >file", scriptTest{name: "unit", script: `ln file "$TMPDIR/link" && rm "$TMPDIR/link"`})
}

func TestDirectoryHasTheLinkCountOfTheClient(t *testing.T) {
	c := newComparison(t)
	const setupScript = "mkdir -p parent/a parent/b parent/c; stat -c %h parent >count"
	if harness.ReadFile(t, c.createProject(map[string]string{"unused": ""}, setupScript)+"/count") != "5\n" {
		t.Skip("the file system does not count subdirectories in st_nlink")
	}
	c.requireStatus(setupScript, `test "$(stat -c %h parent)" = 5`, "passed")
}

func TestDependentSeesASystemVObject(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ipcmk", "ipcrm")
	newComparison(t).requireResultsOfCTest("", "", scriptTest{name: "creates", script: "ipcmk -M 4096 | tr -cd 0-9 >../id"},
		scriptTest{name: "removes", script: "ipcrm -m $(cat ../id)", properties: "DEPENDS creates"})
}

func TestGroupThatATestSetsReachesTheClient(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give an account another group")
	}
	c := newComparison(t)
	c.wrapper[slices.Index(c.wrapper, "--clear-groups")] = "--groups=50"
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "touch file; chgrp 50 file"})
	statuses, log := c.runOnPool(directory)
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	info, err := os.Stat(directory + "/data/file")
	require.NoError(t, err)
	require.EqualValues(t, 50, info.Sys().(*syscall.Stat_t).Gid, log)
}

func TestVariableOfTheDynamicLoaderChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "LD_BIND_NOW=1")
	const setupScript = `cd ..; echo 'int absent(void); int unused(void) { return absent(); } int used(void) { return 0; }' | cc -shared -fPIC -Wl,-z,lazy -xc -o liblazy.so -
echo 'int used(void); int main(void) { return used(); }' | cc -xc -o program - -L. -llazy -Wl,--allow-shlib-undefined,-rpath,'$ORIGIN'`
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "../program 2>&1 | grep absent; test $? = 1"})
}
