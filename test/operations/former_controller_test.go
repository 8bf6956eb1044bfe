//go:build linux

package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// growPool adds two controllers. The first one keeps its flags, which name only itself.
func (p *pool) growPool() (added []*daemon) {
	for index := range 2 {
		controller := p.addController(fmt.Sprint("added", index))
		controller.startProcess()
		p.runClient("controllers", "add", controller.name, controller.address)
	}
	added, p.controllers = p.controllers[1:], p.controllers[:1]
	return added
}

func TestFirstControllerWithADiskFromBeforeTheGrowth(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	first := p.controllers[0]
	restoreDisk := p.backUpDirectories(first)
	first.startProcess()
	p.waitUntilHealthy()
	added := p.growPool()
	build := p.syncText("retained")

	restoreDisk()
	first.startProcess()
	first.waitForHealth(http.StatusOK)
	p.requireResult(build, `"retained"`)

	// Without a sign of the others or of a node it goes on alone, but only until they are back.
	restoreDisk()
	stopDaemons(added...)
	stopDaemons(p.nodes...)
	first.startProcess()
	first.waitForHealth(http.StatusOK)
	p.controllers = append(p.controllers, added...)
	startDaemons(added...)
	first.waitForHealthReason("histories differ")
}

func TestClientsRefuseARevokedController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	build := p.syncText("retained")
	revoked := p.controllers[0]
	revoked.stopProcess()
	p.runClient("controllers", "remove", revoked.name)
	p.runClient("credentials", "revoke", "controller", revoked.name)
	require.NoError(t, os.RemoveAll(revoked.getDataPath()))
	p.controllers = p.controllers[:1]
	revoked.startProcess("--bootstrap")
	revoked.waitForHealth(http.StatusOK)
	for range 30 {
		p.requireResult(build, `"retained"`)
	}
}
