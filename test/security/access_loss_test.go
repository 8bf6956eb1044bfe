//go:build linux

package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// In each case the build is silent, so the controller has no message before which it would check the access.
func TestFollowedLogEndsWithItsUsersAccess(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	build, _ := p.submitIdleBuild(p.ConfigPath)
	p.PauseBuild(build)
	p.RunAllstop("share", build, "unshared", "renewed", "@team").RequireSuccess(t)
	unshared, member, renewed := p.issueCredentials("user", "unshared"), p.issueCredentials("user", "member", "--group", "team"), p.issueCredentials("user", "renewed")
	waitForUnshared, waitForMember, waitForRenewed := p.followLog(unshared, build), p.followLog(member, build), p.followLog(renewed, build)

	p.RunAllstop("share", build, "unshared", "--remove").RequireSuccess(t)
	require.Equal(t, exitPermission, waitForUnshared())
	p.RunAllstop("credentials", "revoke", "group", "team").RequireSuccess(t)
	require.Equal(t, exitPermission, waitForMember())

	oldSerial := getSerial(t, renewed)
	p.renewCredentials(renewed)
	p.RunAllstop("credentials", "revoke", "user", "renewed", "--serial", oldSerial).RequireSuccess(t)
	p.RunAllstop("kill", build).RequireSuccess(t)
	require.Zero(t, waitForRenewed())
}

func TestRevokedUserIsRefusedWhileAControllerIsDown(t *testing.T) {
	t.Parallel()
	daemons := harness.StartPool(t, nil, [][]string{nil, nil})
	p := &pool{Cluster: daemons.Client, t: t}
	guest := daemons.WriteUserConfig("guest")
	build, _ := p.submitIdleBuild(guest)
	waitForExit := p.followLog(guest, build)
	daemons.Controllers[0].KillProcess()

	p.RunAllstop("credentials", "revoke", "user", "guest").RequireSuccess(t)
	require.Equal(t, exitPermission, waitForExit())
	requireRefusal(t, p.runAs(guest, "wait", build), exitPermission, "(?s)no controller accepts the connection.*has been revoked")
}

func TestUnsharedDebuggerIsNotToldThatTheBuildHasEnded(t *testing.T) {
	t.Parallel()
	p, ctx := startPool(t), harness.NewContext(t)
	build, _ := p.submitIdleBuild(p.ConfigPath)
	p.RunAllstop("share", build, "guest").RequireSuccess(t)
	adapter := p.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": p.issueCredentials("user", "guest")}, func() error { return nil }))

	p.RunAllstop("share", build, "guest", "--remove").RequireSuccess(t)
	_, err := adapter.WaitForEvent(ctx, "terminated")
	require.NoError(t, err)
	require.ErrorContains(t, adapter.CallAdapter(ctx, "pause", dapclient.Object{"threadId": 1}, nil), "the debug session has ended")
}
