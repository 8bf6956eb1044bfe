//go:build linux

package operations_test

import (
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestReplacedCloneDisconnectsFromDedicatedRouter(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 1, hasProxies: true})
	original, router := p.nodes[0], p.addNode()
	require.NoError(t, os.Remove(p.getCredentialsPath("node", router.name)))
	p.issueCredentials("node", router.name, "--router")
	var lastDialTime atomic.Pointer[time.Time]
	router.proxy.SetClientFilter(func(net.Addr) bool {
		lastDialTime.Store(new(time.Now()))
		return false
	})
	router.startProcess("--router")
	p.waitUntilHealthy()

	harness.SignalProcess(t, original.command.Process, syscall.SIGSTOP)
	clone := p.addNode()
	clone.startProcess("--credentials", p.getCredentialsPath("node", original.name))
	clone.waitForHealth(http.StatusOK)
	harness.SignalProcess(t, original.command.Process, syscall.SIGCONT)
	clone.waitForHealthReason("another agent with the credentials of node n0")

	// Two agents that replace each other's router links dial at least every 2 s.
	lastDialTime.Store(new(time.Now()))
	harness.WaitUntil(t, "the router has had no new connection for 3 s", func() bool { return time.Since(*lastDialTime.Load()) > 3*time.Second })
}
