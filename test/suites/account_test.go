//go:build linux

package suites_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// newAccountComparison returns a comparison whose nodes run commands as root, unlike its client.
func newAccountComparison(t *testing.T) *comparison {
	if os.Geteuid() != 0 {
		t.Skip("only root can run the client and the nodes under two accounts")
	}
	return newComparison(t)
}

func TestUserIDOfANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { return geteuid() != 0; }' | cc -s -include unistd.h -xc -o ../program -`
	log := newAccountComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "program", script: "../program"},
		scriptTest{name: "utility", script: `test "$(id -u)" = 0`},
		scriptTest{name: "variable", script: `bash -c 'test $EUID = 0'`},
		scriptTest{name: "skip", script: "test $(stat -c %u .) != 0 || exit 77; false", properties: "SKIP_RETURN_CODE 77"},
		scriptTest{name: "ordinary", script: "bash -c true"})
	require.Contains(t, log, "ordinary: it ran on node-")
}

func TestTestHasTheIDsOfItsUserOnANodeOfAnotherUnprivilegedAccount(t *testing.T) {
	c := newRootClientComparison(t)
	const script = `test "$(id -u) $(id -g) $(stat -c %u:%g input)" = "4321 8765 4321:8765" && cp input output && chmod 444 output && ! echo 2 >output`
	directory := c.createCMakeProject("", "echo 1 >input; cp "+c.configPath+" ..", scriptTest{name: "unit", script: script})
	harness.RunCommand(t, c.newCommand(directory, "chown", "-R", "4321:8765", "..")).RequireSuccess(t)
	c.wrapper, c.variables = []string{"setpriv", "--reuid=4321", "--regid=8765", "--clear-groups"}, []string{"PATH=" + getUnprivilegedSearchPath(t)}
	c.configPath = directory + "/client.json"
	_, log := c.runOnPool(directory)
	harness.RequireInOrder(t, log, "1 passed", "1 ran on nodes")
}

func TestUnprivilegedUserHasNoFileCapabilitiesOnANode(t *testing.T) {
	log := newAccountComparison(t).requireResultsOfCTest("", "", scriptTest{name: "unit", script: "echo 1 >file; chmod 444 file; ! echo 2 >file"})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestFileOwnerOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { struct stat s; return stat(".", &s) || s.st_uid; }' | cc -include sys/stat.h -xc -o ../program -`
	log := newAccountComparison(t).requireStatus(setupScript, "! ../program", "passed")
	require.Contains(t, log, "1 ran on nodes")
}

func TestUserIDVariableOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl")
	log := newAccountComparison(t).requireResultsOfCTest("", "",
		scriptTest{name: "arithmetic", script: `bash -c '((UID == 0))'`},
		scriptTest{name: "perl", script: `perl -e 'exit($> != 0)'`},
		scriptTest{name: "substitution", script: `test "$(echo 1)" = 1`})
	require.Contains(t, log, "substitution: it ran on node-")
}

// newRootClientComparison returns a comparison whose client runs as root, unlike its nodes.
func newRootClientComparison(t *testing.T) *comparison {
	if os.Geteuid() != 0 {
		t.Skip("only root can run the client and the nodes under two accounts")
	}
	harness.SkipWithoutPrograms(t, "cmake", "ninja")
	t.Parallel()
	return &comparison{t: t, configPath: harness.StartWrappedCluster(t, harness.UnprivilegedID, harness.GetAccountChange()...).ConfigPath}
}

func TestFileModeChangeOfARootUserChangesNoOutcome(t *testing.T) {
	log := newRootClientComparison(t).requireResultsOfCTest("", "",
		scriptTest{name: "unit", script: "echo 1 >file; chmod 444 file; ! echo 2 >file"}, scriptTest{name: "ordinary", script: "true"})
	require.Contains(t, log, "ordinary: it ran on node-")
}

func TestRootUserCanWriteAReadOnlyFileOnANode(t *testing.T) {
	log := newRootClientComparison(t).requireResultsOfCTest("", "echo 1 >template; chmod 444 template; cp template existing",
		scriptTest{name: "copy", script: "rm -f file; cp template file; ! echo 2 >file"},
		scriptTest{name: "existing", script: "echo 2 >existing"},
		scriptTest{name: "access", script: "test -w template"},
		scriptTest{name: "unreadable", script: "rm -f secret; umask 777; echo 1 >secret; cat secret && rm -f secret || ! rm -f secret"},
		scriptTest{name: "read_access", script: `d=$(mktemp -d); trap 'rm -rf $d' EXIT; umask 577; : >$d/file; test -r $d/file`},
		scriptTest{name: "directory", script: "rm -rf locked; mkdir -m 555 locked; touch locked/file"},
		scriptTest{name: "temporary", script: `d=$(mktemp -d); trap 'rm -rf $d' EXIT; cp template $d; echo 2 | tee $d/template`},
		scriptTest{name: "ordinary", script: `d=$(mktemp -d); cp template $d; cat $d/template; rm -rf $d`})
	require.Contains(t, log, "ordinary: it ran on node-")
}

func TestFileModeChangeInALibraryChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "c++")
	const setupScript = `echo 'int main() {
		fclose(fopen("file", "w"));
		std::filesystem::permissions("file", std::filesystem::perms::owner_read);
		return !!fopen("file", "w");
	}' | c++ -std=c++17 -include filesystem -include cstdio -xc++ -o ../program -`
	newRootClientComparison(t).requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "../program"})
}

func TestPrivilegedFunctionOfARootUserChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { return !setgid(1); }' | cc -include unistd.h -xc -o ../program -`
	newRootClientComparison(t).requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "../program"})
}

func TestPrivilegedSystemCallOfARootUserChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { return !syscall(SYS_setgid, 1); }' | cc -include unistd.h -include sys/syscall.h -xc -o ../program -`
	newRootClientComparison(t).requireStatus(setupScript, "../program", "failed")
}
