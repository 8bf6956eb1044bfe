//go:build linux

package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestRouterNeedsPermissionInItsCredentials(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	arguments := append(p.listNodeArguments("worker", p.issueCredentials("node", "worker")), "--router")
	require.Contains(t, harness.RunAllstop(t, arguments...).Stderr, "do not permit --router")

	path := p.issueCredentials("node", "relay", "--router")
	require.Contains(t, harness.RunAllstop(t, "credentials", "renew", path, "--authority", p.getAuthorityPath()).RequireSuccess(t), "(router)")
	p.startNode("relay", path, "--router")
	require.Regexp(t, "relay .*router", p.RunAllstop("nodes").RequireSuccess(t))
}
