//go:build linux

package operations_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestFirstControllerWithAnOldDiskWaitsForItsPool(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{})
	first := p.controllers[0]
	restoreDisk := p.backUpDirectories(first)
	first.startProcess()
	p.waitUntilHealthy()
	stopDaemons(p.growPool()...)

	restoreDisk()
	first.startProcess()
	statusCode, body := 0, ""
	harness.WaitUntil(t, "the controller has decided", func() bool {
		statusCode, body = first.fetchPage("/healthz")
		return statusCode == http.StatusOK || strings.Contains(body, "waiting for an answer")
	})
	knownbug.ExpectFailure(t, "operator-21", http.StatusServiceUnavailable, statusCode)
}

func TestClientRefusesARevokedControllerWithoutTheOthers(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	revoked := p.controllers[0]
	revoked.stopProcess()
	p.runClient("controllers", "remove", revoked.name)
	p.runClient("credentials", "revoke", "controller", revoked.name)
	stopDaemons(p.controllers...)
	require.NoError(t, os.RemoveAll(revoked.getDataPath()))
	p.controllers = p.controllers[:1]
	revoked.startProcess("--bootstrap")
	revoked.waitForHealth(http.StatusOK)
	knownbug.ExpectFailure(t, "operator-22", 3, p.runAs("operator", "ps").ExitCode)
}

func TestNewNodeRefusesARevokedController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	controllers, revoked := p.controllers, p.controllers[0]
	revoked.stopProcess()
	p.runClient("controllers", "remove", revoked.name)
	p.runClient("credentials", "revoke", "controller", revoked.name)
	require.NoError(t, os.RemoveAll(revoked.getDataPath()))
	p.controllers = controllers[:1]
	revoked.startProcess("--bootstrap")
	revoked.waitForHealth(http.StatusOK)
	p.controllers = controllers
	// Each node gets the first answer from any of the three.
	for range 8 {
		node := p.addNode()
		node.startProcess()
		harness.WaitUntil(t, node.name+" has joined the pool", func() bool {
			require.Zero(t, revoked.readMetric("allstop_node_sessions_total"))
			return strings.Contains(p.runAs("operator", "nodes").RequireSuccess(t), node.name+" ")
		})
		node.stopProcess()
	}
}
