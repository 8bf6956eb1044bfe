//go:build linux

package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestRemovalEndsTheWaitingAdditionOfAController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	added := p.addController("added")
	startAddition := func() (waitForResult func() harness.Result) {
		results := make(chan harness.Result, 1)
		go func() { results <- p.runAs("operator", "controllers", "add", added.name, added.address) }()
		harness.WaitUntil(t, "the controller is a learner", func() bool { return strings.Contains(p.runClient("controllers"), added.address) })
		return func() harness.Result { return <-results }
	}
	waitForResult := startAddition()
	require.NotContains(t, p.runClient("controllers", "remove", added.name), added.address)
	requireRefusal(t, waitForResult(), 2, "a later request has changed the same controller")
	require.NotContains(t, p.runClient("controllers"), added.address)

	// A second addition does not end the first.
	waitForResult = startAddition()
	added.startProcess()
	p.runClient("controllers", "add", added.name, added.address)
	waitForResult().RequireSuccess(t)
}
