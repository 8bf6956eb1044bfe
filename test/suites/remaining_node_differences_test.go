//go:build linux

package suites_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestVariableWithAComposedNameChangesNoOutcome(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=1")
	c.requireResultsOfCTest("", "", scriptTest{name: "suffix", script: `prefix=STRICT; test -z "$(printenv "${prefix}_MODE")"`},
		scriptTest{name: "prefix", script: `! env | grep -q ^STRICT_`})
}

func TestVariableOfAnInstalledProgramChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "tar")
	c := newComparison(t)
	c.variables = append(c.variables, "TAR_OPTIONS=--no-such-option")
	log := c.requireResultsOfCTest("", "echo 1 >file", scriptTest{name: "unit", script: "tar -cf /dev/null file"}, scriptTest{name: "other", script: "cat file"})
	require.Contains(t, log, "other: it ran on node-")
}

func TestVariableInUndelimitedConstantsChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT=1")
	// The constants have the layout that Rust gives them.
	const setupScript = `echo '#include <stdlib.h>
#include <string.h>
const char *constants = "RUST_BACKTRACESTRICTfull";
int main(void) { return getenv(strndup(constants + 14, 6)) != 0; }' | cc -xc -o ../program -`
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "../program"})
}

func TestVariableWithAComputedNameChangesNoOutcome(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=1")
	const assignment = "name=$(echo strict-mode | tr a-z- A-Z_); "
	log := c.requireResultsOfCTest("", "",
		scriptTest{name: "argument", script: assignment + `test -z "$(printenv "$name")"`},
		scriptTest{name: "evaluation", script: assignment + `eval "test -z \"\$$name\""`},
		scriptTest{name: "indirection", script: assignment + `bash -c 'test -z "${!1}"' - $name`},
		scriptTest{name: "index", script: assignment + `awk -v name=$name 'BEGIN { exit ENVIRON[name] != "" }'`},
		scriptTest{name: "listing", script: "! env | grep -qi ^strict"},
		scriptTest{name: "exports", script: "! export -p | grep -qi strict.mode"},
		scriptTest{name: "process", script: "! grep -qi strict.mode /proc/self/environ"},
		scriptTest{name: "constant", script: `set -x; env A=1 printenv A`})
	require.Contains(t, log, "constant: it ran on node-")
}

func TestVariableThatACompiledProgramSelectsChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=1")
	const setupScript = `compile() { echo "$2" | cc -include ctype.h -include stdio.h -include stdlib.h -include strings.h -xc -o ../$1 -; }
compile lists 'extern char **environ; int main(void) { for (char **e = environ; *e; e++) if (!strncasecmp(*e, "stri", 4)) return 1; }'
compile converts 'int main(void) { char n[20]; sprintf(n, "%s_%s", "strict", "mode"); for (char *c = n; *c; c++) *c = toupper(*c); return !!getenv(n); }'`
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "listing", script: "../lists"}, scriptTest{name: "conversion", script: "../converts"})
}

func TestVariableThatAProgramFindsInTheThirdArgumentOfMainChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=1")
	const setupScript = `echo 'int main(int n, char **a, char **e) { for (; *e; e++) if (!strncasecmp(*e, "stri", 4)) return 1; }' | cc -include strings.h -xc -o ../program -`
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "../program"})
}

func TestVariableWhoseNameAProgramDecodesChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT=1")
	const setupScript = `echo 'int main(int n, char **a) { for (char *c = a[1]; *c; c++) --*c; return !!getenv(a[1]); }' | cc -include stdlib.h -xc -o ../program -`
	c.requireStatus(setupScript, "../program TUSJDU", "failed")
}

func TestExecutableInputHasOneLink(t *testing.T) {
	log := newComparison(t).requireResultsOfCTest("", "echo true >program; chmod +x program",
		scriptTest{name: "unit", script: `cat program && stat -L -c %h program /usr/bin/stat >link_counts`})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestTestsOnNodesGetTheUsersOpenFileLimit(t *testing.T) {
	harness.SkipWithoutPrograms(t, "prlimit")
	for name, limits := range map[string]string{"equal": "777:777", "lowerSoftLimit": "333:777", "onlySoftLimit": "333:"} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t)
			c.wrapper = append([]string{"prlimit", "--nofile=" + limits}, c.wrapper...)
			log := c.requireResultsOfCTest("", "", scriptTest{name: "unit", script: "ulimit -Sn >soft; ulimit -Hn >hard"})
			require.Contains(t, log, "unit: it ran on node-")
		})
	}
}

func TestPassedTestWithALabelRepeatsNoRequestIfItsOutputCannotBeInstalled(t *testing.T) {
	c := newComparison(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	script := fmt.Sprintf("echo result >output; bash -c 'cat </dev/tcp/127.0.0.1/%d'", listener.Addr().(*net.TCPAddr).Port)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: script})

	// The server creates a nonempty directory at the path of the output before the first run exits.
	var requestCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if requestCount.Add(1) == 1 {
				assert.NoError(t, os.MkdirAll(filepath.Join(directory, "data/output/entry"), 0o755))
			}
			connection.Close()
		}
	}()
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.EqualValues(t, 1, requestCount.Load(), log)
	require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
	harness.RequireInOrder(t, log, "is not repeated because it has used the network", "data/output")
}

func TestPassedTestWithALabelRepeatsNoRequestIfItNamesAMaskedVariable(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=possibly-secret")
	readNumber, requestCount := startCountingServer(t)
	directory := c.createCMakeProject("", `echo 'test -z "$STRICT_MODE"' >library`, scriptTest{name: "unit", script: "echo " + readNumber + "; . ./library"})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.EqualValues(t, 1, requestCount.Load(), log)
	require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
	harness.RequireInOrder(t, log, "is not repeated because it has used the network", "STRICT_MODE")
}
