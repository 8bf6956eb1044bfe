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

func TestUnprivilegedUserHasNoFileCapabilitiesOnANode(t *testing.T) {
	log := newAccountComparison(t).requireResultsOfCTest("", "", scriptTest{name: "unit", script: "echo 1 >file; chmod 444 file; ! echo 2 >file"})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestFileOwnerOnANodeChangesNoOutcome(t *testing.T) {
	newAccountComparison(t).expectStatusMismatch("clients-38", "", "test $(stat -c %u .) = 0", "failed")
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
	newRootClientComparison(t).expectStatusMismatch("recheck-10", "echo 1 >template; chmod 444 template", "rm -f file; cp template file; ! echo 2 >file", "failed")
}
