package congestion

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var fleetDuration = flag.Duration("fleet-duration", 0, "--duration of the fleet program in TestFleetProgram; 0 skips it")

// TestFleetProgram is the operator of the fleet program: in its held stops it kills a node and the
// coordinator in turn, and restarts each in the held stop after.
func TestFleetProgram(t *testing.T) {
	if *fleetDuration == 0 {
		t.Skip("takes minutes; set -fleet-duration")
	}
	pool, random, binary := harness.StartCongestedPool(t, 24), newRandom(), filepath.Join(t.TempDir(), "fleet")
	output, err := exec.Command("go", "build", "-o", binary, "allstop/test/promises/fleet").CombinedOutput()
	require.NoError(t, err, "%s", output)
	fleet := exec.CommandContext(t.Context(), binary, "--allstop", harness.GetBinary(), "--config", pool.Client.ConfigPath,
		"--threads", "400", "--hold-interval", "4s", "--duration", fleetDuration.String())
	fleet.Stderr = os.Stderr
	stdout, err := fleet.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, fleet.Start())
	var faultTarget *harness.Daemon
	faultCount := 0
	for scanner := bufio.NewScanner(stdout); scanner.Scan(); {
		t.Log(scanner.Text())
		var build, coordinator string
		if _, err := fmt.Sscanf(scanner.Text(), "HOLDING %s coordinator=%s", &build, &coordinator); err != nil {
			continue
		}
		if faultTarget != nil {
			faultTarget.StartProcess()
			pool.WaitUntilHealthy()
			faultTarget = nil
			continue
		}
		if faultTarget = chooseElement(random, pool.Nodes); faultCount%2 == 1 {
			faultTarget = pool.Controllers[slices.IndexFunc(pool.Controllers, func(controller *harness.Daemon) bool { return controller.Name == coordinator })]
		}
		faultTarget.KillProcess()
		faultCount++
		t.Log("killed", faultTarget.Name)
	}
	require.NoError(t, fleet.Wait())
	require.GreaterOrEqual(t, faultCount, 2)
}
