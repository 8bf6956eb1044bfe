//go:build linux

package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientRemovesTheOnlyControllerInItsConfiguration(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	removed := p.controllers[0]
	p.issueCredentials("administrator", "single", "--controllers", removed.address)
	listing := p.runAs("single", "controllers", "remove", removed.name).RequireSuccess(t)
	require.NotContains(t, listing, removed.address)
	require.Contains(t, listing, p.controllers[1].address)
}
