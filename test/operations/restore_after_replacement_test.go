//go:build linux

package operations_test

import (
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestRestoreAfterTheReplacementOfAController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	build := p.syncText("saved")
	removed, backedUp := p.controllers[0], p.controllers[1]
	restoreDirectory := p.backUpDirectories(backedUp)
	backedUp.startProcess()
	p.waitUntilHealthy()
	added := p.addController("added")
	replaceController := func() {
		added.startProcess()
		p.runClient("controllers", "add", added.name, added.address)
		p.runClient("controllers", "remove", removed.name)
		removed.stopProcess()
	}
	replaceController()

	stopDaemons(slices.Concat(p.nodes, p.controllers)...)
	for _, controller := range p.controllers {
		require.NoError(t, os.RemoveAll(controller.getDataPath()))
	}
	restoreDirectory()
	backedUp.declareRestore()
	startDaemons(slices.Concat(p.nodes, p.controllers[1:3])...)
	harness.WaitUntil(t, "the restored controller asks for the removed one", func() bool {
		_, body := backedUp.fetchPage("/healthz")
		return strings.Contains(body, removed.name) && strings.Contains(body, "start controllers with their names")
	})
	removed.startProcess()
	for _, controller := range p.controllers[:3] {
		controller.waitForHealth(http.StatusOK)
	}
	replaceController()
	p.requireResult(build, `"saved"`)
}

func TestRestoreIntoAControllerThatWasAddedAfterTheBackup(t *testing.T) {
	t.Parallel()
	for _, controllerCount := range []int{1, 3} {
		t.Run(strconv.Itoa(controllerCount), func(t *testing.T) {
			p := startPool(t, poolOptions{controllerCount: controllerCount, nodeCount: 2})
			build := p.syncText("saved")
			backedUp := p.controllers[controllerCount-1]
			backedUp.waitForHealth(http.StatusOK)
			restoreDirectory := p.backUpDirectories(backedUp)
			backedUp.startProcess()
			p.waitUntilHealthy()
			added := p.addController("added")
			added.startProcess()
			p.runClient("controllers", "add", added.name, added.address)

			stopDaemons(slices.Concat(p.nodes, p.controllers)...)
			for _, controller := range p.controllers {
				require.NoError(t, os.RemoveAll(controller.getDataPath()))
			}
			restoreDirectory()
			require.NoError(t, os.Rename(backedUp.getDataPath(), added.getDataPath()))
			added.declareRestore()
			startDaemons(slices.Concat(p.nodes, p.controllers)...)
			for _, controller := range p.controllers[:controllerCount] {
				controller.waitForHealth(http.StatusOK)
			}
			p.runClient("controllers", "add", added.name, added.address)
			p.waitUntilHealthy()
			p.requireResult(build, `"saved"`)
			require.Regexp(t, `^b-\d{13}$`, p.syncText("later"), "ids continue from the Unix time after a restore")
		})
	}
}
