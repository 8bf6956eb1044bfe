package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// startAttachedRun returns once the build of source, which must be the first one of the pool, exists.
func (p *pool) startAttachedRun(user, source string) <-chan harness.Result {
	program, results := harness.WriteProgram(p.t, source), make(chan harness.Result, 1)
	go func() { results <- p.runAs(user, "run", program) }()
	harness.WaitUntil(p.t, "the build exists", func() bool { return strings.Contains(p.runClient("ps"), "b-1") })
	return results
}

func TestRunningClientUsesItsRenewedCertificate(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	p.issueCredentials("user", "renewer", "--validity", "20s", "--controllers", p.listControllerAddresses())
	results := p.startAttachedRun("renewer", `def main(): run_command(["sleep", "24"])`)
	harness.RunAllstop(t, "credentials", "renew", p.getCredentialsPath("user", "renewer"), "--authority", p.getPath("authority")).RequireSuccess(t)
	(<-results).RequireSuccess(t)
}

func TestBuildEndsWithAClientThatTimedOutWithoutAMajority(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	results := p.startAttachedRun("operator", `def main(): run_command(["sleep", "900"])`)
	p.controllers[0].killProcess()
	p.controllers[1].killProcess()
	require.Equal(t, 3, (<-results).ExitCode)
	p.controllers[0].startProcess()
	p.controllers[1].startProcess()
	p.waitUntilHealthy()
	harness.WaitUntil(t, "the build is cancelled", func() bool { return p.getBuild("b-1").State == "cancelled" })
}
