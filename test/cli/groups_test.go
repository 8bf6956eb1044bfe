//go:build linux

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestGroupMembersOpenTheBuildsThatCIShares(t *testing.T) {
	t.Parallel()
	pool, address := startManualPool(t)
	for name, groups := range map[string]string{"ci": "robots", "alice": "team,release", "bob": "team", "eve": "guests"} {
		pool.issueCredentials("user", name, "--controllers", address, "--group", groups).RequireSuccess(t)
	}
	pool.runAs("alice", "ps").RequireSuccess(t)

	command := harness.NewCommand(harness.NewContext(t), "run", harness.WriteProgram(t, "def main(): fail('broken')"), "--json", "--config", pool.getPath("ci"))
	command.Env = append(command.Environ(), "ALLSTOP_SHARE=@team, @taem")
	result := harness.RunCommand(t, command)
	requireFailure(t, result, 1, "never seen @taem.")
	failed := harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build
	for _, member := range []string{"alice", "bob"} {
		require.Contains(t, pool.runAs(member, "inspect", failed).RequireSuccess(t), "broken")
	}
	requireFailure(t, pool.runAs("eve", "inspect", failed), 3, "eve")
	requireFailure(t, pool.runAs("bob", "share", failed, "eve"), 3, "only its owner")
	require.Contains(t, pool.runAs("ci", "share", failed, "team", "bob").Stderr, "never seen team.")
	requireFailure(t, pool.runAs("ci", "share", failed, "@"), 2, "invalid")
	pool.runAs("ci", "share", failed, "@team", "--remove").RequireSuccess(t)
	requireFailure(t, pool.runAs("alice", "inspect", failed), 3, "alice")

	result = pool.runAs("ci", "run", harness.WriteProgram(t, idleProgram), "--detach", "--share", "@team", "--share", "@release")
	running := harness.DecodeJSON[dapclient.Build](t, result.RequireSuccess(t)).Build
	require.NotContains(t, result.Stderr, "never seen")
	debugger := harness.NewCommand(harness.NewContext(t), "debug", "--attach", running, "--config", pool.getPath("bob"))
	input, err := debugger.StdinPipe()
	require.NoError(t, err)
	defer input.Close()
	startCommand(t, debugger)
	isAttached := func() bool { return strings.Contains(pool.runAs("ci", "ps", "--json").RequireSuccess(t), `"bob"`) }
	harness.WaitUntil(t, "bob has a debug session", isAttached)
	pool.runAs("bob", "pause", running).RequireSuccess(t)
	pool.runAs("bob", "resume", running).RequireSuccess(t)
	require.True(t, isAttached())

	pool.runAs("operator", "credentials", "revoke", "group", "team").RequireSuccess(t)
	requireFailure(t, pool.runAs("bob", "logs", running), 3, "bob")
	harness.WaitUntil(t, "the session of bob has ended", func() bool { return !isAttached() })
	pool.runAs("alice", "logs", running).RequireSuccess(t)
}
