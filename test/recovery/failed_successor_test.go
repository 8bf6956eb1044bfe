//go:build linux

package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestLeavingNodeWithThreadsWaitsForAFailedSuccessor(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 3, "--leave-timeout", "1h")
	_, leaving := p.submitWaitingCommand()
	p.Nodes[slices.IndexFunc(p.Nodes, func(node *harness.Daemon) bool { return node != leaving })].KillProcess()
	harness.WaitUntil(t, "the node is dead", func() bool {
		return strings.Contains(p.Client.RunAllstop("nodes", "--json").RequireSuccess(t), `"dead"`)
	})
	leaving.BeginDeparture()
	hasExited, deadline := false, time.Now().Add(5*time.Second)
	harness.WaitUntil(t, "the node exits or the deadline passes", func() bool {
		hasExited = strings.Contains(leaving.ReadLog(), "exiting without a complete handover")
		return hasExited || time.Now().After(deadline)
	})
	knownbug.AllowFailure(t, "scale-down-beside-paused-node-fails-builds", false, hasExited)
}
