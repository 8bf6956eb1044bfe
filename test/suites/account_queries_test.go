//go:build linux

package suites_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestGroupIDVariableOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl", "cc")
	const setupScript = `echo 'int main(void) { return getgroups(0, 0); }' | cc -include unistd.h -xc -o ../program -`
	log := newAccountComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "bash", script: `bash -c '((GROUPS == 0))'`},
		scriptTest{name: "short", script: `perl -MEnglish -e 'exit($EGID != 0)'`},
		scriptTest{name: "long", script: `perl -MEnglish -e 'exit(${REAL_GROUP_ID} != 0)'`},
		scriptTest{name: "braces", script: `perl -e 'exit(${>} != 0)'`},
		scriptTest{name: "program", script: "../program"})
	require.Contains(t, log, "program: it runs on this machine, because it uses its supplementary groups")
}

func TestIndirectAccountQueryOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'char text[4096];
		int main(void) { fread(text, 1, 4095, fopen("/proc/self/status", "r")); return !strstr(text, "id:\t0\t"); }' |
		cc -include stdio.h -include string.h -xc -o ../program -`
	log := newAccountComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "status", script: `grep -q '^Uid:.0' /proc/$$/status`},
		scriptTest{name: "program", script: "../program"},
		scriptTest{name: "owner", script: "test $(stat -c %u .) = 0"},
		scriptTest{name: "search", script: "find . -maxdepth 0 -user 0 | grep -q ."},
		scriptTest{name: "size", script: "stat -c %s ."})
	require.Contains(t, log, "size: it ran on node-")
}

// runLinkedProgram returns the status and the log of a test whose program has source and is linked with flags. Its client has
// no variable that nodes lack, because that alone keeps a static program, or one with a large library, on the client.
func (c *comparison) runLinkedProgram(source, flags string) (status, log string) {
	if err := exec.Command("sh", "-c", `echo 'int main(void) { return 0; }' | cc -xc -o "$0" - `+flags, c.t.TempDir()+"/program").Run(); err != nil {
		c.t.Skipf("cc cannot link with %s: %v", flags, err)
	}
	command := c.newTestCommand(c.createCMakeProject("", "echo '"+source+"' | cc -xc -o ../program - "+flags, scriptTest{name: "unit", script: "../program"}))
	command.Env = slices.DeleteFunc(command.Env, func(entry string) bool {
		return !strings.HasPrefix(entry, "PATH=") && !strings.HasPrefix(entry, "HOME=")
	})
	result := harness.RunCommand(c.t, command)
	require.NotEmpty(c.t, result.Stdout, result.Stderr)
	return harness.DecodeJSON[summary](c.t, result.Stdout).getStatuses()["unit"], result.Stderr
}

func TestAccountQueryOfAnInstalledLibraryChangesNoOutcome(t *testing.T) {
	c := newAccountComparison(t)
	_, log := c.runLinkedProgram("int main(void) { return 0; }", "-Wl,--no-as-needed -lm")
	require.Contains(t, log, "unit: it ran on node-")
	status, log := c.runLinkedProgram(`char *g_get_user_name(void); int main(void) { return !!__builtin_strcmp(g_get_user_name(), "root"); }`, "-l:libglib-2.0.so.0")
	require.Equal(t, "failed", status, log)
}

func TestAccountQueryOfAStaticProgramChangesNoOutcome(t *testing.T) {
	c := newAccountComparison(t)
	for _, flags := range []string{"-s -static", "-static-pie"} {
		status, log := c.runLinkedProgram("int geteuid(void); int main(void) { return geteuid() != 0; }", flags)
		require.Equal(t, "failed", status, log)
	}
}
