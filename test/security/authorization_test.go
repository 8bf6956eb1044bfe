//go:build linux

package security_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// listBuildOperations returns every command on a running build, in an order in which all succeed.
func listBuildOperations(build string) [][]string {
	return [][]string{
		{"logs", build}, {"trace", build}, {"audit", build}, {"share", build},
		{"pause", build}, {"inspect", build, "--json"}, {"refresh", build}, {"restart", build, "1"}, {"resume", build},
		{"kill", build},
	}
}

func attachDebugger(t *testing.T, configPath, build string) error {
	adapter, ctx := harness.StartAdapter(t), harness.NewContext(t)
	if err := adapter.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": configPath}, nil); err != nil {
		return err
	}
	return adapter.CallAdapter(ctx, "disconnect", dapclient.Object{}, nil)
}

func (p *pool) downloadArtifact(configPath, digest string) (result harness.Result, path string) {
	path = filepath.Join(p.t.TempDir(), "artifact")
	return p.runAs(configPath, "artifact", "get", digest, "--output", path), path
}

// requireNoAccess checks that the user of configPath can neither read nor change the build.
func (p *pool) requireNoAccess(configPath, build, digest string) {
	for _, operation := range append(listBuildOperations(build), []string{"wait", build}, []string{"debug", "--attach", build}, []string{"share", build, "stranger"}) {
		result := p.runAs(configPath, operation...)
		requireRefusal(p.t, result, exitPermission, "belongs to owner, who has not shared it")
		require.Empty(p.t, result.Stdout, operation)
	}
	require.ErrorContains(p.t, attachDebugger(p.t, configPath, build), "has not shared it")
	result, path := p.downloadArtifact(configPath, digest)
	requireRefusal(p.t, result, exitPermission, "not found, or .* has no permission")
	require.NoFileExists(p.t, path)
}

func TestAuthorization(t *testing.T) {
	p := startPool(t)
	owner, sharedUser, otherUser := p.issueCredentials("user", "owner"), p.issueCredentials("user", "colleague"), p.issueCredentials("user", "stranger")
	operator := p.issueCredentials("administrator", "operator")

	for name, configPath := range map[string]string{"owner": owner, "colleague": sharedUser, "operator": operator} {
		p.runSubtest(name+" may do everything, on the record", func(t *testing.T, p *pool) {
			build, digest := p.submitIdleBuild(owner)
			if name == "colleague" {
				p.runAs(owner, "share", build, name).RequireSuccess(t)
				requireRefusal(t, p.runAs(sharedUser, "share", build, "stranger"), exitPermission, "only its owner")
			}
			require.NoError(t, attachDebugger(t, configPath, build))
			for _, operation := range listBuildOperations(build) {
				p.runAs(configPath, operation...).RequireSuccess(t)
			}
			requireRefusal(t, p.runAs(configPath, "wait", build), exitBuildFailed, "killed by "+name)
			require.Contains(t, p.runAs(configPath, "logs", build).RequireSuccess(t), digest)
			result, path := p.downloadArtifact(configPath, digest)
			result.RequireSuccess(t)
			require.Equal(t, "confidential", readFile(t, path))
			expected := "(?s)owner +submit.*" + strings.ReplaceAll("U +attach.*U +pause.*U +restart.*U +resume.*U +kill", "U", name)
			require.Regexp(t, expected, p.runAs(owner, "audit", build).RequireSuccess(t))
		})
	}

	p.runSubtest("a stranger may do nothing to a running, stopped or ended build", func(t *testing.T, p *pool) {
		build, digest := p.submitIdleBuild(owner)
		p.requireNoAccess(otherUser, build, digest)
		p.runAs(owner, "pause", build).RequireSuccess(t)
		p.requireNoAccess(otherUser, build, digest)
		require.Equal(t, 1, int(p.InspectBuild(build).Epoch))
		p.runAs(owner, "kill", build).RequireSuccess(t)
		p.requireNoAccess(otherUser, build, digest)
		require.NotContains(t, p.RunAllstop("audit").RequireSuccess(t), "stranger")
	})

	p.runSubtest("sharing can be withdrawn", func(t *testing.T, p *pool) {
		build, digest := p.submitIdleBuild(owner)
		guest := p.issueCredentials("user", "guest")
		p.runAs(operator, "share", build, "guest").RequireSuccess(t)
		waitForFollower := p.followLog(guest, build)
		p.runAs(owner, "share", build, "guest", "--remove").RequireSuccess(t)
		p.requireNoAccess(guest, build, digest)
		p.runAs(owner, "kill", build).RequireSuccess(t)
		require.Equal(t, exitPermission, waitForFollower())
	})

	p.runSubtest("a listing shows no result or error of another user", func(t *testing.T, p *pool) {
		p.runAs(owner, "run", harness.WriteProgram(t, "def main(): return 'confidential'")).RequireSuccess(t)
		requireRefusal(t, p.runAs(owner, "run", harness.WriteProgram(t, "def main(): fail('confidential')")), exitBuildFailed, "confidential")
		listing := p.runAs(otherUser, "ps", "--json").RequireSuccess(t)
		require.Contains(t, listing, "failed")
		require.NotContains(t, listing, "confidential")
	})

	p.runSubtest("only an administrator changes the pool", func(t *testing.T, p *pool) {
		for _, operation := range [][]string{
			{"audit"}, {"drain", "node-0"}, {"nodes", "remove", "node-0"}, {"credentials", "revoke", "user", "stranger"},
			{"controllers", "add", "controller-0", p.controllerAddress}, {"controllers", "remove", "controller-0"},
		} {
			requireRefusal(t, p.runAs(owner, operation...), exitPermission, "administrator")
		}
		p.runAs(operator, "credentials", "revoke", "user", "stranger").RequireSuccess(t)
		require.Regexp(t, "operator +revoke.*user stranger", p.runAs(operator, "audit").RequireSuccess(t))
	})
}
