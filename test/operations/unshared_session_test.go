//go:build linux

package operations_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestUnsharedSessionCannotResumeThroughAnIsolatedCoordinator(t *testing.T) {
	requireResumeIsRefusedAfter(t, "share", "b-1", "bob", "--remove")
}

func TestRevokedSessionCannotResumeThroughAnIsolatedCoordinator(t *testing.T) {
	requireResumeIsRefusedAfter(t, "credentials", "revoke", "user", "bob")
}

// requireResumeIsRefusedAfter runs the command with arguments while bob debugs b-1, whose coordinator is partitioned.
func requireResumeIsRefusedAfter(t *testing.T, arguments ...string) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	p := harness.StartNetworkPool(t, nil, [][]string{nil, nil})
	listing := p.Client.RunAllstop("controllers").RequireSuccess(t)
	findController := func(role string) (name, address string) {
		match := regexp.MustCompile(`(\S+) +(\S+) +` + role).FindStringSubmatch(listing)
		require.NotNil(t, match, listing)
		return match[1], match[2]
	}
	issueConfig := func(role, name, address string) string {
		path := filepath.Join(p.Client.Directory, name+".credentials")
		harness.RunAllstop(t, "credentials", "issue", role, name, "--authority", filepath.Join(p.Client.Directory, "authority"),
			"--output", path, "--controllers", address).RequireSuccess(t)
		return path
	}
	_, leaderAddress := findController("leader")
	follower, followerAddress := findController("follower")
	alice, bob := issueConfig("user", "alice", followerAddress), issueConfig("user", "bob", followerAddress)
	administrator := issueConfig("administrator", "administrator", leaderAddress)
	const build = "b-1"
	program := harness.WriteProgram(t, "def main():\n    print('started')\n    sleep_ms(600000)\n")
	p.Client.RunAllstop("run", program, "--detach", "--config", alice).RequireSuccess(t)
	require.Equal(t, follower, p.GetCoordinator(build).Name)
	p.Client.WaitForLog(build, "started")
	p.Client.RunAllstop("share", build, "bob", "--config", alice).RequireSuccess(t)
	p.Client.RunAllstop("pause", build, "--config", alice).RequireSuccess(t)
	ctx, adapter := harness.NewContext(t), p.Client.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": bob}, nil))
	_, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)

	p.Network.CutTraffic(follower, "controller-* !"+follower)
	p.Client.RunAllstop(append(arguments, "--config", administrator)...).RequireSuccess(t)
	isRefused := adapter.ContinueBuild(ctx, 1) != nil
	p.Network.HealFaults()
	require.True(t, isRefused)
}
