package operations_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestClientThatExitsInAnOutageReleasesInheritedLocks(t *testing.T) {
	harness.SkipWithoutPrograms(t, "flock")
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	ctx, lockPath, program := harness.NewContext(t), p.getPath("job.lock"), harness.WriteProgram(t, `def main(): run_command(["sleep", "900"])`)
	client := exec.CommandContext(ctx, "flock", lockPath, harness.GetBinary(), "run", program, "--config", p.getPath("operator.credentials"))
	client.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, client.Start())
	harness.WaitUntil(t, "the build exists", func() bool { return strings.Contains(p.runClient("ps"), "b-1") })
	p.controllers[0].killProcess()
	require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGINT))
	require.Error(t, client.Wait())
	require.NoError(t, exec.CommandContext(ctx, "flock", "--timeout", "30", lockPath, "true").Run())
	// The watchdog has outlived the client, without the lock.
	p.controllers[0].startProcess()
	p.waitUntilHealthy()
	p.requireCancellation("b-1")
}

func TestRunningClientUsesItsRenewedCertificate(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	p.issueCredentials("user", "renewer", "--validity", "20s", "--controllers", p.listControllerAddresses())
	results := p.startAttachedRun("renewer", `def main(): run_command(["sleep", "24"])`)
	harness.RunAllstop(t, "credentials", "renew", p.getCredentialsPath("user", "renewer"), "--authority", p.getPath("authority")).RequireSuccess(t)
	(<-results).RequireSuccess(t)
}

func (p *pool) requireCancellation(build string) {
	harness.WaitUntil(p.t, "the build has ended", func() bool { return p.getBuild(build).State != "running" })
	require.Contains(p.t, p.runAs("operator", "wait", build).Stderr, "killed by operator, whose client has exited")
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
	time.Sleep(5 * time.Second) // A client that has never had a connection gives up after 2 s.
	p.controllers[0].startProcess()
	p.waitUntilHealthy()
	p.requireCancellation("b-1")
}
