package operations_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// startAttachedRun returns once the build of source, which must be the first one of the pool, exists.
func (p *pool) startAttachedRun(user, source string) <-chan harness.Result {
	program, results := harness.WriteProgram(p.t, source), make(chan harness.Result, 1)
	go func() { results <- p.runAs(user, "run", program) }()
	harness.WaitUntil(p.t, "the build exists", func() bool { return strings.Contains(p.runClient("ps"), "b-1") })
	return results
}

func TestClientThatExitsInAnOutageReleasesInheritedLocks(t *testing.T) {
	harness.SkipWithoutPrograms(t, "flock")
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	ctx, lockPath, program := harness.NewContext(t), p.getPath("job.lock"), harness.WriteProgram(t, `def main(): run_command(["sleep", "900"])`)
	client := exec.CommandContext(ctx, "flock", lockPath, harness.GetBinary(), "run", program, "--config", p.getPath("operator.credentials"))
	require.NoError(t, client.Start())
	harness.WaitUntil(t, "the build exists", func() bool { return strings.Contains(p.runClient("ps"), "b-1") })
	p.controllers[0].killProcess()
	require.EqualError(t, client.Wait(), "exit status 3")
	require.NoError(t, exec.CommandContext(ctx, "flock", "--timeout", "10", lockPath, "true").Run())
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
	for deadline := time.Now().Add(10 * time.Second); p.getBuild("b-1").State == "running" && time.Now().Before(deadline); {
		time.Sleep(500 * time.Millisecond)
	}
	state := p.getBuild("b-1").State
	require.Contains(t, []string{"running", "cancelled"}, state)
	knownbug.ExpectFailure(t, "operator-54", "cancelled", state)
}

func TestBuildEndsWithAClientThatWasKilledDuringAnOutage(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	program := harness.WriteProgram(t, `def main(): run_command(["sleep", "900"])`)
	client := exec.CommandContext(harness.NewContext(t), harness.GetBinary(), "run", program, "--config", p.getPath("operator.credentials"))
	require.NoError(t, client.Start())
	harness.WaitUntil(t, "the build exists", func() bool { return strings.Contains(p.runClient("ps"), "b-1") })
	p.controllers[0].killProcess()
	require.NoError(t, client.Process.Kill())
	require.Error(t, client.Wait())
	time.Sleep(5 * time.Second) // The watchdog gives up after 2 s without a connection.
	p.controllers[0].startProcess()
	p.waitUntilHealthy()
	for deadline := time.Now().Add(10 * time.Second); p.getBuild("b-1").State == "running" && time.Now().Before(deadline); {
		time.Sleep(500 * time.Millisecond)
	}
	state := p.getBuild("b-1").State
	require.Contains(t, []string{"running", "cancelled"}, state)
	knownbug.AllowFailure(t, "operator-54", "cancelled", state)
}
